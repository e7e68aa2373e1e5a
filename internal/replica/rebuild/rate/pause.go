package rate

import "time"

const (
	// pauseTime covers two periods of a [LatencyGuard], and the tick on which its replica is polled.
	pauseTime = (2*guardTicks + 4) * tickInterval
	// An alarm is new if there has been none for calmTime. A guard that the copy really slows trips again sooner.
	calmTime = 3 * time.Second
	// An alarm that outlasts stubbornTime, in which the rate halves, is tested again.
	stubbornTime = time.Second
	// After a pause there is one in each retestTime. A baseline that a pause has raised could otherwise excuse the copy for hours.
	retestTime = time.Minute
	// There is also one when the rate has grown by retestGrowth. On a disk that the copy has just filled, commits are still slow in a pause.
	retestGrowth = 1.25
)

// A pause is a controlled experiment, like BBR's ProbeRTT. When commits become slow, the receiver requests nothing for a moment,
// and every [LatencyGuard] measures the latency without the copy. The copy then resumes at its old rate. So a false alarm costs
// pauseTime. Only an alarm that returns lowers the rate. Lowering it at once cost over five seconds for each
// failover (journal/pause-to-test-an-alarm.md).
type pause struct {
	until        time.Duration // the end of the latest pause
	rate         float64       // the highest total rate at which a pause has begun
	alarmedAt    time.Duration // the latest tick with an alarm; zero if there has been none
	alarmedSince time.Duration // since when every tick outside a pause has had an alarm; zero if the last had none
}

// tick begins a pause if one is due. It is called only while the copy runs at speed. The trip is the longest round trip to a guard.
func (p *pause) tick(now time.Duration, alarmed bool, rate float64, trip time.Duration) {
	since := now - p.until
	due := p.until != 0 && (since > retestTime || since > stubbornTime && rate > retestGrowth*p.rate)
	if alarmed {
		if p.alarmedSince == 0 {
			p.alarmedSince = now
		}
		isNew := p.alarmedAt == 0 || now-p.alarmedAt > calmTime
		due = due || isNew || now-p.alarmedSince > stubbornTime
		p.alarmedAt = now
	} else {
		p.alarmedSince = 0
	}
	if due {
		p.until, p.alarmedSince = now+pauseTime+trip, 0
		p.rate = max(p.rate, rate)
	}
}
