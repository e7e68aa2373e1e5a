package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// Every replica is sound, and a link delivers two forwarded writes in the wrong order.
func TestAForwardThatWasOvertakenIsAnswered(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	follower := c.follower(1).process
	forwards := c.intercept(func(p *packet) bool {
		_, is := p.message.(gateway.Forward)
		return is
	})
	overtaken := c.write(follower, c.next())
	c.runFor(20 * time.Millisecond)
	c.removeRule(forwards)
	c.write(follower, c.next())
	c.runFor(20 * time.Millisecond)
	if c.release(forwards, nil) != 1 {
		t.Fatal("[setup failed] no forward was held")
	}
	c.runFor(time.Second)
	if !overtaken.ended || overtaken.err != nil {
		t.Errorf("after a second, the overtaken write has ended: %t, with the error %v", overtaken.ended, overtaken.err)
	}
}
