package replica

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// ErrNeedsUpgrade refuses a write that has a kind of operation which older replicas could not execute.
var ErrNeedsUpgrade = errors.New("transactions, holds, amendments and cuts need cluster version 5: upgrade every replica, and then run `ledgerlog upgrade finalize`")

func needsVersion5(ops []byte) bool {
	for _, op := range ledger.Split(ops) {
		if ledger.Kind(op[0]) >= ledger.Transaction {
			return true
		}
	}
	return false
}
