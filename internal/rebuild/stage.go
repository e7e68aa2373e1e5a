package rebuild

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// readAheadBytes is how much of the spool is brought back ahead of the host.
const readAheadBytes = 8 << 20

// A stage is a queue of pulled entries that the host can't take yet. What does
// not fit in memory goes to a spool file. That is not durable: a crash costs the
// staged log, and at worst the changing part of one checkpoint's state.
type stage struct {
	batches  []*batch
	inMemory int64 // bytes
	spool    *spool
	spooled  int   // how many batches are only in the spool
	end      int64 // of the spool
}

type batch struct {
	first, last vsr.Index
	bytes       int
	final       bool
	entries     []*vsr.Entry // nil while it is only in the spool
	offset      int64
	loading     bool
}

func (s *stage) empty() bool { return len(s.batches) == 0 }

// stageHasRoom spools only to get past an install. At other times a host with no
// room just slows the pull.
func (a *Agent) stageHasRoom() bool {
	s := &a.pull.stage
	return s.inMemory < a.config.StageMemoryBytes ||
		(a.staging() || s.spooled > 0) && s.end < a.config.StageBytes && a.storing < maxStoringBytes
}

func (a *Agent) pushStage(r span) {
	s := &a.pull.stage
	b := &batch{first: r.first, last: r.last, bytes: r.bytes, final: r.final}
	s.batches = append(s.batches, b)
	if s.inMemory < a.config.StageMemoryBytes {
		b.entries = r.entries
		s.inMemory += int64(b.bytes)
		return
	}
	if s.spool == nil {
		a.host.Probe("rebuild: staged the log on disk")
		s.spool = &spool{blobs: a.blobs}
	}
	spool := s.spool
	b.offset = s.end
	s.end += int64(vfs.RoundUp(b.bytes))
	s.spooled++
	a.storing += b.bytes
	a.host.Go(work.Receive, func() func() {
		err := spool.write(b.offset, r.entries)
		return func() {
			a.storing -= b.bytes
			if err != nil {
				a.host.Fail(err)
			}
		}
	})
}

// popStage removes the first batch, if it is in memory.
func (a *Agent) popStage() *batch {
	s := &a.pull.stage
	a.readAhead()
	if s.empty() || s.batches[0].entries == nil {
		return nil
	}
	b := s.batches[0]
	s.batches[0], s.batches = nil, s.batches[1:]
	s.inMemory -= int64(b.bytes)
	return b
}

func (a *Agent) readAhead() {
	s := &a.pull.stage
	for i, bytes := 0, 0; s.spooled > 0 && i < len(s.batches) && bytes < readAheadBytes; i++ {
		b := s.batches[i]
		bytes += b.bytes
		if b.entries == nil && !b.loading {
			a.load(s.spool, b)
		}
	}
}

func (a *Agent) load(spool *spool, b *batch) {
	s := &a.pull.stage
	b.loading = true
	a.host.Go(work.Receive, func() func() {
		entries, err := spool.read(b.offset, b.bytes)
		return func() {
			switch {
			case s.spool != spool: // cleared meanwhile
			case err != nil && !isDamage(err):
				a.host.Fail(err)
			case err != nil:
				a.config.Repairs.Record("spool", "dropped the log that was staged for a rebuild, which is fetched again")
				a.clearStage()
			default:
				b.entries = entries
				s.inMemory += int64(b.bytes)
				s.spooled--
				if s.spooled == 0 {
					a.closeSpool()
				}
			}
		}
	})
}

func (a *Agent) clearStage() {
	a.closeSpool()
	a.pull.stage = stage{}
}

func (a *Agent) closeSpool() {
	s := &a.pull.stage
	if spool := s.spool; spool != nil {
		a.host.Go(work.Receive, func() func() { spool.close(); return nil })
	}
	s.spool, s.end = nil, 0
}

// A spool is a scratch file of entries. It belongs to the Receive lane.
type spool struct {
	blobs *blob.Store
	file  vfs.File
}

func (s *spool) write(offset int64, entries []*vsr.Entry) (err error) {
	if s.file == nil {
		if s.file, err = s.blobs.Scratch(); err != nil {
			return err
		}
	}
	b := vfs.Aligned(vfs.RoundUp(sizeOf(entries)))
	at := 0
	for _, e := range entries {
		at += copy(b[at:], e.Encoded())
	}
	_, err = s.file.WriteAt(b, offset)
	return err
}

func (s *spool) read(offset int64, bytes int) ([]*vsr.Entry, error) {
	if s.file == nil { // the write failed, and has said so
		return nil, blob.ErrMissing
	}
	b := vfs.Aligned(vfs.RoundUp(bytes))
	if n, err := s.file.ReadAt(b, offset); n < len(b) {
		return nil, err
	}
	entries, err := vsr.DecodeEntries(b[:bytes])
	if errors.Is(err, vsr.ErrBadEntry) {
		return nil, blob.ErrDamaged
	}
	return entries, err
}

func (s *spool) close() {
	if s != nil && s.file != nil {
		_ = s.file.Close() // it has no name, and nothing in it is needed
	}
}
