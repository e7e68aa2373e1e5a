package client

import (
	"fmt"
	"os"
)

// The policies on trial, chosen by LEDGERLOG_BATCHING: "eager 0", "window N" or "share N".
var policy, policyBound = func() (name string, bound int) {
	name, bound = "share", 8
	_, _ = fmt.Sscan(os.Getenv("LEDGERLOG_BATCHING"), &name, &bound)
	return name, bound
}()

// wants reports whether a batch should leave now, or gather more calls.
func (c *Client) wants(l *link, b *batch) bool {
	owed := &l.owed[b.verb]
	switch {
	case policy == "eager", c.open[b.verb] != b, owed.batches < policyBound:
		return true
	case policy == "window":
		return false
	}
	return b.count*policyBound >= owed.items
}
