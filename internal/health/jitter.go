package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// longestJitterPause, in units of Tuning.TrialPause, bounds the back-off of a [jitterAllowance].
const longestJitterPause = 20

// A jitterAllowance decides when a quorum's trial may allow for jitter, which can fail a pilot on the best of links.
//
// A queue on a full link looks like jitter too, and extra time would let the whole train onto that link. And
// under heavy jitter, the links of a sound primary seem late. So the allowance needs other evidence of a fault,
// and each whole train that fails doubles the pause until the next.
type jitterAllowance struct {
	committed rateMeter // bytes, over a window that evens out waves
	peak      float64   // the most bytes a second that the meter has shown; it fades over the longest pause

	pause  time.Duration // after the last train that failed
	nextAt time.Duration // when that pause ends
}

func (j *jitterAllowance) update(now, elapsed time.Duration, tuning Tuning, s *Sample) {
	window := memoryFactor * tuning.Patience
	j.committed.add(now, window, s.State.AppendedBytes-s.State.UncommittedBytes)
	j.peak = movingAverage(j.peak, 0, elapsed, longestJitterPause*tuning.TrialPause)
	if j.committed.span() >= window {
		j.peak = max(j.peak, float64(j.committed.perSecond(0)))
	}
}

// trainFailed doubles the pause. Failures are forgotten once the longest pause has passed without another.
func (j *jitterAllowance) trainFailed(now time.Duration, tuning Tuning) {
	longest := longestJitterPause * tuning.TrialPause
	if now-j.nextAt > longest {
		j.pause = 0
	}
	j.pause = min(max(2*j.pause, tuning.TrialPause), longest)
	j.nextAt = now + j.pause
}

// allowForJitter may give the present trial's pilot extra time. It makes the whole train longer by as
// much, at the same rate, so that the train proves no less.
//
// One reason is that the cluster commits clearly less than it lately did, which an overload does not cause.
// The other is that this replica is testing itself, and round trips vary by more than the pilot lasts.
// Refused writes are no reason, since a flood causes them too, and whole trains would then hurt modest clients.
// A bare quorum gets no allowance, because its commits need every link.
func (p *Progress) allowForJitter(now time.Duration) {
	t, j, jitter := p.trial, &p.jitter, p.peers.jitter(now)
	_, _, pilotSpan := t.shape(p.tuning)
	testsItself := t.ends != nil
	slowed := !testsItself && float64(clearlyMore(p.committed.perSecond(0))) <= j.peak
	pilotIsBlind := testsItself && jitter > pilotSpan
	voters := p.peers.otherMembers().Where(func(slot vsr.Slot) bool {
		return p.peers.Reachable(now, slot) && p.peers.Peer(slot).Role.Votes()
	})
	if (slowed || pilotIsBlind) && voters.Len() > p.peers.followersNeeded() && now >= j.nextAt {
		t.slack = slackFor(jitter, p.tuning)
		t.longer = t.slack
	}
}

// slackFor returns the extra time that a pilot needs on a link with some jitter.
func slackFor(jitter time.Duration, tuning Tuning) time.Duration {
	return min(slackPerJitter*max(jitter-normalJitter, 0), tuning.TrialSpan)
}
