package health

import (
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A ReplicationReport is the part of a beacon from which followers' lag is measured.
type ReplicationReport struct {
	Done       vsr.Index         // the last entry that waits neither for the sender's disk nor for its execution
	DoneBytes  int64             // the size of all such entries since the sender's process started
	Bottleneck status.Bottleneck // what holds the sender back, if it lags

	Lags [vsr.MaxSlots]status.Lag // by slot; only a primary fills them in
}

func (m *ReplicationReport) walk(c *wire.Codec) {
	wire.Number(c, 1, &m.Done)
	wire.Number(c, 2, &m.DoneBytes)
	wire.String(c, 3, &m.Bottleneck, maxNameBytes)
	c.Record(4, func() {
		for slot := range m.Lags {
			lag := &m.Lags[slot]
			if !c.Decoding() && *lag == (status.Lag{}) {
				continue
			}
			c.Record(1+slot, func() {
				wire.Number(c, 1, &lag.CatchUp)
				c.Bool(2, &lag.Lagging)
				wire.String(c, 3, &lag.Bottleneck, maxNameBytes)
				c.Bool(4, &lag.Thin)
			})
		}
	})
}
