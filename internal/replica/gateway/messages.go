package gateway

import (
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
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
	To    vsr.Incarnation // only this incarnation may propose or refuse the batch
	View  vsr.View        // the batch may be proposed only in this view; zero in a recall
	Since ledger.Position // see [Write.Since]
	// TimeLeft is how long the batch's callers will still wait. It is relative, so clocks need not agree.
	TimeLeft time.Duration
	Kind     vsr.Kind
	Count    int  // of operations; it is not sent, but counted again from Body
	HasPost  bool // one of them posts a hold; this too is found again from Body
	Body     []byte
	// Basis is an entry that the primary's log must hold, because Body names accounts by their ordinals
	// in the log through that entry. It is zero once the gateway's log is known to be a prefix of the primary's.
	Basis    vsr.Point
	Checksum ledger.Checksum // of Body
	// PostsBy is the earliest [PreparedWrite.PostsBy] of the batch's requests, or zero if that is not known.
	PostsBy int64
	// Afters are those that the batch's callers gave.
	Afters ledger.Afters
	// AfterCheck is the check word of Since and Afters. See [Forward.AfterSyndrome].
	AfterCheck ledger.Checksum
	// Surcharge is what Body may cost beyond its size.
	Surcharge ledger.Surcharge
}

// A Verdict is what became of an attempt. All but Committed and Proposed mean that the attempt was never proposed.
type Verdict byte

// The verdicts.
const (
	Committed  Verdict = iota
	Overloaded         // the primary's queue was too long
	NotPrimary         // the recipient does not lead the attempt's view
	Stale              // some id from the attempt's Since on is forgotten, or is about to be
	NoSpace            // too few disks have room
	Late               // the batch would have been answered after its deadline
	Proposed           // the batch is in an entry, which may yet commit
)

// Result answers a [Forward].
type Result struct {
	Attempt
	Verdict  Verdict
	Receipts []ledger.Receipt // one for each operation, if they committed
	// RevokesQuorum says that a change of settings was refused as [ErrRevokesQuorum]. The verdict is then Late.
	RevokesQuorum bool
	// Latest, unless it is zero, says that the batch was refused because its posts may be overdue. The verdict is
	// then Late. It is the latest that the time of day can be, in Unix nanoseconds.
	Latest    int64
	Placement Placement // if the verdict is Proposed; zero in the answer to a recall
}

// A Placement says where in the log a batch is.
type Placement struct {
	Entry  vsr.Point
	Offset int // how many of the entry's operations come before the batch's
}

func (a *Attempt) walk(c *wire.Codec, field int) {
	c.Record(field, func() {
		wire.Number(c, 1, &a.GatewayID)
		wire.Number(c, 2, &a.Batch)
		wire.Number(c, 3, &a.Serial)
	})
}

// Walk encodes or decodes the message. The sender adds the body, as the rest of the frame.
// A decoder checks the body too, because whatever enters the log must be executable.
func (m *Forward) Walk(c *wire.Codec) {
	m.walk(c, 1)
	wire.Number(c, 2, &m.To)
	wire.Number(c, 3, &m.View)
	wire.Number(c, 4, &m.Since)
	wire.Number(c, 5, &m.TimeLeft)
	wire.Number(c, 6, &m.Kind)
	m.Basis.Walk(c, 7)
	wire.Number(c, 8, &m.Checksum)
	wire.Number(c, 12, &m.PostsBy)
	wire.List(c, 13, (*[]ledger.AfterRun)(&m.Afters), BatchBytes/ledger.MinOpBytes, func(field int, run *ledger.AfterRun) {
		c.Record(field, func() {
			wire.Bounded(c, 1, &run.Count, MaxRequestBytes/ledger.MinOpBytes)
			wire.Number(c, 2, &run.Since)
		})
	})
	wire.Number(c, 14, &m.AfterCheck)
	wire.Bounded(c, 15, &m.Surcharge.WorkBytes, math.MaxInt32)
	wire.Bounded(c, 16, &m.Surcharge.DiskBytes, 1<<50)
	c.End()
	if !c.Decoding() {
		return
	}
	m.Body = c.Rest()
	var err error
	switch m.Kind {
	case vsr.KindOperations:
		m.Count, m.HasPost, err = ledger.CountLogged(m.Body)
	case vsr.KindSettings:
		_, err = statemachine.DecodeSettings(m.Body)
	case vsr.KindArchive:
		_, err = statemachine.DecodeArchiveEntry(m.Body)
	default:
		c.Require(m.Kind == vsr.KindCheckpoint && len(m.Body) == 0)
	}
	c.Require(len(m.Afters) == 0 || m.Afters.Count() == m.Count)
	c.Require(err == nil && len(m.Body) <= MaxRequestBytes+ledger.MaxWriterTagBytes)
}

