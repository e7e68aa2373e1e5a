package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

func TestABadTimeServerExpiresNoHold(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	c, skews, post := newHoldingCluster(t, time.Hour)
	*skews = [5]time.Duration{day, day, day, day, day}
	c.runFor(10 * time.Second)
	if receipts, err := c.primary().submitAsAnn(post); !errors.Is(err, ErrTimeInDoubt) {
		t.Errorf("while the clocks are ahead, a post gets %+v and %v", receipts, err)
	}
	*skews = [5]time.Duration{}
	c.runFor(time.Second)
	c.primary().expectOutcome(post, ledger.Applied)
}
