package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// A ProgressReport is what one replica's [Progress] monitor tells another's, in each beacon.
type ProgressReport struct {
	Fault         status.Fault
	DiskWait      time.Duration // of the latest entries, for the sender's disk
	BusyShare     float64       // of the time, for which the sender's execution is busy
	ExecutionLate bool          // committed entries are queueing for execution at the sender

	GatewayWait time.Duration // since the sender's gateway sent its oldest unanswered batch
	RTTRise     time.Duration // how much longer the sender's round trip to a quorum has just become
	Unanswered  bool          // writes have waited long at the sender, and none has been answered
	Answering   bool          // the sender has lately answered a write

	// Only a primary sets these two, and they are about the beacon's recipient.
	GatewayLate bool // the recipient's writes are late on their way, and a quorum's are not
	Request     TrialRequest

	Result TrialResult // of the last trial that a primary asked the sender for
}

// A TrialRequest asks a follower to show that its links could serve a primary.
type TrialRequest struct {
	Number         uint64 // zero if nothing is asked
	BytesPerSecond int64  // to each peer
	WithoutPrimary bool   // the present primary does not count toward the quorum
}

// A TrialResult answers a [TrialRequest].
type TrialResult struct {
	Number uint64
	Passed bool
}

// shareUnits is how finely a beacon gives a share.
const shareUnits = 10_000

func (m ProgressReport) append(b []byte) []byte {
	b = wire.AppendBytes(b, []byte(m.Fault))
	b = wire.AppendUvarints(b, uint64(m.BusyShare*shareUnits+0.5), uint64(m.GatewayWait), uint64(m.DiskWait), uint64(m.RTTRise),
		m.Request.Number, uint64(m.Request.BytesPerSecond), m.Result.Number)
	for _, flag := range [...]bool{m.ExecutionLate, m.Unanswered, m.Answering, m.GatewayLate, m.Request.WithoutPrimary, m.Result.Passed} {
		b = wire.AppendBool(b, flag)
	}
	return b
}

func readProgressReport(r *wire.Reader) (m ProgressReport) {
	m.Fault = status.Fault(r.Bytes())
	share := r.Uvarint()
	r.Require(len(m.Fault) <= maxNameBytes && share <= shareUnits)
	m.BusyShare = float64(share) / shareUnits
	for _, field := range [...]*time.Duration{&m.GatewayWait, &m.DiskWait, &m.RTTRise} {
		*field = time.Duration(r.Uvarint())
	}
	m.Request.Number, m.Request.BytesPerSecond, m.Result.Number = r.Uvarint(), int64(r.Uvarint()), r.Uvarint()
	for _, flag := range [...]*bool{&m.ExecutionLate, &m.Unanswered, &m.Answering, &m.GatewayLate, &m.Request.WithoutPrimary, &m.Result.Passed} {
		*flag = r.Bool()
	}
	return m
}
