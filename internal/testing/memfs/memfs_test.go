package memfs

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func seeded(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

// sectors returns one sector filled with each letter.
func sectors(letters string) (b []byte) {
	for _, letter := range []byte(letters) {
		b = append(b, bytes.Repeat([]byte{letter}, SectorSize)...)
	}
	return b
}

// sketch describes a disk as "name=letters ...", with a letter for each sector
// that holds only that letter, '0' for zeros, and '?' for anything else.
func sketch(m *FS) string {
	var files []string
	for _, name := range must(m.List(".")) {
		text := name + "="
		for sector := range slices.Chunk(must(vfs.ReadFile(m, name)), SectorSize) {
			switch {
			case bytes.Count(sector, sector[:1]) != SectorSize:
				text += "?"
			case sector[0] == 0:
				text += "0"
			default:
				text += string(sector[:1])
			}
		}
		files = append(files, text)
	}
	return strings.Join(files, " ")
}

// outcomes returns every disk that many power cuts left. While it has fewer than
// expected it goes on, since the rarest take about 10,000 cuts to show.
func outcomes(m *FS, expected int) []string {
	seen := map[string]bool{}
	for seed := 0; seed < 5000 || len(seen) < expected && seed < 200_000; seed++ {
		seen[sketch(m.Crash(seeded(seed)))] = true
	}
	return slices.Sorted(maps.Keys(seen))
}

func TestCrashOutcomes(t *testing.T) {
	for name, test := range map[string]struct {
		act  func(m *FS, f vfs.File) // on a durable file f=aa
		want string
	}{
		"synced write": {func(_ *FS, f vfs.File) {
			must(f.WriteAt(sectors("bb"), SectorSize))
			check(f.Sync())
		}, "f=abb"},
		"torn write": {func(_ *FS, f vfs.File) {
			must(f.WriteAt(sectors("bb"), 0))
		}, "f=??|f=?a|f=?b|f=a?|f=aa|f=ab|f=b?|f=ba|f=bb"},
		"two versions": {func(_ *FS, f vfs.File) {
			must(f.WriteAt(sectors("b"), 0))
			must(f.WriteAt(sectors("c"), 0))
		}, "f=?a|f=aa|f=ba|f=ca"},
		"append": {func(_ *FS, f vfs.File) {
			must(f.WriteAt(sectors("b"), 2*SectorSize))
		}, "f=aa|f=aa0|f=aa?|f=aab"},
		"truncate": {func(_ *FS, f vfs.File) {
			check(f.Truncate(SectorSize))
		}, "f=a|f=aa"},
		"synced file with an unsynced name": {func(m *FS, _ vfs.File) {
			g := must(m.Create("g", vfs.Cached))
			must(g.WriteAt(sectors("b"), 0))
			check(g.Sync())
			check(m.Remove("f"))
		}, "|f=aa|f=aa g=b|g=b"},
		"renames never duplicate or lose a file": {func(m *FS, _ vfs.File) {
			check(m.Rename("f", "g"))
			check(m.Rename("g", "h"))
		}, "f=aa|g=aa|h=aa"},
	} {
		t.Run(name, func(t *testing.T) {
			m := New()
			check(vfs.WriteFileAtomic(m, "f", sectors("aa")))
			test.act(m, must(m.Open("f", vfs.Cached)))
			// A kill makes nothing durable, and loses nothing.
			for _, disk := range []*FS{m, m.Clone()} {
				if got := strings.Join(outcomes(disk, strings.Count(test.want, "|")+1), "|"); got != test.want {
					t.Errorf("got  %s\nwant %s", got, test.want)
				}
			}
		})
	}
}

func TestUnsyncedAppendSparesSyncedBytesInItsSector(t *testing.T) {
	m := New()
	check(vfs.WriteFileAtomic(m, "f", []byte("safe")))
	must(must(m.Open("f", vfs.Cached)).WriteAt(sectors("xx"), 4))
	for seed := range 1000 {
		if got := must(vfs.ReadFile(m.Crash(seeded(seed)), "f")); !bytes.HasPrefix(got, []byte("safe")) {
			t.Fatalf("seed %d left %q", seed, got)
		}
	}
}

func TestWriteFileAtomicAtEveryCrashPoint(t *testing.T) {
	for calls, done := 0, false; !done; calls++ {
		m := New()
		check(vfs.WriteFileAtomic(m, "f", sectors("aa")))
		m.FailAfter(calls, syscall.EIO)
		done = vfs.WriteFileAtomic(m, "f", sectors("bbb")) == nil
		for _, outcome := range outcomes(m, 1) {
			if f, _, _ := strings.Cut(outcome, " "); f != "f=bbb" && (done || f != "f=aa") {
				t.Fatalf("a cut after %d calls left %s", calls, outcome)
			}
		}
	}
}

func TestCopiesAreIndependentAndRepeatable(t *testing.T) {
	m := New()
	for i := range 20 {
		must(must(m.Create(fmt.Sprint(i), vfs.Cached)).WriteAt(sectors("abcd"), 0))
	}
	check(vfs.WriteFileAtomic(m, "f", sectors("a")))
	before := sketch(m)
	for seed := range 50 {
		for _, pair := range [][2]*FS{{m.Clone(), m.Clone()}, {m.Crash(seeded(seed)), m.Crash(seeded(seed))}} {
			for _, disk := range pair {
				disk.Corrupt(seeded(seed), nil)
				must(must(disk.Open("f", vfs.Cached)).WriteAt(sectors("z"), 0))
			}
			if sketch(pair[0]) != sketch(pair[1]) || sketch(m) != before {
				t.Fatalf("seed %d: the copies differ, or changed the original", seed)
			}
		}
	}
}

func TestCorruptChangesOneMatchingFile(t *testing.T) {
	m := New()
	check(vfs.WriteFileAtomic(m, "f", sectors("a")))
	check(vfs.WriteFileAtomic(m, "g", make([]byte, SectorSize)))
	for seed := range 100 {
		disk := m.Clone()
		if name, _ := disk.Corrupt(seeded(seed), func(name string) bool { return name == "g" }); name != "g" || sketch(disk) != "f=a g=?" {
			t.Fatalf("seed %d corrupted %q and left %s", seed, name, sketch(disk))
		}
	}
}

func TestLimits(t *testing.T) {
	m := New()
	m.SetCapacity(vfs.BlockSize)
	f, block := must(m.Create("f", vfs.Direct)), vfs.Aligned(vfs.BlockSize+1)
	for _, p := range [][]byte{block, block[1:]} {
		if _, err := f.WriteAt(p, 0); !errors.Is(err, errUnaligned) {
			t.Errorf("an unaligned write gave %v", err)
		}
	}
	block = block[:vfs.BlockSize]
	must(f.WriteAt(block, 0))
	must(f.WriteAt(block, 0))
	if _, err := f.WriteAt(block, vfs.BlockSize); !errors.Is(err, syscall.ENOSPC) || m.Bytes() != vfs.BlockSize {
		t.Errorf("a write to a full disk gave %v, with %d bytes used", err, m.Bytes())
	}
	check(m.Remove("f"))
	if m.Bytes() != 0 {
		t.Errorf("%d bytes are still used", m.Bytes())
	}
}
