package vsr

import "time"

// Only the holder of the best log may call the roll, and the caller must hear every listed slot
// itself. If the holder has a broken link, it never calls. So a replica that does hear every listed
// slot copies the end of the best log, committed or not, and can then call.
//
// That is safe for the reason that the best log may lead at all: a better log holds every committed
// entry that a worse log holds. The copy commits nothing, and is never acknowledged to the
// primary of a view that this replica has left.

const (
	// holderCallsWithin is how many election timeouts the holder of the best log gets to call the roll itself.
	holderCallsWithin = 3
	// copyResendAfter is how many election timeouts a LogEnd may take. It can be as large as any Prepare.
	copyResendAfter = 4
)

// levelling is the state of a replica that is copying the end of a better log.
type levelling struct {
	holder   Slot          // the replica that is asked
	head     Point         // the end of the better log; zero until a copy begins
	after    Point         // the last entry that the two logs are known to share
	resendAt time.Duration // when to ask again
	pulls    bool          // the host must pull committed entries, which the holder may no longer have in memory
}

// copyBetterLog asks for the end of the best log that a complete poll shows, once its holder has had time to call.
func (r *Replica) copyBetterLog(reports *peerReports) {
	holder, _ := reports.bestHistory()
	r.copyLogOf(reports[holder])
}

func (r *Replica) copyLogOf(best peerReport) {
	l := &r.election.levelling
	if !best.Head.Beats(r.log.head()) || !r.stalemateLasted(holderCallsWithin) || r.now < l.resendAt || r.diskFull {
		return
	}
	if best.Head != l.head || l.after.Index < r.log.committed.Index || !r.log.has(l.after) {
		l.head, l.after = best.Head, r.log.committed.Point
	}
	l.holder, l.pulls = best.from.Slot, r.lacks(best.Commit)
	r.askForLogEnd()
}

func (r *Replica) askForLogEnd() {
	l := &r.election.levelling
	l.resendAt = r.now + copyResendAfter*r.tuning.Election
	r.send(l.holder, Poll{View: r.hardState.View, Blank: !r.hardState.EverSeated, CopyAfter: l.after})
}

// sendLogEnd sends a peer the entries that follow a point, if they are in memory.
func (r *Replica) sendLogEnd(to Slot, after Point) {
	if head := r.log.head(); after.Index > 0 && after != head && r.log.has(after) {
		r.send(to, LogEnd{Head: head, Entries: r.log.slice(after.Index, head.Index, r.tuning.MessageBytes)})
	}
}

// onLogEnd merges the next part of the log that is being copied, if that log is still the better. A
// candidate, a caller and a primary ignore it, because their authority rests on the log that they have.
func (r *Replica) onLogEnd(from Sender, m LogEnd) {
	l := &r.election.levelling
	awaited := m.Head == l.head && m.Entries[0].Follows(l.after)
	hasRole := r.lead != nil || r.campaign != nil || r.call != nil
	if !awaited || hasRole || r.diskFull || !m.Head.Beats(r.log.head()) || r.stopIfAnyUnsupported(m.Entries) {
		return
	}
	if r.replacesEntriesBeforeHole(m) || !r.RelyOn(from) {
		return
	}
	r.leaveSeatFor(from.Generation)
	// As with a Prepare, the view comes first. A part of the better log may replace entries of a later
	// view than its own, and that view's primary must not be followed again.
	r.enterView(m.Head.View)
	if !r.merge(m.Entries, from.Generation) {
		return
	}
	r.probe("end of a better log is copied")
	l.after = m.Entries[len(m.Entries)-1].Point
	// A log that ends in this replica's view is the primary's own, so this was just a late Prepare.
	// Any other log may have replaced entries that the primary sent.
	if u := &r.upstream; m.Head.View == r.hardState.View {
		u.matched = max(u.matched, l.after.Index)
	} else {
		u.matched = 0
	}
	if l.after != l.head {
		r.askForLogEnd()
	}
}
