package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// Apply executes committed entries of every kind, in order, and returns how many
// it has done. It passes over those that the store has already reached. If asked
// for receipts, it returns a list for each entry done, empty unless the entry
// holds operations that this call executed.
//
// Doing fewer than all, with no error, means that it waits for Flush or Compact.
// [ErrDamaged] means that it waits for a repair. Either way entries[done] is
// untouched, and must be offered again.
func (s *Store) Apply(entries []*vsr.Entry, receipts bool) (done int, out [][]ledger.Receipt, err error) {
	for done < len(entries) && entries[done].Index <= s.machine.applied.Index {
		done++
	}
	if receipts {
		out = make([][]ledger.Receipt, done, len(entries))
	}
	if err := s.regainAccounts(); err != nil {
		return done, out, err
	}
	defer s.group.release()
	for done < len(entries) && !s.backlogFull() {
		err := s.prepare(entries[done:])
		if errors.Is(err, ErrDamaged) && len(s.group.entries) > 1 {
			// The first entry may not need what is damaged, and may even expire it.
			err = s.prepare(entries[done : done+1])
		}
		if errors.Is(err, ErrBusy) {
			s.options.Probe("store: execution waits for the index")
			break
		} else if err != nil {
			return done, out, err
		}
		count := s.execute()
		done += count
		if receipts {
			out = s.group.appendReceipts(out, count)
		}
	}
	return done, out, nil
}

// prepare does all that can fail or wait for the disk, and changes no state: it
// decodes a group of entries and settles their retries.
func (s *Store) prepare(entries []*vsr.Entry) error {
	g, v := &s.group, s.view.Load()
	g.release()
	g.accounts = s.machine.accounts.Directory()
	g.previews = s.previews.ready(g.previews, entries)
	if len(g.previews) > 0 {
		s.options.Probe("store: execution used a preview")
		entries = entries[:len(g.previews)]
	}
	if err := g.decode(entries, s.machine.applied.Point); err != nil || len(g.ops) == 0 {
		return err
	}
	index, err := s.openIndex(s.machine.applied.Roster.Log)
	if err != nil {
		return err
	}
	if index.Full() {
		return ErrBusy
	}
	s.previews.drop(g.entries[len(g.entries)-1].Index + 1)
	if err := s.examine(g, v, g.adoptPreviews(v.oldest())); err != nil {
		return err
	}
	g.findTwins()
	return nil
}

// examine gives a receipt to each operation whose id is in a view's history at or
// after a position, and finds the routes unless previews have.
//
// A search waits for the index's files and then for the segments. So a large group
// that must search a long history is shared among goroutines, which wait together.
func (s *Store) examine(g *group, v *view, from ledger.Position) error {
	shares := 1
	if v.last() >= from+minSharedHistory {
		shares = min(len(g.ids)/minShareIDs+1, len(g.searches))
	}
	settle := func(share int) error {
		start, end := share*len(g.ids)/shares, (share+1)*len(g.ids)/shares
		if len(g.previews) == 0 {
			g.accounts.Resolve(g.ops[start:end], g.named[start:end], g.routes[start:end])
		}
		// An id that a preview has found is nowhere later. If one run held both
		// stretches of history, to ask again would cost a read.
		ids, place := g.ids[start:end], func(i int) int { return start + i }
		if len(g.previews) > 0 && from < v.open.First {
			var places []int
			ids, places = without(ids, func(i int) bool { return g.receipts[start+i].Position != 0 })
			place = func(i int) int { return start + places[i] }
		}
		return s.search(&g.searches[share], v, from, ids, func(i int, first *segment.Record) {
			receipt := ledger.Receipt{Position: first.Position, Time: first.Time, Outcome: first.Outcome}
			g.receipts[place(i)] = retry(g.spelled(place(i)), &first.Op, receipt)
		})
	}
	if shares == 1 {
		return settle(0)
	}
	var errs [maxShares]error
	work.Parallel(shares, shares, func(_, share int) { errs[share] = settle(share) })
	// A failing disk matters more to the caller than what it can wait out.
	if i := slices.IndexFunc(errs[:], isFatal); i >= 0 {
		return errs[i]
	}
	return cmp.Or(errs[:]...)
}

