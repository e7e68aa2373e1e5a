package replica

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func TestStatusTakesTheSpellingsOfASiteForOneSite(t *testing.T) {
	t.Parallel()
	var file statemachine.Directory
	for slot, site := range []string{"east", "East", "east\u00a0", "West", " west"} {
		file = file.With(vsr.Slot(slot), statemachine.Location{Site: site, Peer: "host:1"})
	}
	r := newRestartable(t).machines[1].replica
	r.SetClusterFile(file)
	var sites []string
	for _, peer := range r.Status().Peers {
		sites = append(sites, peer.Site)
	}
	if own := r.Status().Site; own != "east" || !slices.Equal(sites, []string{"east", "east", "east", "West", "West"}) {
		t.Errorf("the replica is at %q, and the sites are %q", own, sites)
	}
}
