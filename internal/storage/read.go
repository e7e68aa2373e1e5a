package storage

import (
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// Lookup returns the retained operation with each id, or nil where there is none,
// all as of one position. If it can't be sure, it returns [ErrDamaged] or [ErrBusy].
func (s *Store) Lookup(ids []ledger.ID) ([]*ledger.Record, ledger.Position, error) {
	keys := make([][16]byte, len(ids))
	for i, id := range ids {
		keys[i] = id
	}
	memory := searches.Get().(*search)
	defer searches.Put(memory)
	for {
		v, found := s.view.Load(), make([]*ledger.Record, len(ids))
		err := s.search(memory, v, v.oldest(), keys, func(i int, record *segment.Record) {
			found[i] = new(record.Record)
		})
		if err == nil {
			return found, v.last(), nil
		}
		if !s.overtaken(v, err) {
			return nil, 0, err
		}
	}
}

var (
	searches      = sync.Pool{New: func() any { return new(search) }}
	recordBuffers = sync.Pool{New: func() any { return new([]segment.Record) }}
)

// overtaken reports whether a read may have failed only because what it needed
// has expired since its view was taken.
func (s *Store) overtaken(v *view, err error) bool {
	return !isFatal(err) && s.view.Load().oldest() > v.oldest()
}

// recordBytes is what a record counts for, besides its memo.
const recordBytes = 64

// Records returns consecutive records that start at a position: at least one,
// unless it is past the last, and more up to about maxBytes. Their memos must not
// be changed. For a position that is no longer retained it returns [*ExpiredError].
func (s *Store) Records(from ledger.Position, maxBytes int) ([]ledger.Record, error) {
	from, maxBytes = max(from, 1), min(max(maxBytes, 0), 16<<20)
	stored := recordBuffers.Get().(*[]segment.Record)
	defer recordBuffers.Put(stored)
	for {
		v := s.view.Load()
		if from < v.oldest() {
			return nil, &ExpiredError{Oldest: v.oldest()}
		} else if from > v.last() {
			return nil, nil
		}
		var err error
		if *stored, err = s.read(v, (*stored)[:0], from, maxBytes/recordBytes+1, maxBytes); err == nil {
			return complete(*stored, v.accounts, maxBytes)
		}
		if !s.overtaken(v, err) {
			return nil, err
		}
	}
}

func complete(stored []segment.Record, accounts ledger.Directory, maxBytes int) ([]ledger.Record, error) {
	records := make([]ledger.Record, 0, len(stored))
	for i := range stored {
		maxBytes -= recordBytes + len(stored[i].Op.Memo)
		if maxBytes < 0 && i > 0 {
			break
		}
		if err := stored[i].Complete(accounts); err != nil {
			return nil, asDamage(err)
		}
		records = append(records, stored[i].Record)
	}
	return records, nil
}
