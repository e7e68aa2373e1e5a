package statemachine

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// KeptCuts is how many of the latest cuts can be read.
const KeptCuts = 4

var (
	// ErrNoCut says that no cut with an id is among the latest [KeptCuts].
	ErrNoCut = errors.New("no cut with that id is kept")
	// ErrCutPending says that a cut has been made, and will be readable once it is stored and a peer has confirmed it.
	ErrCutPending = errors.New("the cut is still being written: try again in a moment")
)

// ReadCut returns the page of a cut that begins after from holds and accounts, and has about maxBytes.
func (m *Machine) ReadCut(id ledger.ID, from uint64, maxBytes int) (ledger.CutPage, error) {
	return ledger.CutPage{}, ErrNoCut // gateways refuse every cut
}
