package sequencer

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// A postQueue holds the batches with posts until the members' clocks have answered. Other batches pass them.
//
// An entry's time shows that a hold's deadline has passed, but not that the deadline is still to come: the primary may have
// been suspended, and all its readings may be old. So a post is judged only by readings that were requested after it reached its gateway.
// A quorum's answers are enough if they leave no doubt. Otherwise more answers may outvote a wrong clock, so the batch waits for them.
type postQueue struct {
	batches []waitingBatch // oldest first
	bytes   int
}

type waitingBatch struct {
	forwardedBatch
	// waited is counted in ticks, so that a pause of the primary, whose answers then wait to be read, adds next to nothing.
	waited  time.Duration
	inDoubt bool // a quorum's answers have left a doubt, and all members have been asked
}

func (s *Sequencer) awaitClocks(p forwardedBatch) {
	p.question = s.host.QuestionFor(p.origin, p.Attempt)
	s.posts.batches = append(s.posts.batches, waitingBatch{forwardedBatch: p})
	s.posts.bytes += len(p.Body)
}

// tickPosts asks again, because a witness may have failed, and a quorum read ends at a quorum's answers.
func (s *Sequencer) tickPosts() {
	for i := range s.posts.batches {
		s.posts.batches[i].waited += s.config.Limits.Tick
	}
	if len(s.posts.batches) > 0 {
		s.host.AskClocks()
	}
}

// releasePosts queues the batches that need wait no longer. The queue refuses those that are late, or still in doubt.
func (s *Sequencer) releasePosts() {
	waiting := s.posts.batches[:0]
	for i := range s.posts.batches {
		w := &s.posts.batches[i]
		if s.host.State().Leading && !s.wouldBeLate(&w.forwardedBatch) && s.needsAnswers(w) {
			waiting = append(waiting, *w)
		} else {
			s.posts.bytes -= len(w.Body)
			s.enqueue(w.forwardedBatch)
		}
	}
	clear(s.posts.batches[len(waiting):])
	s.posts.batches = waiting
}

// needsAnswers reports whether further answers are worth a batch's wait. A member that
// is heard may yet be unable to answer, so the wait for more than a quorum is bounded.
func (s *Sequencer) needsAnswers(w *waitingBatch) bool {
	entry, latest := s.host.TimeOfDay(w.question)
	if !gateway.DeadlineInDoubt(w.PostsBy, entry, latest) {
		return false
	}
	if latest != clock.Unbounded && !w.inDoubt {
		w.inDoubt = true
		s.host.AskClocks()
	}
	return latest == clock.Unbounded || w.waited < s.config.Limits.QueueDelayTarget && s.host.AwaitsClocks(w.question)
}

// mayBeOverdue reports whether a batch may post a hold whose deadline has passed, although the next entry's time would not show that.
func (s *Sequencer) mayBeOverdue(p *forwardedBatch) bool {
	if !p.HasPost {
		return false
	}
	entry, latest := s.host.TimeOfDay(p.question)
	return gateway.DeadlineInDoubt(p.PostsBy, entry, latest)
}
