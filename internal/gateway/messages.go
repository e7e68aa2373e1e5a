package gateway

import (
	"encoding/binary"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// An Attempt identifies one sending of one batch.
type Attempt struct {
	GatewayID uint64 // a random number that identifies the gateway's process
	Batch     uint64 // the same in every sending of the batch
	Serial    uint64 // rises with every sending by that gateway
}

// Forward asks the primary to put a batch in the log.
type Forward struct {
	Attempt
	To      vsr.Incarnation // only this incarnation may propose or refuse the batch
	View    vsr.View        // the batch may be proposed only in this view
	Horizon ledger.Position // the batch may run only while all history from here on is retained
	// TimeLeft is how long the batch's callers will still wait. It is relative, so clocks need not agree.
	TimeLeft time.Duration
	Kind     vsr.Kind
	Count    int // of operations; it is not sent, but counted again from Body
	Body     []byte
}

// A Verdict is what became of an attempt. All but Committed mean that the attempt was never proposed.
type Verdict byte

// The verdicts.
const (
	Committed  Verdict = iota
	Overloaded         // the primary's queue was too long
	NotPrimary         // the recipient does not lead the attempt's view
	Stale              // history at the attempt's horizon has expired, or is about to
	NoSpace            // too few disks have room
	Late               // the batch would have been answered after its deadline
)

// Result answers a [Forward].
type Result struct {
	Attempt
	Verdict  Verdict
	Horizon  ledger.Position  // the horizon that the primary recommends
	Receipts []ledger.Receipt // one for each operation, if they committed
}

func (a Attempt) append(b []byte) []byte {
	return wire.AppendUvarints(b, a.GatewayID, a.Batch, a.Serial)
}

func readAttempt(r *wire.Reader) Attempt { return Attempt{r.Uvarint(), r.Uvarint(), r.Uvarint()} }

// AppendHeader encodes all but the body, which must follow as the rest of the frame.
func (m Forward) AppendHeader(b []byte) []byte {
	return wire.AppendUvarints(m.Attempt.append(b), uint64(m.To), uint64(m.View), uint64(m.Horizon), uint64(m.TimeLeft), uint64(m.Kind))
}

// ReadForward decodes a Forward, and leaves any error in the reader. It checks the body too,
// because whatever enters the log must be executable.
func ReadForward(r *wire.Reader) Forward {
	m := Forward{Attempt: readAttempt(r), To: vsr.Incarnation(r.Uvarint()), View: vsr.View(r.Uvarint())}
	m.Horizon = ledger.Position(r.Uvarint())
	m.TimeLeft = time.Duration(r.Uvarint())
	m.Kind = vsr.Kind(r.Byte())
	m.Body = r.Take(r.Len())
	var err error
	switch m.Kind {
	case vsr.KindOperations:
		m.Count, err = ledger.CountLogged(m.Body)
	case vsr.KindSettings:
		_, err = statemachine.DecodeSettings(m.Body)
	default:
		r.Require(m.Kind == vsr.KindCheckpoint && len(m.Body) == 0)
	}
	r.Require(err == nil && len(m.Body) <= MaxRequestBytes)
	return m
}

// duplicateFlag is the bit of an encoded outcome that marks a duplicate.
const duplicateFlag = 0x80

// Append encodes the result. Receipts are delta-coded, so most take three bytes.
func (m Result) Append(b []byte) []byte {
	b = wire.AppendUvarints(m.Attempt.append(b), uint64(m.Verdict), uint64(m.Horizon), uint64(len(m.Receipts)))
	var last ledger.Receipt
	for _, receipt := range m.Receipts {
		outcome := byte(receipt.Outcome)
		if receipt.Duplicate {
			outcome |= duplicateFlag
		}
		b = binary.AppendVarint(append(b, outcome), int64(receipt.Position-last.Position))
		b = binary.AppendVarint(b, receipt.Time-last.Time)
		last = receipt
	}
	return b
}

// ReadResult decodes a Result, and leaves any error in the reader.
func ReadResult(r *wire.Reader) Result {
	m := Result{Attempt: readAttempt(r), Verdict: Verdict(r.Byte()), Horizon: ledger.Position(r.Uvarint())}
	r.Require(m.Verdict <= Late)
	m.Receipts = make([]ledger.Receipt, r.Count(3))
	var last ledger.Receipt
	for i := range m.Receipts {
		outcome := r.Byte()
		last.Outcome, last.Duplicate = ledger.Outcome(outcome&^duplicateFlag), outcome&duplicateFlag != 0
		last.Position += ledger.Position(r.Varint())
		last.Time += r.Varint()
		m.Receipts[i] = last
	}
	return m
}

// Usage tells the other gateways what this gateway's tenants hold. See [flow.Shares].
type Usage flow.Usage

// Append encodes the report.
func (m Usage) Append(b []byte) []byte {
	b = wire.AppendUvarints(wire.AppendBool(b, m.Busy), uint64(len(m.Holdings)))
	for _, h := range m.Holdings {
		b = wire.AppendUvarints(b, uint64(h.Tenant), uint64(h.Bytes))
	}
	return b
}

// ReadUsage decodes a Usage, and leaves any error in the reader.
func ReadUsage(r *wire.Reader) Usage {
	m := Usage{Busy: r.Bool()}
	m.Holdings = make([]flow.Holding, r.Count(2))
	for i := range m.Holdings {
		tenant, bytes := r.Uvarint(), r.Uvarint()
		r.Require(bytes < 1<<40)
		m.Holdings[i] = flow.Holding{Tenant: flow.Tenant(tenant), Bytes: int(bytes)}
	}
	return m
}