// retry returns the receipt for an operation whose id was used before.
func retry(op, first *ledger.Op, receipt ledger.Receipt) ledger.Receipt {
	receipt.Duplicate = op.Equal(first)
	if !receipt.Duplicate {
		receipt.Outcome = ledger.IDConflict
	}
	return receipt
}

// execute runs the prepared entries and returns how many. It stops after a
// checkpoint, which may have expired the ids that the rest were settled by.
func (s *Store) execute() (count int) {
	s.executing.Lock()
	defer s.executing.Unlock()
	g, m := &s.group, &s.machine
	for checkpointed := false; count < len(g.entries) && !checkpointed; count++ {
		e := &g.entries[count]
		for i := e.from; i < e.to; i++ {
			s.executeOp(i, e.Entry)
		}
		m.advance(e.Entry, e.abridged)
		settings := m.settings
		if e.settings != nil {
			settings = settings.after(e.Kind, *e.settings)
		}
		checkpointed = m.checkpointDue(e.Kind)
		if size := m.open.Span().Size; size >= m.settings.SegmentBytes || checkpointed && size > 0 {
			s.seal()
		}
		// The segment that was open ended under the old settings.
		m.settings = settings
		if checkpointed {
			s.beginCheckpoint()
		} else if s.bookmarkWanted.Swap(false) {
			s.beginBookmark()
		}
	}
	s.indexFresh()
	s.drain(m.open)
	s.view.Store(m.view())
	s.releaseStaged()
	return count
}

func (s *Store) executeOp(i int, e *vsr.Entry) {
	g := &s.group
	if i%ledger.Stride == 0 {
		s.machine.accounts.Warm(g.ops[i:min(i+ledger.Stride, len(g.ops))], g.routes[i:])
	}
	receipt := &g.receipts[i]
	switch twin := int(g.twins[i]); {
	case receipt.Position != 0: // history has settled it
	case twin != i:
		*receipt = retry(g.spelled(i), g.spelled(twin), g.receipts[twin])
	default:
		if !g.routes[i].Known() {
			g.spelled(i)
		}
		*receipt = s.machine.execute(&g.ops[i], g.routes[i], e)
		g.fresh = append(g.fresh, g.ids[i])
	}
	s.machine.hash.addReceipt(receipt)
}

// indexFresh tells the index of the ids that were recorded last.
func (s *Store) indexFresh() {
	if g := &s.group; len(g.fresh) > 0 {
		s.index.get().Add(uint64(s.machine.open.Span().End())-uint64(len(g.fresh)), g.fresh)
		g.fresh = g.fresh[:0]
	}
}

func (s *Store) seal() {
	s.indexFresh()
	s.index.get().Seal()
	ended, builder := s.machine.seal()
	s.drain(builder)
	s.group.staged = append(s.group.staged, task{commit: ended})
}

func (s *Store) drain(builder *segment.Builder) {
	for bytes := builder.Drain(); bytes != nil; bytes = builder.Drain() {
		s.group.staged = append(s.group.staged, task{write: bytes, first: builder.Span().First, chunkBytes: int(s.machine.settings.ChunkBytes)})
	}
}

func (s *Store) beginCheckpoint() {
	if s.machine.expire() > 0 {
		s.options.Probe("store: segments expired")
	}
	s.group.staged = append(s.group.staged, task{checkpoint: s.machine.freeze()})
}

// releaseStaged hands work to Flush. It follows the view that shows the work, so
// that the disk is never ahead of what readers see.
func (s *Store) releaseStaged() {
	if len(s.group.staged) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.group.staged {
		s.backlog.push(t)
	}
	s.group.staged = slices.Delete(s.group.staged, 0, len(s.group.staged))
}

// unreadable is the error for a committed entry that this release can't execute.
// To skip it would be to diverge from a release that can.
func unreadable(e *vsr.Entry, err error) error {
	if !errors.Is(err, wire.ErrUnknownFormat) {
		err = fmt.Errorf("%w: %w", err, wire.ErrUnknownFormat)
	}
	return fmt.Errorf("entry %v can't be executed: %w", e.Point, err)
}
