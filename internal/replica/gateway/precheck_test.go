package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

const fullBatch = 8192

// oldRetries returns a write of transfers whose ids are numbered from first. All may be old retries.
func oldRetries(first, count int) (w PreparedWrite) {
	w.Count = count
	for place := range count {
		n := first + place
		op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{2, byte(n >> 8), byte(n)}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
		w.Ops = op.Append(w.Ops)
		w.PossibleDuplicates = append(w.PossibleDuplicates, statemachine.PossibleDuplicate{Op: op, Place: place})
	}
	return w
}

// amongOldRetries returns a write of 100 old retries and one new transfer.
func amongOldRetries() PreparedWrite {
	w := oldRetries(fullBatch, 100)
	w.Ops, w.Count = append(w.Ops, prepare(1).Ops...), w.Count+1
	return w
}

// recordedAt returns the position of a transfer from oldRetries, and zero for any other.
func recordedAt(op *ledger.Op) ledger.Position {
	if op.ID[0] != 2 {
		return 0
	}
	return 1000 + ledger.Position(op.ID[1])<<8 + ledger.Position(op.ID[2])
}

// runOnSlowDisk plays a disk that takes 55 ms for a job of look-ups, and prompt peers, until
// a write has ended. It returns how long that took.
func (f *fixture) runOnSlowDisk(o *outcome) time.Duration {
	began := f.now
	for o.calls == 0 {
		f.runSlowJob()
	}
	return f.now - began
}

func (f *fixture) runSlowJob() {
	f.StartPrecheck(f.now)
	for range 5 {
		f.now += 11 * time.Millisecond
		f.Tick(f.now, &f.state, Route{})
	}
	for i, done := range f.lookups {
		var receipts []ledger.Receipt
		for _, op := range f.searched[i] {
			receipts = append(receipts, ledger.Receipt{Position: recordedAt(op)})
		}
		done(receipts)
	}
	for _, done := range f.vouched {
		done(nil)
	}
	f.vouched = nil
	f.lookups, f.searched, f.sent = nil, nil, nil
	f.SendDue(f.now, &f.state, true)
	for _, m := range f.sent {
		f.answer(m, Committed, make([]ledger.Position, m.Count)...)
	}
}

// The look-ups take 3.5 s in all, which is longer than a replica may hold a write.
func TestAFullBatchOfOldRetriesOnASlowDiskIsAnswered(t *testing.T) {
	for _, timeout := range []time.Duration{tuning.BatchLifetime, 500 * time.Millisecond} {
		f := newFixture(t)
		began, o := f.now, &outcome{err: ErrPartlyDone}
		for errors.Is(o.err, ErrPartlyDone) && f.now-began < 4*time.Second {
			w := oldRetries(0, fullBatch)
			w.Timeout = timeout
			o = f.submit(w)
			if held := f.runOnSlowDisk(o); held > timeout+55*time.Millisecond {
				t.Fatalf("an attempt with a deadline of %v was held for %v", timeout, held)
			}
		}
		if o.err != nil || len(o.positions) != fullBatch {
			t.Fatalf("after %v, the client got %d receipts and %v", f.now-began, len(o.positions), o.err)
		}
		for place, position := range o.positions {
			if position != ledger.Position(1000+place) {
				t.Fatalf("operation %d got position %d", place, position)
			}
		}
	}
}

// The first batch goes to the log unchecked, and uses up the allowance for several seconds.
func TestBatchesOfOldRetriesOutlastShortPausesOfTheDisk(t *testing.T) {
	const count = 2000
	f := newFixture(t)
	for batch := range 3 {
		o := f.submit(oldRetries(batch*count, count))
		f.StartPrecheck(f.now)
		f.now += tuning.PrecheckStall + 1
		f.Tick(f.now, &f.state, Route{})
		f.runOnSlowDisk(o)
		if o.err != nil || len(o.positions) != count {
			t.Fatalf("batch %d got %d receipts and %v", batch, len(o.positions), o.err)
		}
	}
}

// The cache cannot hold all the receipts. The look-ups take 42 s in all.
func TestFullBatchesOfOldRetriesFromManyTenantsAreAnswered(t *testing.T) {
	const tenants = 12
	f := newFixture(t)
	send := func(tenant int) *outcome {
		w := oldRetries(0, fullBatch)
		w.Tenant = flow.Tenant(tenant)
		for i := range w.PossibleDuplicates {
			w.PossibleDuplicates[i].Op.Amount += int64(tenant) // each tenant needs receipts of its own
		}
		return f.submit(w)
	}
	var outcomes [tenants]*outcome
	for began, answered := f.now, 0; answered < tenants; f.runSlowJob() {
		if f.now-began > time.Minute {
			t.Fatalf("after a minute, %d of %d batches have been answered", answered, tenants)
		}
		answered = 0
		for tenant, o := range outcomes {
			if o == nil || o.err != nil {
				outcomes[tenant] = send(tenant)
			} else {
				answered += o.calls
			}
		}
	}
}

