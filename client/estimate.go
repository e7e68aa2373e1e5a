package client

import "time"

// slack is the least by which anything may be later than usual and not be
// suspect. It is about what a sound but busy host takes to run a thread.
const slack = 6 * time.Millisecond

// An estimate follows how long something takes, as TCP does a round trip.
type estimate struct{ mean, deviation time.Duration }

func (e *estimate) add(sample time.Duration) {
	if e.mean == 0 {
		e.mean = sample
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// limit is how long it would be unusual to wait.
func (e estimate) limit() time.Duration { return e.mean + max(4*e.deviation, slack) }
