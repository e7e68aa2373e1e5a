package flow

import "time"

const (
	// refusalGap allows a tenant 2,000 prompt refusals a second. A refused gRPC call takes about
	// 50 µs of a processor, so that is a tenth of one processor.
	refusalGap = 500 * time.Microsecond
	// OpsPerRefusal is how many answered operations of large calls earn one more prompt refusal, which costs about a quarter as much.
	// So calls of fifty operations are refused promptly at up to four times the capacity.
	OpsPerRefusal = 16
	// refusalBurst is how much of that rate may be saved up.
	refusalBurst = 250 * time.Millisecond
	// maxRefusalPause leaves most of the five seconds in which service must resume after an overload.
	maxRefusalPause = time.Second
)

// A RefusalPacer is a leaky bucket for one tenant's refusals. It does the backing off for clients
// that do none themselves.
//
// Receiving a request and answering it costs much the same whether the answer is a receipt or a
// refusal. So callers that resend as soon as they are refused would use all the processors, and
// leave none for commits. Beyond a modest rate, each refusal is therefore held back for a while.
//
// The zero value is ready to use.
type RefusalPacer struct {
	nextAt    time.Duration // when the next refusal is due
	refusedAt time.Duration // when the latest came
}

// Earn allows more prompt refusals, for a call of so many operations that was answered.
func (p *RefusalPacer) Earn(ops int) { p.nextAt -= time.Duration(ops/OpsPerRefusal) * refusalGap }

// Refusing reports whether there has been a refusal in the last second.
func (p *RefusalPacer) Refusing(now time.Duration) bool { return now-p.refusedAt < time.Second }

// Pause returns how long to hold back a refusal. timeLeft is how long its caller will still wait, or
// zero if that is not known. The refusal comes before then, so the caller learns that nothing committed.
func (p *RefusalPacer) Pause(now, timeLeft time.Duration) time.Duration {
	p.nextAt = min(max(p.nextAt, now-refusalBurst)+refusalGap, now+maxRefusalPause)
	p.refusedAt = now
	pause := max(p.nextAt-now, 0)
	if timeLeft > 0 {
		pause = min(pause, timeLeft*3/4)
	}
	return pause
}
