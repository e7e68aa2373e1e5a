package front

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

const (
	// lateness is how long an attempt outlives its caller's deadline, and how long receipts are kept that came too late.
	lateness = 2 * time.Second
	// nearDeadline is so little time that the caller may give up before its answer arrives.
	nearDeadline = 50 * time.Millisecond
	// maxRetries may wait for one attempt. Any more are sent, and so meet admission control.
	maxRetries = 64
	// maxKeptBytes bounds the operations whose receipts are kept.
	maxKeptBytes = 16 << 20
)

// A merger coalesces requests, as singleflight does. A client that times out sends its write again, usually while the
// first attempt is still on its way. The retry then waits for that attempt, and so crosses no link.
// A receipt is final, so the retry gets the answer that a replica would have given it.
type merger struct {
	merged atomic.Int64

	mu        sync.Mutex
	underWay  map[writeKey]*write
	kept      map[writeKey]*keptWrite // the writes that were answered too late for their callers
	keptBytes int
}

// A writeKey finds the attempts of one write. Two writes may share a key, so a match compares their bytes too.
type writeKey struct {
	tenant   flow.Tenant
	since    ledger.Position
	checksum ledger.Checksum
	unproven bool
}

type keptWrite struct {
	ops      []byte
	receipts []ledger.Receipt
	until    time.Duration
}

func (c *write) key() writeKey { return writeKey{c.tenantID, c.Since, c.Checksum, c.Unproven} }

// join returns the kept receipts of the same write, or reports that c now waits for an attempt that is under way.
// If it does neither, the caller must start c, and call end.
func (m *merger) join(c *write) (kept []ledger.Receipt, joined bool) {
	if c.Count == 0 { // a probe tests the way as it is now
		return nil, false
	}
	key := c.key()
	m.mu.Lock()
	defer m.mu.Unlock()
	if k := m.kept[key]; k != nil && bytes.Equal(k.ops, c.Payload) {
		m.merged.Add(1)
		return k.receipts, true
	}
	switch first := m.underWay[key]; {
	case m.underWay == nil:
		m.underWay, m.kept = map[writeKey]*write{key: c}, map[writeKey]*keptWrite{}
	case first == nil:
		m.underWay[key] = c
	case len(first.retries) < maxRetries && bytes.Equal(first.Payload, c.Payload):
		first.retries = append(first.retries, c)
		m.merged.Add(1)
		return nil, true
	}
	return nil, false
}

// end returns the retries that have waited for c. It keeps c's receipts if c's caller may not get them.
func (m *merger) end(c *write, now time.Duration) (retries []*write) {
	key := c.key()
	mayStillRun := func(r ledger.Receipt) bool { return r.Outcome == ledger.IDInDoubt }
	keep := len(c.receipts) > 0 && c.deadline-now < nearDeadline && !slices.ContainsFunc(c.receipts, mayStillRun)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.underWay[key] != c {
		return nil
	}
	delete(m.underWay, key)
	if keep && m.kept[key] == nil && m.keptBytes < maxKeptBytes {
		m.kept[key] = &keptWrite{bytes.Clone(c.Payload), slices.Clone(c.receipts), now + lateness}
		m.keptBytes += len(c.Payload) + writeOverhead
	}
	return c.retries
}

// forgetOld must be called regularly.
func (m *merger) forgetOld(now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, k := range m.kept {
		if now > k.until {
			m.keptBytes -= len(k.ops) + writeOverhead
			delete(m.kept, key)
		}
	}
}

// asDuplicates returns the receipts that a retry gets. A receipt that has been corrupted still fails its check.
func asDuplicates(receipts []ledger.Receipt) []ledger.Receipt {
	receipts = slices.Clone(receipts)
	for i := range receipts {
		if r := &receipts[i]; r.Intact() && r.Outcome != ledger.IDConflict && !r.Outcome.Unknown() {
			r.Duplicate = true
			r.Seal()
		}
	}
	return receipts
}
