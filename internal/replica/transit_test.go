package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// submitCorrupted submits an operation, and lets a fault change the write at one stage of its way.
func (m *machine) submitCorrupted(op ledger.Op, stage string, fault func([]byte)) (receipt ledger.Receipt, err error) {
	at := func(now string, b []byte) {
		if now == stage {
			fault(b)
		}
	}
	m.after(0, func() {
		w := Write{Ops: op.Append(nil), Count: 1}
		w.Checksum = ledger.ChecksumOf(w.Ops)
		at("as it arrives", w.Ops)
		prepared := m.replica.Prepare(w)
		at("on the way to the loop", prepared.Ops)
		if stage == "in the pre-check" {
			prepared.PossibleDuplicates = []statemachine.PossibleDuplicate{{Op: op}}
		}
		m.replica.Submit(prepared, func(receipts []ledger.Receipt, failure error) {
			if err = failure; err == nil {
				receipt = receipts[0]
			}
		})
		at("in the pre-check", prepared.Ops)
		at("in a batch", prepared.Ops)
	})
	m.c.runFor(20 * ms)
	return receipt, err
}

// A retry whose id has flipped is a valid request for a second payment.
func TestARetryWithAFlippedBitInItsIDDoesNotPayTwice(t *testing.T) {
	c := newCluster(t, [5]time.Duration{ms, ms, ms, ms, ms})
	payment := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{7, 7}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
	opening := func(id ledger.ID) ledger.Op {
		return ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'U', 'S', 'D'}, Overdraft: ledger.Unlimited}
	}
	for _, op := range []ledger.Op{opening(payment.Debit), opening(payment.Credit), payment} {
		if receipt, err := c.machines[1].submitCorrupted(op, "", nil); receipt.Outcome != ledger.Applied || receipt.Check == 0 || !receipt.Intact() {
			t.Fatalf("a sound write got %+v, %v", receipt, err)
		}
		c.runFor(time.Second) // the accounts are confirmed, so the payment gets the short form
	}
	for _, m := range c.machines[:2] {
		for _, stage := range []string{"as it arrives", "on the way to the loop", "in the pre-check", "in a batch"} {
			for bit := range 128 {
				receipt, err := m.submitCorrupted(payment, stage, func(b []byte) { b[1+bit/8] ^= 1 << (bit % 8) })
				if last := c.primary().replica.Position(); err == nil || last != 3 {
					t.Fatalf("bit %d flipped %s at slot %d: got %+v, %v, and the log ends at %d", bit, stage, m.slot, receipt, err, last)
				}
			}
		}
	}
}

func TestNoFlippedBitInAResultChangesAReceipt(t *testing.T) {
	want := ledger.Receipt{Position: 9, Time: 1 << 60, Outcome: ledger.Applied}
	want.Seal()
	frame := encodeFrame(sender, gateway.Result{Receipts: []ledger.Receipt{want}})
	for bit := range 8 * len(frame) {
		frame[bit/8] ^= 1 << (bit % 8)
		_, message, _ := DecodeFrame(sender.Slot, frame)
		if m, ok := message.(gateway.Result); ok && len(m.Receipts) > 0 && m.Receipts[0].Unsealed() != want.Unsealed() {
			t.Errorf("bit %d gave %+v", bit, m.Receipts)
		}
		frame[bit/8] ^= 1 << (bit % 8)
	}
}

// A retry whose amount has flipped would get an id conflict, which tells the client to pay with a new id.
func TestARetryWithAFlippedBitGetsNoReceiptFromALookUp(t *testing.T) {
	c := newCluster(t, [5]time.Duration{ms, ms, ms, ms, ms})
	m := c.machines[1]
	payment := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{7, 7}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
	if _, err := m.submitCorrupted(payment, "", nil); err != nil {
		t.Fatal(err)
	}
	lookUp := func(fault func([]byte)) (receipts []ledger.Receipt) {
		m.after(0, func() {
			w := Write{Ops: payment.Append(nil), Count: 1}
			w.Checksum = ledger.ChecksumOf(w.Ops)
			prepared := m.replica.Prepare(w)
			fault(prepared.Ops)
			m.replica.writer.lookUpRetries(prepared, func(_ []ledger.Op, found []ledger.Receipt, _ error) { receipts = found })
		})
		c.runFor(20 * ms)
		return receipts
	}
	if receipts := lookUp(func([]byte) {}); len(receipts) != 1 || receipts[0].Position != 1 {
		t.Fatalf("a sound retry got %+v", receipts)
	}
	for bit := range 8 * len(payment.Append(nil)) {
		if receipts := lookUp(func(b []byte) { b[bit/8] ^= 1 << (bit % 8) }); receipts != nil {
			t.Fatalf("bit %d gave %+v", bit, receipts)
		}
	}
}

// A look-up whose Since has risen would call a forgotten id absent.
func TestALookUpWithAFlippedBitInItsSinceIsRefused(t *testing.T) {
	c := newCluster(t, [5]time.Duration{ms, ms, ms, ms, ms})
	m := c.machines[1]
	m.write(func(time.Duration) {})
	c.runFor(20 * ms)
	lookUp := func(flip ledger.Position) (answer Answer, err error) {
		m.after(0, func() {
			m.replica.Read(Query{Operations: []ledger.ID{{7, 7}}}.WithSince(1), func(a Answer, failure error) { answer, err = a, failure })
			m.replica.reader.waiting[0].Since ^= flip
		})
		c.runFor(20 * ms)
		return answer, err
	}
	answer, err := lookUp(0)
	if err != nil || answer.OperationsAt == 0 || !answer.Intact() {
		t.Fatalf("a sound look-up got %+v, %v", answer, err)
	}
	for bit := range 64 {
		if _, err := lookUp(1 << bit); !errors.Is(err, ErrNotReady) {
			t.Errorf("bit %d gave %v", bit, err)
		}
		flipped := answer
		flipped.OperationsAt ^= 1 << bit
		if flipped.Intact() {
			t.Errorf("bit %d of the answer's position is not covered", bit)
		}
	}
}

// A write whose Since has risen would pay a forgotten id again.
func TestAWriteWithAFlippedBitInItsSinceDoesNotRun(t *testing.T) {
	c := newCluster(t, [5]time.Duration{ms, ms, ms, ms, ms})
	payment := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{7, 7}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
	submit := func(m *machine, flip ledger.Position) (err error) {
		m.after(0, func() {
			w := Write{Ops: payment.Append(nil), Count: 1}
			w.SetSince(1)
			prepared := m.replica.Prepare(w)
			prepared.Since ^= flip
			m.replica.Submit(prepared, func(_ []ledger.Receipt, failure error) { err = failure })
		})
		c.runFor(20 * ms)
		return err
	}
	for _, m := range c.machines[:2] {
		for bit := range 64 {
			if err := submit(m, 1<<bit); !errors.Is(err, ErrOverloaded) || c.primary().replica.Position() != 0 {
				t.Fatalf("bit %d flipped at slot %d: got %v, and the log ends at %d", bit, m.slot, err, c.primary().replica.Position())
			}
		}
	}
	if err := submit(c.machines[1], 0); err != nil || c.primary().replica.Position() != 1 {
		t.Errorf("a sound write got %v", err)
	}
}
