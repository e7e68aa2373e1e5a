package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// A ReplicationReport is the part of a beacon from which followers' lag is measured.
type ReplicationReport struct {
	Done       vsr.Index         // the last entry that waits neither for the sender's disk nor for its execution
	DoneBytes  int64             // the size of all such entries since the sender's process started
	Bottleneck status.Bottleneck // what holds the sender back, if it lags

	Lags [vsr.MaxSlots]status.Lag // by slot; only a primary fills them in
}

func (m *ReplicationReport) append(b []byte) []byte {
	b = wire.AppendBytes(wire.AppendUvarints(b, uint64(m.Done), uint64(m.DoneBytes)), []byte(m.Bottleneck))
	lags := m.Lags[:]
	for len(lags) > 0 && lags[len(lags)-1] == (status.Lag{}) {
		lags = lags[:len(lags)-1]
	}
	b = wire.AppendUvarints(b, uint64(len(lags)))
	for _, lag := range lags {
		b = wire.AppendBool(wire.AppendUvarints(b, uint64(lag.CatchUp)), lag.Lagging)
		b = wire.AppendBytes(b, []byte(lag.Bottleneck))
	}
	return b
}

func readReplicationReport(r *wire.Reader) ReplicationReport {
	m := ReplicationReport{Done: vsr.Index(r.Uvarint()), DoneBytes: int64(r.Uvarint()), Bottleneck: readBottleneck(r)}
	count := r.Count(1)
	r.Require(count <= vsr.MaxSlots)
	for slot := range min(count, vsr.MaxSlots) {
		m.Lags[slot] = status.Lag{CatchUp: time.Duration(r.Uvarint()), Lagging: r.Bool(), Bottleneck: readBottleneck(r)}
	}
	return m
}

func readBottleneck(r *wire.Reader) status.Bottleneck {
	name := r.Bytes()
	r.Require(len(name) <= maxNameBytes)
	return status.Bottleneck(name)
}
