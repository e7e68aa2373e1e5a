package statemachine

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// WithExpiringPayments returns a machine whose history expires, and a payment that the machine retains.
func WithExpiringPayments(t *testing.T, probe func(string)) (*Machine, ledger.Op) {
	forgetful, options := small, tiny
	forgetful.RetainBytes, options.Probe = 2<<10, probe
	m := open(t, memfs.New(), options)
	applyAll(t, m, payments(&chain{}, forgetful, 200)...)
	return m, transfer(uint64(m.State().Oldest), 0, 1)
}
