package server

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

// withMemoryDefaults fills in the sizes of memory that the configuration leaves out, from the memory
// that the process may use. If that is zero, for unknown, it leaves them to the packages' own defaults.
//
// The id index gets nearly half: 1.5 GiB of 4, and 15.5 GiB of 32. The other half is for accounts,
// clients, garbage and the page cache, which holds the blocks that look-ups read.
func withMemoryDefaults(s config.Storage, memoryBytes int64) config.Storage {
	s.Memory = cmp.Or(s.Memory, config.Size(min(memoryBytes/8, 256<<20)))
	s.IndexMemory = cmp.Or(s.IndexMemory, config.Size(max(memoryBytes/2-512<<20, memoryBytes/8)))
	return s
}

// usableMemory returns the least of a Linux machine's memory, and the limits of this process's control
// group and that group's ancestors. It returns zero if it can read none of them.
func usableMemory(root fs.FS) (least int64) {
	limit := func(bytes int64) {
		if bytes > 0 {
			least = min(cmp.Or(least, bytes), bytes)
		}
	}
	var kibibytes int64
	meminfo, _ := fs.ReadFile(root, "proc/meminfo")
	if _, err := fmt.Sscanf(string(meminfo), "MemTotal: %d", &kibibytes); err == nil {
		limit(kibibytes << 10)
	}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		for _, name := range limitFiles(strings.TrimSpace(line)) {
			text, _ := fs.ReadFile(root, name)
			number, _ := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64) // "max" gives zero
			limit(number)
		}
	}
	return least
}

// limitFiles lists the files that may limit the memory of the group in one line of /proc/self/cgroup.
// A container may have only the last of them, at the root of its hierarchy.
func limitFiles(line string) (names []string) {
	_, rest, _ := strings.Cut(line, ":")
	controllers, group, _ := strings.Cut(rest, ":")
	mount, files := "sys/fs/cgroup", []string{"memory.max", "memory.high"}
	if strings.Contains(controllers, "memory") { // version 1
		mount, files = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}
	} else if controllers != "" {
		return nil
	}
	for group = path.Join("/", group); ; group = path.Dir(group) {
		for _, file := range files {
			names = append(names, path.Join(mount, group, file))
		}
		if group == "/" {
			return names
		}
	}
}
