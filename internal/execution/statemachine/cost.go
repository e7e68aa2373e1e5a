package statemachine

import (
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// costs are what a machine has learnt of [ledger.Surcharge]. They are not replicated, and only rise.
type costs struct {
	widestHold atomic.Int64 // the most legs of any hold that was executed or requested here
	workBytes  atomic.Int64 // of all that was executed here
}

func (c *costs) noteHold(legs int) {
	for widest := c.widestHold.Load(); int64(legs) > widest; widest = c.widestHold.Load() {
		c.widestHold.CompareAndSwap(widest, int64(legs))
	}
}

// Surcharge returns what a request may cost beyond its size. It looks only at memory, and takes no lock.
func (m *Machine) Surcharge(request *ledger.Request) ledger.Surcharge {
	snap := m.snapshot.Load()
	tariff := ledger.Tariff{Rules: snap.rules.Holds, Holds: snap.holdHint, Widest: int(m.costs.widestHold.Load()), CutBytes: int(snap.sparseBytes)}
	surcharge := tariff.Surcharge(request)
	m.costs.noteHold(tariff.Widest)
	return surcharge
}

// WorkBytes returns the [ledger.Surcharge.WorkBytes] of all the operations that this machine has executed.
func (m *Machine) WorkBytes() int64 { return m.costs.workBytes.Load() }