func TestACachedReceiptAnswersOnlyItsOwnOperationWithinTheHorizon(t *testing.T) {
	f := newFixture(t)
	f.runOnSlowDisk(f.submit(oldRetries(0, 2*lookupsPerJob)))
	w := oldRetries(0, 3)
	w.Since = 1001
	w.PossibleDuplicates[1].Op.Amount++
	f.submit(w)
	f.StartPrecheck(f.now)
	if ops := f.searched[0]; len(ops) != 2 || recordedAt(ops[0]) != 1000 || recordedAt(ops[1]) != 1001 {
		t.Errorf("the disk is searched for %v", ops)
	}
}

func TestAFlippedBitInTheCacheGivesNoWrongReceipt(t *testing.T) {
	for name, flip := range map[string]func(*ledger.Receipt){
		"position":  func(r *ledger.Receipt) { r.Position ^= 1 << 20 },
		"time":      func(r *ledger.Receipt) { r.Time ^= 1 },
		"outcome":   func(r *ledger.Receipt) { r.Outcome ^= 1 },
		"duplicate": func(r *ledger.Receipt) { r.Duplicate = !r.Duplicate },
	} {
		var cache lookupCache
		op := &oldRetries(0, 1).PossibleDuplicates[0].Op
		cache.add(op, ledger.Receipt{Position: 1000})
		cached := cache.current[digestOf(op)]
		flip(&cached.Receipt)
		cache.current[digestOf(op)] = cached
		if receipt, found := cache.get(op); found {
			t.Errorf("with a flipped bit in the %s, the cache answers %+v", name, receipt)
		}
	}
}

// Each storm fills its quota. A new transfer needs a look-up if a Bloom filter matches it by chance.
func TestWritesDoNotWaitBehindAStormOfOldRetries(t *testing.T) {
	for name, c := range map[string]struct {
		stormOps int
		write    PreparedWrite
		tenant   flow.Tenant
	}{
		"the storm's tenant sends a batch of new transfers":   {1, prepare(16, 3), 0},
		"the storm's tenant sends one new transfer":           {fullBatch, prepare(1, 0), 0},
		"the storm's tenant mixes new and old transfers":      {1, amongOldRetries(), 0},
		"a mixed request meets a storm of large requests":     {100, amongOldRetries(), 0},
		"a small mixed request meets a storm of single calls": {1, prepare(2, 0), 0},
		"another tenant sends old retries":                    {fullBatch, oldRetries(fullBatch, lookupsPerJob+1), 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for f.submit(oldRetries(0, c.stormOps)).calls == 0 {
			}
			c.write.Tenant = c.tenant
			o := f.submit(c.write)
			if took := f.runOnSlowDisk(o); o.err != nil || took > 200*time.Millisecond {
				t.Errorf("the write ended after %v, with the error %v", took, o.err)
			}
		})
	}
}

// The storm never ends, and always has enough single old retries to fill a job.
func TestAStormOfSmallRequestsDoesNotStarveALargeOne(t *testing.T) {
	f := newFixture(t)
	o := f.submit(oldRetries(0, 4*lookupsPerJob))
	for o.calls == 0 {
		for f.submit(oldRetries(fullBatch, 1)).calls == 0 {
		}
		f.runSlowJob()
	}
	if o.err != nil {
		t.Error(o.err)
	}
}

func TestAStormOfMixedRequestsDoesNotStarveOldRetries(t *testing.T) {
	f := newFixture(t)
	o := f.submit(oldRetries(0, 4*lookupsPerJob))
	for o.calls == 0 {
		for f.submit(amongOldRetries()).calls == 0 {
		}
		f.runSlowJob()
	}
	if o.err != nil {
		t.Error(o.err)
	}
}

// In each case, the write looks just like the requests of the storm.
func TestNoNewTransferIsCrowdedOutByItsOwnTenantsOldRetries(t *testing.T) {
	knownbug.Open(t, "client-old-retries-crowd-out-some-new-transfers")
	for name, c := range map[string]struct{ storm, write PreparedWrite }{
		"every request mixes new and old transfers": {amongOldRetries(), amongOldRetries()},
		"a Bloom filter matches it by chance":       {oldRetries(0, 1), prepare(1, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for f.submit(c.storm).calls == 0 {
			}
			o := f.submit(c.write)
			if took := f.runOnSlowDisk(o); o.err != nil || took > 200*time.Millisecond {
				t.Errorf("the write ended after %v, with the error %v", took, o.err)
			}
		})
	}
}
