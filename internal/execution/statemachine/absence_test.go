package statemachine_test

import (
	"sync"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfault"
)

// withOneWrongSearch returns a machine whose next search of the index looks in the wrong places, and a
// retained payment. The fault ends at the first probe, which follows that search.
func withOneWrongSearch(t *testing.T) (*statemachine.Machine, ledger.Op) {
	endFault := func() {}
	m, payment := statemachine.WithExpiringPayments(t, func(string) { endFault() })
	endFault = sync.OnceFunc(memfault.MiscomputeIDHashes(m, 2))
	return m, payment
}

func TestOneWrongSearchHidesNoPayment(t *testing.T) {
	m, payment := withOneWrongSearch(t)
	found, _, err := m.Lookup([]ledger.ID{{0xff}, payment.ID})
	if err != nil || found[0] != nil || found[1] == nil {
		t.Errorf("a look-up of an unused id and of a payment gave %v, with the error %v", found, err)
	}
}
