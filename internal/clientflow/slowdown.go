package clientflow

import "time"

const (
	// patientTimeout is the least timeout of a call that waits out a slowdown. A caller that allows less would rather hear at once.
	patientTimeout = 2 * time.Second
	// slowdownSpan is how much of its recent traffic a client holds back in a slowdown, and so about how long a call waits.
	slowdownSpan = 3 * time.Second
	// maxRefusing is for how long refusals may go on before they count as an overload, however little waits.
	maxRefusing = 10 * time.Second
)

// A slowdown tells a cluster that has become slow for a moment, as after a fault, from an overload. It is a token bucket
// in two dimensions. The calls that wait may be as many as the cluster had lately answered in slowdownSpan, and refusals may
// last for maxRefusing. So a client that multiplies its load hears of refusals within about a second, and a new client at once.
// journal/calls-wait-out-a-slowdown.md has the measurements.
type slowdown struct {
	answeredItems float64 // a sum that decays over slowdownSpan
	answeredAt    time.Duration
	refusedAt     time.Duration
	spent         time.Duration // of maxRefusing; time without refusals earns it back
	allowedItems  int           // that may be pending; set as the refusals begin
}

func (s *slowdown) observeAnswer(items int, now time.Duration) {
	s.answeredItems, s.answeredAt = s.recentItems(now)+float64(items), now
}

func (s *slowdown) recentItems(now time.Duration) float64 {
	return s.answeredItems / (1 + float64(now-s.answeredAt)/float64(slowdownSpan))
}

// observeRefusal is given the number of items that are pending.
func (s *slowdown) observeRefusal(pending int, now time.Duration) {
	if gap := now - s.refusedAt; gap <= overloadMemory {
		s.spent = min(s.spent+gap, maxRefusing)
	} else {
		s.spent, s.allowedItems = max(s.spent-(gap-overloadMemory), 0), int(s.recentItems(now))
	}
	s.refusedAt = now
	s.observePending(pending, now)
}

// observePending ends the slowdown if too many items are pending.
func (s *slowdown) observePending(pending int, now time.Duration) {
	if pending > s.allowedItems && s.lasts(now) {
		s.spent = maxRefusing
	}
}

// lasts reports whether the latest refusal is recent, and a slowdown explains it.
func (s *slowdown) lasts(now time.Duration) bool {
	return s.refusedAt != 0 && now-s.refusedAt <= slowdownSpan && s.spent < maxRefusing
}
