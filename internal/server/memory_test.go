package server

import (
	"testing"
	"testing/fstest"

	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

func TestUsableMemoryIsTheLeastOfTheMachineAndItsControlGroups(t *testing.T) {
	const meminfo = "MemTotal:       33554432 kB\nMemFree: 1 kB\n"
	for name, test := range map[string]struct {
		files map[string]string
		want  int64
	}{
		"another system": {nil, 0},
		"no limit": {map[string]string{
			"proc/meminfo": meminfo, "proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n",
		}, 32 << 30},
		"a limit on the parent": {map[string]string{
			"proc/meminfo": meminfo, "proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "9000\n", "sys/fs/cgroup/a/memory.high": "5000\n",
		}, 5000},
		"a container of version 1": {map[string]string{
			"proc/meminfo": meminfo, "proc/self/cgroup": "5:cpu:/x\n4:memory:/docker/x\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "7000\n",
		}, 7000},
	} {
		root := fstest.MapFS{}
		for file, text := range test.files {
			root[file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := usableMemory(root); got != test.want {
			t.Errorf("%s: %d bytes, want %d", name, got, test.want)
		}
	}
}

func TestMemoryDefaultsFollowTheMachineAndYieldToTheConfiguration(t *testing.T) {
	for memory, want := range map[int64]config.Storage{
		0:         {},
		512 << 20: {Memory: 64 << 20, IndexMemory: 64 << 20},
		4 << 30:   {Memory: 256 << 20, IndexMemory: 1536 << 20},
		32 << 30:  {Memory: 256 << 20, IndexMemory: 15872 << 20},
	} {
		if got := withMemoryDefaults(config.Storage{}, memory); got != want {
			t.Errorf("with %d bytes: %+v", memory, got)
		}
	}
	if set := (config.Storage{Memory: 1, IndexMemory: 2}); withMemoryDefaults(set, 1<<40) != set {
		t.Error("a default replaced a setting")
	}
}
