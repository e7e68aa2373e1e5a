package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A ProgressReport is what one replica's [Progress] monitor tells another's, in each beacon.
type ProgressReport struct {
	Fault         status.Fault
	DiskWait      time.Duration // of the latest entries, for the sender's disk
	BusyShare     float64       // of the time, for which the sender's execution is busy
	ExecutionLate bool          // committed entries are queueing for execution at the sender

	GatewayWait time.Duration // for how long the sender's gateway has waited for an answer
	RTTRise     time.Duration // how much longer the sender's round trip to a quorum has just become
	Unanswered  bool          // writes have waited long at the sender, and none has been answered
	Answering   bool          // the sender has lately answered a write

	// Only a primary sets these two, and they are about the beacon's recipient.
	GatewayLate bool // the recipient's writes are late on their way, and a quorum's are not
	Request     TrialRequest

	Result TrialResult // of the last trial that a primary asked the sender for
}

// shareUnits is how finely a beacon gives a share.
const shareUnits = 10_000

func (m *ProgressReport) walk(c *wire.Codec) {
	share := uint64(m.BusyShare*shareUnits + 0.5)
	wire.String(c, 1, &m.Fault, maxNameBytes)
	wire.Number(c, 2, &m.DiskWait)
	wire.Bounded(c, 3, &share, shareUnits)
	c.Bool(4, &m.ExecutionLate)
	wire.Number(c, 5, &m.GatewayWait)
	wire.Number(c, 6, &m.RTTRise)
	c.Bool(7, &m.Unanswered)
	c.Bool(8, &m.Answering)
	c.Bool(9, &m.GatewayLate)
	wire.Number(c, 10, &m.Request.Number)
	wire.Number(c, 11, &m.Request.BytesPerSecond)
	c.Bool(12, &m.Request.LinksAreFull)
	wire.Number(c, 13, &m.Result.Number)
	c.Bool(14, &m.Result.Passed)
	c.Bool(15, &m.Request.WithSpare)
	if c.Decoding() {
		m.BusyShare = float64(share) / shareUnits
	}
}
