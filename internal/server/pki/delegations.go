package pki

import (
	"cmp"

	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
)

var noDelegations = new(delegation.Index)

// Delegations says for which writers each front may speak, as far as this process knows. It is never nil.
func (c *Credentials) Delegations() *delegation.Index {
	return cmp.Or(c.delegations.Load(), noDelegations)
}

// Delegate replaces the table behind [Credentials.Delegations]. A replica takes it from its log, and a front from a replica.
func (c *Credentials) Delegate(table delegation.Table) {
	if table != c.Delegations().Table() {
		c.delegations.Store(table.Index())
	}
}
