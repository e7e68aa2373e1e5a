package clientflow

import "time"

const (
	// patientTimeout is the least timeout of a call that waits out a slowdown. A caller that allows less would rather hear at once.
	patientTimeout = 2 * time.Second
	// slowdownSpan is how much of its recent traffic a client holds back in a slowdown, and so about how long a call waits.
	slowdownSpan = 3 * time.Second
	// maxRefusing is for how long refusals may go on before they count as an overload, however little waits.
	maxRefusing = 5 * time.Second
	// starvedWeight is how many times over that time counts while the cluster accepts nothing of this client's, and so shows no sign of recovering.
	starvedWeight = 4
	// startUp is how long a load may take to show what the cluster gives it. A cluster that was idle refused for 0.5 s when "sale" began.
	startUp = time.Second
)

// A Refusal describes the refusal of a batch for overload.
type Refusal struct {
	Timeout  time.Duration // the longest of the batch's calls
	Pending  int           // the items of its verb that await an answer, with its own
	Accepted int           // those of them that are in other requests in flight
	Overtook bool          // an earlier request has no response yet, so the cluster has probably accepted that one
}

// A slowdown tells a cluster that has become slow for a moment, as after a fault, from an overload. It is a token bucket
// in two dimensions. The calls that wait may be as many as the cluster had lately answered in slowdownSpan, and refusals may
// last for maxRefusing. So a client that multiplies its load hears of refusals within about a second.
// A load that has just begun has no such record. It waits during startUp, if the cluster has accepted any of it.
//
// journal/calls-wait-out-a-slowdown.md has the measurements.
type slowdown struct {
	answeredItems float64 // a sum that decays over slowdownSpan
	answeredAt    time.Duration
	calledAt      time.Duration // when the latest call was made
	startedAt     time.Duration // when the first call was made, after a span with none
	refusedAt     time.Duration
	spent         time.Duration // of maxRefusing; time without refusals earns it back

	// These are set as the refusals begin.
	allowedItems int           // may be pending, however few are answered from then on
	anyUntil     time.Duration // until then, any number may be
}

func (s *slowdown) observeAnswer(items int, now time.Duration) {
	s.answeredItems, s.answeredAt = s.recentItems(now)+float64(items), now
}

func (s *slowdown) recentItems(now time.Duration) float64 {
	return s.answeredItems / (1 + float64(now-s.answeredAt)/float64(slowdownSpan))
}

func (s *slowdown) observeRefusal(r Refusal, now time.Duration) {
	if gap := now - s.refusedAt; gap <= overloadMemory {
		if r.Accepted == 0 && s.answeredAt < s.refusedAt {
			gap *= starvedWeight
		}
		s.spent = min(s.spent+gap, maxRefusing)
	} else {
		s.spent, s.allowedItems = max(s.spent-(gap-overloadMemory), 0), int(s.recentItems(now))
		if r.Overtook || s.answeredAt >= s.startedAt {
			s.anyUntil = s.startedAt + startUp
		}
	}
	s.refusedAt = now
	s.check(r.Pending, now)
}

// observeCall is given the number of items that are pending with the call's.
func (s *slowdown) observeCall(pending int, now time.Duration) {
	if now-s.calledAt > slowdownSpan {
		s.startedAt = now
	}
	s.calledAt = now
	s.check(pending, now)
}

// check ends the slowdown if too many items are pending.
func (s *slowdown) check(pending int, now time.Duration) {
	if s.lasts(now) && now >= s.anyUntil && pending > max(s.allowedItems, int(s.recentItems(now))) {
		s.spent = maxRefusing
	}
}

// lasts reports whether the latest refusal is recent, and a slowdown explains it.
func (s *slowdown) lasts(now time.Duration) bool {
	return s.refusedAt != 0 && now-s.refusedAt <= slowdownSpan && s.spent < maxRefusing
}
