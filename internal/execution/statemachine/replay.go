package statemachine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// ScanRecords passes visit each verified block of a segment, unexpanded. A block is valid until visit returns.
func ScanRecords(contents io.Reader, span segment.Span, visit func([]ledger.StoredRecord) error) error {
	var block recordList
	return segment.Scan(contents, span, block.replace, func() error { return visit(block) })
}

// A Replay rolls a checkpoint's accounts and cuts forward by the records that follow it, without the log's entries.
type Replay struct {
	// Audits says that each operation is executed again under all the rules. Otherwise its recorded outcome is trusted.
	Audits bool
	// OnCut, if set, is given each cut's header, and the accounts while they are as the cut has them.
	OnCut func(id ledger.ID, header ledger.CutPage, accounts *ledger.Accounts)

	accounts *ledger.Accounts
	cuts     *cuts
}

// NewReplay loads the state of a checkpoint, of which blobs needs only what [checkpoint.Manifest.Loaded] lists.
func NewReplay(blobs *blob.Store, from *checkpoint.Manifest) (*Replay, error) {
	accounts, cuts, err := readAccounts(blobs, from, Options{})
	return &Replay{accounts: accounts, cuts: &cuts}, err
}

// Directory returns what is needed to expand any record so far.
func (r *Replay) Directory() ledger.Directory { return r.accounts.Directory() }

// Apply takes in the next records, which are at most a block. It may expand them.
func (r *Replay) Apply(block []ledger.StoredRecord) error {
	start := 0
	for i := range block {
		if c := &block[i]; c.Op.Kind == ledger.Cut && c.Outcome == ledger.Applied {
			if err := r.apply(block[start:i+1], i-start); err != nil {
				return err
			}
			r.makeCut(c)
			start = i + 1
		}
	}
	return r.apply(block[start:], len(block)-start)
}

// apply changes the accounts as some records say, and adds the first few records to the next cut's digest.
func (r *Replay) apply(records []ledger.StoredRecord, hashed int) error {
	if r.Audits {
		for i := range records {
			if !records[i].Expand(r.Directory()) {
				return fmt.Errorf("position %d names an account that does not exist", records[i].Position)
			} else if err := r.accounts.Reexecute(&records[i]); err != nil {
				return err
			}
		}
	} else if !r.accounts.Redo(records) {
		return fmt.Errorf("the records from position %d on do not fit the accounts before them", records[0].Position)
	}
	if h := r.cuts.hasher; h != nil && r.Audits {
		for i := range hashed {
			h.digest.AddRecord(&records[i].Record)
		}
	} else if h != nil && !hashRecords(h.digest, records[:hashed], r.Directory()) {
		return errUnknownOrdinal
	}
	return nil
}

func (r *Replay) makeCut(record *ledger.StoredRecord) {
	c := r.cuts
	c.add(record.Op.ID, record.Lasts(), record.Position, record.Time, r.accounts.BeginCut(record.Position, record.Op.ID))
	made := c.kept[len(c.kept)-1]
	for step, done := c.hasher.cutSteps(made, made.source), false; !done; {
		done = step()
	}
	c.fresh = slices.DeleteFunc(c.fresh, func(each *cut) bool {
		evicted := !slices.Contains(c.kept, each)
		if evicted {
			each.source.Release()
		}
		return evicted
	})
	if r.OnCut != nil {
		r.OnCut(made.id, made.header(), r.accounts)
	}
}

// Check returns an error if a checkpoint's state breaks an invariant of the ledger, or differs from
// a replay that has reached the same position. That replay may be nil.
func (r *Replay) Check(replayed *Replay) error {
	if err := r.accounts.Audit(); err != nil || replayed == nil {
		return err
	}
	if !bytes.Equal(r.encodeCuts(), replayed.encodeCuts()) {
		return cmp.Or(r.accounts.CompareWithReplay(replayed.accounts), errors.New("the digests of the checkpoint's cuts are not those that history gives"))
	}
	return r.accounts.CompareWithReplay(replayed.accounts)
}

func (r *Replay) encodeCuts() []byte {
	if r.cuts.hasher == nil {
		return nil
	}
	return appendCuts(nil, r.cuts.hasher.digest.AppendState(nil), r.cuts.kept)
}

// RollForward continues history with an archived segment, through a position. It is for a restore, and belongs on Apply's lane.
//
// A whole segment is adopted as it is, so its blob must be on disk, and Compact will index it. A part of a segment
// becomes the open segment. The state is then that of no entry, so the next entry must begin a new log.
func (m *Machine) RollForward(next checkpoint.Segment, contents io.Reader, through ledger.Position) error {
	if err := m.ensureAccounts(); err != nil {
		return err
	}
	m.executing.Lock()
	defer m.executing.Unlock()
	s := &m.state
	if open := s.history.Open().Span(); open.Count > 0 || open.First != next.First {
		return fmt.Errorf("the segment at position %d does not follow position %d", next.First, open.End()-1)
	}
	replay, whole := Replay{accounts: s.accounts, cuts: &s.cuts}, next.End()-1 <= through
	err := ScanRecords(contents, next.Span, func(block []ledger.StoredRecord) error {
		if block[0].Position > through {
			return nil
		}
		block = block[:min(ledger.Position(len(block)), through-block[0].Position+1)]
		for i := 0; i < len(block) && !whole; i++ {
			s.records.append(s.history.Open(), &block[i].Op, new(block[i].Verdict()), next.LastAge)
			s.unindexed = append(s.unindexed, block[i].Op.Key())
		}
		s.applied.Time = max(s.applied.Time, block[len(block)-1].Time)
		return replay.Apply(block)
	})
	if err != nil {
		return err
	}
	if whole {
		s.history.AdoptWritten(next)
	}
	s.applied.Age = max(s.applied.Age, next.LastAge)
	s.cuts.stagedTo, s.accountsHash = s.history.Open().Span().End(), s.accounts.Hash()
	s.indexNewest()
	m.publish()
	return nil
}
