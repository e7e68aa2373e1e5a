package gateway

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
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

// The pre-check has found the request's other operations at position 5. That shows nothing about when this one was first sent.
func TestThePrechecksBoundIsNoAfter(t *testing.T) {
	b := batch{since: 5, requests: []request{{count: 1, since: 5, whole: new(request)}, {count: 2, since: 8}}}
	m := Forward{Since: b.since}
	b.addAfters(&m)
	if want := (ledger.Afters{{Count: 1}, {Count: 2, Since: 8}}); !slices.Equal(m.Afters, want) || m.AfterSyndrome() != 0 {
		t.Errorf("got %+v, want %+v", m.Afters, want)
	}
}
