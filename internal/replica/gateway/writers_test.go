package gateway

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

func TestWritersAtAnyGatewayAreKnownUntilTheyStop(t *testing.T) {
	const here, elsewhere, idle flow.Tenant = 1, 2, 3
	f := newFixture(t)
	known := func(tenant flow.Tenant) bool {
		return f.AnyWriter(f.now, func(other flow.Tenant) bool { return other == tenant })
	}
	w := prepare(1)
	w.Tenant = here
	f.submit(w)
	f.OnUsage(f.now, 1, Usage{Writers: []flow.Tenant{elsewhere}})
	f.OnUsage(f.now, 1, Usage{Busy: true})
	f.tick(writersPeriod)
	if !known(here) || !known(elsewhere) || known(idle) {
		t.Errorf("known: the writer here %v, the one elsewhere %v, the idle tenant %v", known(here), known(elsewhere), known(idle))
	}
	f.tick(3 * writersPeriod)
	if known(here) || known(elsewhere) {
		t.Error("a tenant that stopped writing is still known")
	}
}
