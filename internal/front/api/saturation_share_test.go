package api

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// An idleUpstream commits every write at once.
type idleUpstream struct{ Upstream }

func (idleUpstream) Submit(_ *Caller, _ Connection, _ replica.Write, done func([]ledger.Receipt, error)) {
	done(nil, nil)
}

func TestASaturatedFrontRefusesBatchesBeforeSingleTransfers(t *testing.T) {
	knownbug.Open(t, "saturated-front-refuses-the-small-certificate")
	const periods, callsPerPeriod, transferBytes = 40, 100, 64
	front := remote{server: new(Server), upstream: idleUpstream{}}
	bulk, shop, refused := new(tenant), new(tenant), map[*tenant]int{}
	var sum ledger.Checksum
	send := func(from *tenant, transfers int) {
		sum++
		w := replica.Write{Ops: make([]byte, transfers*transferBytes), Count: transfers, Checksum: sum}
		front.startWrite(from, nil, w, func(_ []ledger.Receipt, err error) {
			if err != nil {
				refused[from]++
			}
		})
	}
	for range periods {
		for range callsPerPeriod {
			send(bulk, 35)
			send(shop, 1)
		}
		front.server.saturation.follow(2 * lagTarget)
	}
	if refused[bulk] == 0 || refused[shop] > 0 {
		t.Errorf("%d batches and %d single transfers were refused, of %d each", refused[bulk], refused[shop], periods*callsPerPeriod)
	}
}
