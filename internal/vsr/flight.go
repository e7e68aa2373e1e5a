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
type pin struct {
	index Index // the entries after this index stay
	until time.Duration
}

// pinnedIndex returns the last entry that may leave memory.
func (r *Replica) pinnedIndex() Index {
	if r.lead != nil && r.now < r.lead.pin.until {
		return r.lead.pin.index
	}
	return r.log.head().Index
}
