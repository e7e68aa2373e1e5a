package gateway

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

func TestAFlippedSinceIsFoundAfterMoreRequestsHaveJoined(t *testing.T) {
	for bit := range 65 {
		flip := ledger.Position(1) << bit // the last is zero
		var b batch
		for i, since := range []ledger.Position{0, 8, 0, 5, 9} {
			b.lowerSince(&request{since: since, sinceCheck: ledger.CheckOf(since)})
			if i == 1 {
				b.since ^= flip
			}
		}
		if intact := b.checksumWithSince() == b.checksum; intact != (flip == 0) || intact && b.since != 5 {
			t.Errorf("after a flip of %#x, since is %d and intact is %t", flip, b.since, intact)
		}
	}
}