// minReceiptBytes is the size of most receipts in a [Result], since they are delta-coded.
const minReceiptBytes = 3

// namesAccount marks a receipt in a [Result] whose declined account follows. Only a transaction has one, so no older build sees the mark.
const namesAccount = 1 << 7

// Walk encodes or decodes the message.
func (m *Result) Walk(c *wire.Codec) {
	count, checks := len(m.Receipts), sumOfChecks(m.Receipts)
	m.walk(c, 1)
	wire.Bounded(c, 2, &m.Verdict, Proposed)
	wire.Bounded(c, 4, &count, c.Len()/minReceiptBytes)
	c.Bool(5, &m.RevokesQuorum)
	wire.Number(c, 8, &checks)
	m.Placement.Entry.Walk(c, 10)
	wire.Bounded(c, 11, &m.Placement.Offset, vsr.MaxEntryBytes)
	wire.Number(c, 12, &m.Latest)
	c.End()
	if c.Decoding() && c.Len() > 0 {
		m.Receipts = make([]ledger.Receipt, count)
	}
	c.Require(len(m.Receipts) == count)
	var last ledger.Receipt
	for i, receipt := range m.Receipts {
		flagged := uint8(receipt.Outcome) << 1 // the lowest bit marks a duplicate
		if receipt.Duplicate {
			flagged++
		}
		if receipt.DeclinedAccount != (ledger.ID{}) {
			flagged |= namesAccount
		}
		wire.Delta(c, &flagged, 0)
		wire.Delta(c, &receipt.Position, last.Position)
		wire.Delta(c, &receipt.Time, last.Time)
		if flagged&namesAccount != 0 {
			for at := range receipt.DeclinedAccount {
				wire.Delta(c, &receipt.DeclinedAccount[at], 0)
			}
		}
		if c.Decoding() {
			receipt.Outcome, receipt.Duplicate = ledger.Outcome(flagged&^namesAccount>>1), flagged&1 != 0
			if checks != 0 {
				receipt.Seal()
			}
			m.Receipts[i] = receipt
		}
		last = receipt
	}
	c.Require(!c.Decoding() || sumOfChecks(m.Receipts) == checks)
}

// sumOfChecks stands in for the receipts' check words in a [Result]. It is zero if they are not sealed.
func sumOfChecks(receipts []ledger.Receipt) (sum uint64) {
	for i := range receipts {
		sum = sum*0x9e3779b97f4a7c15 + uint64(receipts[i].Check)
	}
	return sum
}

// Usage tells the other gateways what this gateway's tenants hold. See [flow.Shares].
type Usage flow.Usage

// Walk encodes or decodes the message.
func (m *Usage) Walk(c *wire.Codec) {
	c.Bool(1, &m.Busy)
	wire.List(c, 2, &m.Holdings, flow.MaxHoldings, func(field int, h *flow.Holding) {
		c.Record(field, func() {
			wire.Number(c, 1, &h.Tenant)
			wire.Bounded(c, 2, &h.Bytes, 1<<40-1)
		})
	})
	wire.List(c, 3, &m.Writers, maxNamedWriters, func(field int, t *flow.Tenant) { wire.Number(c, field, t) })
	c.End()
}
