package clientflow

import "time"

const (
	// shortestPause is the wait, with no answer and no growth of the log, that overload does not explain.
	shortestPause = 600 * time.Millisecond
	// drainPauses is how many times its own length a pause's backlog takes to drain, at a load of 90% of the capacity.
	drainPauses = 9
)

// A Backlog tells a pause or a [slowdown] of the cluster from an overload, and is the send window for the calls that those have left waiting.
//
// An overloaded cluster keeps committing, if only for other clients, and will never have room for all calls, so the excess must fail.
// A cluster that has paused refuses calls too, but will catch up. So while a backlog drains, calls that have the time wait in the client.
// A refusal cuts the window to what the cluster has accepted, and answers widen the window as in TCP's slow start.
//
// The zero value has seen no pause.
type Backlog struct {
	waitingSince  time.Duration // the last answer or growth of the log, or when the wait for an answer began
	endedPause    time.Duration // the longest wait, since the last response, that the log's growth has ended
	position      uint64        // the highest position of the log that any message has shown
	overloaded    bool          // the cluster was overloaded at waitingSince, and so will not catch up
	refusingUntil time.Duration // until when the last refusal shows an overload
	drainedBy     time.Duration // when the last pause ceases to explain refusals
	refused       bool          // there has been a refusal in this backlog, so the window applies
	windowItems   int
	slowdown      slowdown
}

// BeginWait records that the wait for the next answer begins now.
func (b *Backlog) BeginWait(overloaded bool, now time.Duration) {
	b.waitingSince, b.endedPause, b.overloaded = now, 0, overloaded || now < b.refusingUntil
}

// ObservePosition is told of the log's position in each message, which may be a refusal or the response to a ping.
func (b *Backlog) ObservePosition(position uint64, now time.Duration) {
	if position > b.position {
		b.position, b.endedPause = position, b.pause(now)
		b.waitingSince, b.overloaded = now, now < b.refusingUntil
	}
}

// ObserveRefusal is told of each refusal for overload that a near deadline does not explain.
func (b *Backlog) ObserveRefusal(r Refusal, now time.Duration) {
	b.refusingUntil = now + overloadMemory
	if r.Timeout >= patientTimeout {
		b.slowdown.observeRefusal(r, now)
	}
}

// ObserveCall is told of each call, and of the number of items that are pending with the call's.
func (b *Backlog) ObserveCall(pending int, now time.Duration) { b.slowdown.observeCall(pending, now) }

// pause returns the longest wait since the last response. A wait that began under overload does not count.
func (b *Backlog) pause(now time.Duration) time.Duration {
	if b.overloaded {
		return b.endedPause
	}
	return max(b.endedPause, now-b.waitingSince)
}

// ObserveWait is told of each response, and of its calls' timeout. No backlog holds more than a timeout's worth of calls.
func (b *Backlog) ObserveWait(timeout, now time.Duration) {
	pause := min(b.pause(now), timeout)
	b.endedPause = 0
	if pause < shortestPause {
		return
	}
	if !b.Draining(now) {
		b.refused = false
	}
	b.drainedBy = max(b.drainedBy, now+drainPauses*pause)
}

// Draining reports whether the cluster is paused or slowed, or may still be catching up.
func (b *Backlog) Draining(now time.Duration) bool { return now < b.drainedBy || b.slowdown.lasts(now) }

// Decrease records a refusal that came while the cluster had accepted this many other items.
// Only calls that the cluster has accepted can show a pause, and not those that wait out a slowdown.
func (b *Backlog) Decrease(accepted int, now time.Duration) {
	b.refused, b.windowItems = true, accepted
	if accepted == 0 && now >= b.drainedBy {
		b.BeginWait(true, now)
	}
}

// Increase widens the window by the items in an answer.
func (b *Backlog) Increase(answered int, now time.Duration) {
	b.windowItems += answered
	b.slowdown.observeAnswer(answered, now)
}

// HasRoom reports whether one more batch of the backlog may be sent, whatever its size.
func (b *Backlog) HasRoom(inFlight InFlight) bool {
	return !b.refused || inFlight.Batches == 0 || inFlight.Items < b.windowItems
}
