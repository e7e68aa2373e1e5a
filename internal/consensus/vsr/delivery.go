package vsr

import "time"

// A Delivery says how far the primary's stream has reached one follower. None of it waits for the
// follower's disk, so it describes the link between the two.
type Delivery struct {
	Sent, Received Index         // the last entry sent, and the last that has arrived; zero while the follower pulls
	ReceivedBytes  int64         // of entries, in this view
	Silence        time.Duration // since the primary sent the latest message in the stream that has been answered
	Unheard        time.Duration // the same, but a keepalive counts too
}

// Delivery describes the stream to a slot. It is zero unless this replica is the primary.
func (r *Replica) Delivery(slot Slot) (d Delivery) {
	if r.lead == nil || slot == r.slot {
		return d
	}
	f := &r.lead.followers[slot]
	d.Silence, d.Unheard, d.ReceivedBytes = r.now-f.streamed, r.now-f.heard, f.receivedBytes
	if !f.paused {
		// Entries that were lost, and are about to be sent again, are still outstanding. Otherwise
		// a link that loses every entry would seem to have delivered them all at each rewind.
		d.Sent, d.Received = max(f.sent, f.rewoundFrom), max(f.received, f.durable)
	}
	return d
}

// noteReceived records the end of a follower's log, if that is in this log.
func (r *Replica) noteReceived(f *follower, head Point) {
	if head == r.log.head() {
		f.movedAt = r.now
	}
	if !r.log.has(head) || head.Index <= f.received {
		return
	}
	if !f.paused && f.received >= r.log.start.Index && f.received != 0 {
		f.receivedBytes += r.log.bytesThrough(head.Index) - r.log.bytesThrough(f.received)
	}
	f.received, f.movedAt = head.Index, r.now
}
