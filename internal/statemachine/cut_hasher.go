package statemachine

import (
	"errors"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// hashStepRows is how many records, holds or accounts one call of Flush hashes, which takes about 10 ms.
const hashStepRows = 64 << 10

// A cutHasher is the work queue that computes the cuts' digests. A digest covers every record since the previous cut,
// with its accounts' ids, and each id costs a cache miss. So execution only queues each segment as it ends, and
// Flush does the work. A log pays nothing until its first cut.
//
// Flush hashes a segment before it writes the segment's end, so a slow hasher causes a write stall, as a slow disk does.
type cutHasher struct {
	mu    sync.Mutex
	queue []func() (done bool) // each call is one bounded step

	working  sync.Mutex     // is held during a step, and guards the fields below
	digest   *ledger.Digest // of the next cut
	previous [32]byte       // the digest of the latest cut
	records  recordList     // working memory
}

// Flush does one bounded step of hashing, or of writing or deleting files. Call it while [State.FlushDue].
func (m *Machine) Flush() error {
	if hasher := m.snapshot.Load().hasher; hasher.due() && !m.store.Status().CollectDue {
		hasher.step()
		return nil
	}
	return m.store.Flush()
}

func (h *cutHasher) add(step func() (done bool)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.queue = append(h.queue, step)
}

// next returns the oldest work, or nil if there is none. The hasher may be nil.
func (h *cutHasher) next() func() bool {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.queue) == 0 {
		return nil
	}
	return h.queue[0]
}

func (h *cutHasher) due() bool { return h.next() != nil }

func (h *cutHasher) step() {
	h.working.Lock()
	defer h.working.Unlock()
	if step := h.next(); step != nil && step() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.queue[0] = nil
		h.queue = h.queue[1:]
	}
}

// stateHere returns a function for Flush, which finishes the work that has been queued so far,
// and returns the digest's state at that point.
func (h *cutHasher) stateHere() func() []byte {
	state := make(chan []byte, 1)
	h.add(func() bool {
		state <- h.digest.AppendState(nil)
		return true
	})
	return sync.OnceValue(func() []byte {
		for len(state) == 0 {
			h.step()
		}
		return <-state
	})
}

// hashedRecords is a segment in memory, with what is needed to expand its records.
type hashedRecords struct {
	image      segment.Image
	accounts   ledger.Directory
	corruption *storage.Corruption
}

// addRecords queues the records in [from, to).
func (h *cutHasher) addRecords(source *hashedRecords, from, to ledger.Position) {
	h.add(func() bool {
		for end := min(from+hashStepRows, to); from < end; from += ledger.Position(len(h.records)) {
			h.records = h.records[:0]
			err := source.image.Read(from, int(min(end-from, segment.BatchRecords)), segment.MaxRecordBytes, h.records.decode)
			if err != nil || !hashRecords(h.digest, h.records, source.accounts) {
				source.corruption.Report(errors.New("a segment in memory fails its checksum"))
				return true
			}
		}
		clear(h.records)
		return from >= to
	})
}

// hashRecords expands some records, and adds them to a digest. It reports false if the directory lacks an ordinal.
func hashRecords(digest *ledger.Digest, records []ledger.StoredRecord, accounts ledger.Directory) bool {
	accounts.WarmRecords(records)
	for i := range records {
		if !records[i].Expand(accounts) {
			return false
		}
		digest.AddRecord(&records[i].Record)
	}
	return true
}

// addCut queues a cut, which ends one digest and begins the next.
func (h *cutHasher) addCut(c *cut, source *ledger.CutSource) {
	h.add(func() bool {
		h.digest.AddCut(c.position, c.id)
		return true
	})
	h.add(func() bool {
		done := source.Hash(h.digest, hashStepRows)
		if done {
			c.previousDigest, c.digest = h.previous, h.digest.Sum()
			h.previous, h.digest = c.digest, ledger.NewDigest(c.digest)
		}
		return done
	})
}
