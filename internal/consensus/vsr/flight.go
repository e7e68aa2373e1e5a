package vsr

import "time"

// A roundTrip measures how much the log grows while one entry travels to a follower's disk and its
// acknowledgement travels back. That is the bandwidth-delay product of the follower's stream.
type roundTrip struct {
	awaited     Index // the entry being timed; zero before the first trip
	logBytes    int64 // the log's length when the trip began
	growthBytes int64 // the log's growth during the last whole trip
}

// flightLimit returns how many bytes may be sent to a follower and not yet be on its disk.
//
// A non-voter gets what it needs to keep up at its distance, and a quarter of a voter's window with
// which to gain on the log. A larger window would let its backlog queue on a link that commits use too.
// But it never gets more than a voter does.
func (r *Replica) flightLimit(f *follower) int64 {
	if f.ack.from.Voter && f.ack.from.Incarnation == f.process {
		return r.tuning.FlightBytes
	}
	if t := &f.trip; f.durable >= t.awaited {
		logBytes := r.log.bytesThrough(r.log.head().Index)
		if t.awaited != 0 {
			t.growthBytes = logBytes - t.logBytes
		}
		t.awaited, t.logBytes = f.sent+1, logBytes
	}
	return min(f.trip.growthBytes+max(r.tuning.FlightBytes/4, 1), r.tuning.FlightBytes)
}

// A pin keeps the primary's entries in memory for a moment, beyond Tuning.WindowBytes.
//
// A follower that has finished pulling is a few round trips behind. If the log grows by more than the
// window in that time, the follower finds its next entry gone, and would do so after every pull. So
// when that happens, the primary stops evicting until the follower has had time to pull once more.
// With a small window that pull can take many seconds, so a pin that holds few bytes lasts longer.
type pin struct {
	index    Index         // the entries after this index stay
	until    time.Duration // the pin lasts at least until then
	awaited  *follower     // the follower that it was made for
	logBytes int64         // the log's length through index
}

// longPinBytes is the most that a pin holds after its time is up. It is the default window.
const longPinBytes = 64 << 20

// pinLog begins a pin for a follower whose next entry is no longer in memory, unless there is one.
func (r *Replica) pinLog(f *follower) {
	if !r.pinned() && r.now >= r.lead.pin.until+r.tuning.Heartbeat { // memory is freed between two pins
		start := r.log.start.Index
		r.lead.pin = pin{index: start, until: r.now + maxSeatLag, awaited: f, logBytes: r.log.bytesThrough(start)}
	}
}

// pinned reports whether the pin is in force: its time is not up, or it is small and its follower
// has yet to come within a window of the head.
func (r *Replica) pinned() bool {
	p, head := &r.lead.pin, r.log.head().Index
	if r.now < p.until || p.awaited == nil {
		return r.now < p.until
	}
	behind := p.awaited.paused || r.log.bytesAfter(min(p.awaited.durable, head)) > r.tuning.WindowBytes
	heldBytes := r.log.bytesThrough(head) - p.logBytes + entryOverheadBytes*int64(head-p.index)
	return behind && heldBytes < longPinBytes
}

// pinnedIndex returns the last entry that may leave memory.
func (r *Replica) pinnedIndex() Index {
	if r.lead != nil && r.pinned() {
		return r.lead.pin.index
	}
	return r.log.head().Index
}
