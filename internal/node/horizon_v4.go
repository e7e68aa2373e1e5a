package node

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// Horizon returns [replica.Horizons.Recommended].
func (n *Node) Horizon() ledger.Position { return n.replica.Horizons().Recommended() }

// LocalHorizon returns [replica.Horizons.Local].
func (n *Node) LocalHorizon() ledger.Position { return n.replica.Horizons().Local() }

// HorizonExpired returns [replica.Horizons.Expired].
func (n *Node) HorizonExpired(horizon ledger.Position) bool {
	defer crashOnPanic()
	return n.replica.Horizons().Expired(horizon)
}

// FinalHorizon returns [replica.Horizons.Final].
func (n *Node) FinalHorizon() (ledger.Position, time.Duration) {
	defer crashOnPanic()
	return n.replica.Horizons().Final()
}
