package wal

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// cached sends every file through the page cache, for comparison.
type cached struct{ vfs.FS }

func (c cached) Create(name string, _ vfs.Mode) (vfs.File, error) {
	return c.FS.Create(name, vfs.Cached)
}

func (c cached) Open(name string, _ vfs.Mode) (vfs.File, error) { return c.FS.Open(name, vfs.Cached) }

func realDisk(b *testing.B) vfs.FS {
	disk, err := vfs.OS(b.TempDir())
	check(b, err)
	return disk
}

// BenchmarkWrite times back-to-back writes to a real disk. "Growing" is a young
// log, for which zeros are being written ahead; "reused" is the steady state.
func BenchmarkWrite(b *testing.B) {
	for _, size := range []int{1 << 10, 16 << 10, 128 << 10, 1 << 20} {
		for _, mode := range []string{"direct", "cached"} {
			for _, files := range []string{"appended", "growing", "reused"} {
				b.Run(fmt.Sprintf("%dKiB/%s/%s", size>>10, mode, files), func(b *testing.B) {
					disk := realDisk(b)
					if mode == "cached" {
						disk = cached{disk}
					}
					benchmarkWrite(b, disk, size, files)
				})
			}
		}
	}
}

func benchmarkWrite(b *testing.B, disk vfs.FS, size int, files string) {
	const fileBytes = 8 << 20
	l, _ := open(b, disk, vsr.Base{}, fileBytes)
	defer l.Close()
	window := vsr.Index(2 * fileBytes / vfs.RoundUp(size))
	var flushLane sync.WaitGroup
	wake := make(chan struct{}, 1)
	defer flushLane.Wait()
	defer close(wake)
	flushLane.Go(func() {
		for range wake {
			if files == "reused" {
				check(b, l.Trim(max(l.Last(), window)-window))
			}
			prepare(b, l)
		}
	})
	var head vsr.Point
	write := func() time.Duration {
		entries := chain(head, 1, size-128)
		began := time.Now()
		check(b, l.Write(vsr.Write{Entries: entries}))
		took := time.Since(began)
		head = entries[0].Point
		if files != "appended" && l.Due() && len(wake) == 0 {
			wake <- struct{}{}
		}
		return took
	}
	for files == "reused" && head.Index < 2*window {
		write()
	}
	var times []time.Duration
	b.SetBytes(int64(size))
	for b.Loop() {
		times = append(times, write())
	}
	slices.Sort(times)
	for name, share := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p99.9-µs": 0.999} {
		b.ReportMetric(float64(times[int(share*float64(len(times)))].Microseconds()), name)
	}
}

// filled returns a disk with a log of about 500 MB, in entries of this size.
func filled(b *testing.B, size int) vfs.FS {
	disk := realDisk(b)
	l, _ := open(b, disk, vsr.Base{}, 0)
	for head := (vsr.Point{}); int(head.Index)*size < 500e6; {
		entries := chain(head, (1<<20)/size, size)
		check(b, l.Write(vsr.Write{Entries: entries}))
		head = entries[len(entries)-1].Point
	}
	check(b, l.Close())
	return disk
}

func BenchmarkOpen(b *testing.B) {
	for _, size := range []int{4 << 10, 128 << 10} {
		b.Run(fmt.Sprintf("%dKiB", size>>10), func(b *testing.B) {
			disk := filled(b, size)
			for b.Loop() {
				l, _ := open(b, disk, vsr.Base{}, 0)
				check(b, l.Close())
			}
		})
	}
}

func BenchmarkRead(b *testing.B) {
	l, _ := open(b, filled(b, 4<<10), vsr.Base{}, 0)
	defer l.Close()
	for _, maxBytes := range []int{1, 1 << 20} {
		b.Run(fmt.Sprintf("maxBytes=%d", maxBytes), func(b *testing.B) {
			for i := uint64(0); b.Loop(); i++ {
				_, err := l.Read(1+vsr.Index(mix(i))%l.Last(), maxBytes)
				check(b, err)
			}
		})
	}
}
