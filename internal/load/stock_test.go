package load

import (
	"slices"
	"testing"
)

// gRPC connects to the first address of the list. If every replica refuses the client, it must come to each in turn.
func TestAStockClientThatIsRefusedAgainAndAgainTriesEveryReplica(t *testing.T) {
	c := &stockChannel{addresses: []string{"near-1", "near-2", "far-1", "far-2", "far-3"}}
	var tried []string
	for refuser := ""; len(tried) < len(c.addresses); tried = append(tried, refuser) {
		refuser = c.allBut(refuser).Addresses[0].Addr
	}
	if !slices.Equal(tried, c.addresses) {
		t.Errorf("the client tried %v, and should have tried %v", tried, c.addresses)
	}
}
