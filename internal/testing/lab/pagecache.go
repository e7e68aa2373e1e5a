//go:build linux

package lab

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	evictionInterval = 100 * time.Millisecond
	evictionBytes    = 16 << 20 // the part of a file that is evicted at once
)

// limitPageCaches keeps each replica's files near [Scenario.PageCache] until ctx ends.
func (l *lab) limitPageCaches(ctx context.Context) {
	for sleep(ctx, evictionInterval) == nil {
		for _, m := range l.members {
			var dir string
			l.locked(func() { dir = m.dir })
			evicted, err := trimPageCache(dir, int64(l.scenario.PageCache))
			if err != nil {
				l.locked(func() { l.fail("cannot limit the page cache: %v", err) })
				return
			}
			l.report.EvictedBytes += evicted
		}
	}
}

// A cachedExtent is a part of a file, with how much of that part is in the page cache.
type cachedExtent struct {
	path          string
	offset, bytes int64
}

// trimPageCache evicts random extents of a directory's files, until at most limit bytes of those files are cached. It needs no
// privilege, unlike a control group. The kernel keeps dirty pages, and only begins to write them.
func trimPageCache(dir string, limit int64) (evicted int64, err error) {
	extents, err := cachedExtents(dir)
	var cached int64
	for _, e := range extents {
		cached += e.bytes
	}
	rand.Shuffle(len(extents), func(i, j int) { extents[i], extents[j] = extents[j], extents[i] })
	for i := 0; err == nil && cached-evicted > limit; i++ {
		evicted += extents[i].bytes
		if file, gone := os.Open(extents[i].path); gone == nil {
			err = os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), extents[i].offset, evictionBytes, unix.FADV_DONTNEED))
			file.Close()
		}
	}
	return evicted, err
}

// cachedExtents skips the files that vanish during the walk.
func cachedExtents(dir string) (extents []cachedExtent, err error) {
	err = filepath.Walk(dir, func(path string, info fs.FileInfo, gone error) error {
		if gone != nil || !info.Mode().IsRegular() {
			return nil
		}
		file, gone := os.Open(path)
		if gone != nil {
			return nil
		}
		defer file.Close()
		for offset := int64(0); offset < info.Size(); offset += evictionBytes {
			var pages unix.Cachestat_t
			if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: evictionBytes}, &pages, 0); err != nil {
				return fmt.Errorf("cachestat, which came with Linux 6.5: %w", err)
			}
			if pages.Cache > 0 {
				extents = append(extents, cachedExtent{path, offset, int64(pages.Cache) * int64(os.Getpagesize())})
			}
		}
		return nil
	})
	return extents, err
}
