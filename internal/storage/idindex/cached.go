package idindex

import (
	"cmp"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Deduplication reads the index only after a filter's false positive, so it seldom reads a page twice, and bypasses
// the page cache. Clients' look-ups mostly find their ids, and favour recent ones. So those go through the page cache.

// In the runs of the latest recentPositions, a look-up reads the recentReadBytes around its page. That takes a disk
// little longer, and later look-ups are likely to need those pages. All such runs take 320 MB of page cache.
const (
	recentPositions = 32 << 20
	recentReadBytes = 32 << 10
)

// FindCached is [Index.Find] for look-ups. It has the disk work on depth reads at a time, without further goroutines.
func (x *Index) FindCached(first, last uint64, ids [][16]byte, depth int, visit func(i int, position uint64)) error {
	return x.find(through(first, last), ids, visit, func(s *search) { x.readCached(s, last, depth) })
}

// A cachedFile is a second handle on a run's file, which the first look-up opens.
type cachedFile struct {
	once sync.Once
	file vfs.File // nil if the file could not be opened, as when it was being renamed
}

func (c *cachedFile) close() {
	if c.file != nil {
		_ = c.file.Close() // nothing was written through it
	}
}

// readCached does a search's reads through the page cache.
func (x *Index) readCached(s *search, last uint64, depth int) {
	vfs.ReadAhead(len(s.reads), depth, func(i int) {
		r, k := s.reads[i].run, s.reads[i].key
		r.cached.once.Do(func() { r.cached.file, _ = x.disk.fs.Open(r.path(), vfs.Cached) })
		if r.cached.file != nil {
			offset, length := r.blockOf(r.firstPage(k.class())+r.home(k.class(), k.hash()))*int64(r.blockBytes), r.blockBytes
			if r.span.first+recentPositions > last {
				offset, length = offset&^(recentReadBytes-1), recentReadBytes
			}
			r.cached.file.WillRead(offset, length)
		}
	}, func(i int) {
		r := &s.reads[i]
		r.positions, r.err = r.run.findWith(r.run.readPageCached, r.key, s.page(0, x.disk.blockBytes), nil)
	})
}

// readPageCached is [run.readData] for one page.
func (r *run) readPageCached(p []byte, dataBlock int64) error {
	number, file := r.blockOf(dataBlock), cmp.Or(r.cached.file, r.file)
	if n, _ := file.ReadAt(p, number*int64(r.blockBytes)); n < len(p) {
		return r.readData(p, dataBlock) // which tells damage from other failures
	} else if !r.checksumOK(p, number) {
		return r.repairBlock(p, number)
	}
	return nil
}
