package vsr

// The primary pushes only the live end of the log. A replica that is further
// behind gets committed entries, or a whole checkpoint, from any peer, by means
// that the protocol need not know. What is committed is the same everywhere and
// for ever, so it can be taken from anyone, in any view, with or without a vote.

// Learn takes consecutive entries that a peer knows to be committed.
func (r *Replica) Learn(entries []*Entry) {
	if len(entries) == 0 {
		return
	}
	last := entries[len(entries)-1].Point
	if last.Index <= r.log.committed.Index || r.lead != nil || r.call != nil {
		return
	}
	r.campaign = nil // the votes so far were weighed against a log that now changes
	r.enterView(last.View)
	if r.log.merge(entries) {
		r.commit(last.Index)
	}
}

// CaughtUp reports that a peer had no more committed entries to give, so that
// the primary's stream is probably within reach.
func (r *Replica) CaughtUp() {
	if r.recovery.pulling && !r.diskFull {
		r.recovery.pulling, r.upstream.ackDue = false, true
	}
}

// Installed reports that the host has durably switched to a peer's checkpoint.
// Until this moment the replica has gone by its old log, never by a partial copy.
func (r *Replica) Installed(base Base) {
	if base.Index <= r.log.committed.Index {
		return
	}
	if !r.log.has(base.Point) {
		r.probe("checkpoint replaces the log")
		if r.lead != nil || r.campaign != nil || r.call != nil {
			r.stepDown()
		}
		r.enterView(base.View)
		r.log.resetTo(base)
	}
	r.commit(base.Index)
}
