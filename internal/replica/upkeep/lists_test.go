package upkeep

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A listingVoter is a replica with confirmed history, which runs each job at once.
type listingVoter struct {
	Host
	Copier
	state  vsr.State
	stored statemachine.State
}

func (*listingVoter) Now() time.Duration                  { return 0 }
func (v *listingVoter) State() *vsr.State                 { return &v.state }
func (v *listingVoter) Stored() *statemachine.State       { return &v.stored }
func (*listingVoter) StateIsUseless() bool                { return false }
func (*listingVoter) Wall() time.Time                     { return time.Time{} }
func (*listingVoter) Awaits(background.Class) bool        { return false }
func (*listingVoter) Prioritize(work.Lane, work.Priority) {}
func (*listingVoter) Go(_ work.Lane, job work.Job)        { job()() }

func (v *listingVoter) Background() *background.Scheduler {
	return background.NewScheduler(v, background.Config{Tick: time.Millisecond}, 0, 1)
}

func (*listingVoter) Then(_ string, _ error, next func()) func() { return next }

func (v *listingVoter) ConfirmedPosition() order.Position    { return v.stored.Position }
func (*listingVoter) Stamp(p order.Position) (uint64, error) { return uint64(p), nil }

func (*listingVoter) Collect(c *postings.Collector, r postings.Range) error {
	c.Decode(r, func() { c.Add(1, r.First, postings.Sums{1}) })
	return nil
}

func TestABacklogPostponesNewListsButNotTheDeletionOfOldOnes(t *testing.T) {
	v := &listingVoter{stored: statemachine.State{Oldest: 1, Position: 20}}
	v.state.Voter = true
	index := postings.NewIndex(memfs.New(), postings.Geometry{LeafWidth: 10}, nil)
	backlogged := false
	lister := NewLister(&Space{host: v, copier: v}, index, v, func() bool { return backlogged })
	expect := func(when string, want int) {
		t.Helper()
		lister.Tick()
		if got := len(index.Lists()); got != want {
			t.Fatalf("%s there are %d lists, want %d", when, got, want)
		}
	}
	expect("before the backlog", 2)
	backlogged, v.stored.Oldest, v.stored.Position = true, 11, 50
	expect("during the backlog", 1)
	backlogged = false
	expect("after the backlog", 4)
}
