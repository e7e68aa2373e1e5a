package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// Only the primary's links to two followers are thin, so any other member could carry the load.
func TestAPrimaryWithThinLinksToTwoFollowersIsReplaced(t *testing.T) {
	knownbug.Open(t, "promise-thin-primary-is-never-replaced")
	c := newGreyCluster(5, 0)
	c.serve(greyLoad, time.Second)
	primary := only(c.primary().slot)
	c.gateways &^= primary
	for _, follower := range []*machine{c.follower(3), c.follower(4)} {
		c.thinLink(route{primary, only(follower.slot), allClasses}, greyLoadBytes/5)
		c.thinLink(route{only(follower.slot), primary, allClasses}, greyLoadBytes/5)
	}
	if took := c.serve(greyLoad, 30*time.Second); took > progressBound {
		t.Errorf("four replicas have good links to each other, and a write that was sent %v after the fault began failed", took)
	}
}
