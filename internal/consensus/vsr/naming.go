package vsr

import (
	"cmp"
	"time"
)

// An admission is the start of a process on a directory that holds data, which may be the wrong directory. The host
// keeps its writes in memory until the peers have confirmed the log that the disk names. Meanwhile the replica only polls:
// it puts off every message of its own log, and asks for no write. So nothing can rely on a write that is not durable.
//
// A poll names its sender's log. So replicas that restart together confirm each other, and no cold start awaits itself.
// Until some peer is heard, a replica could do nothing anyway.
type admission struct {
	pending      bool
	heardAt      time.Duration           // when the first of the holders was heard
	voters       bool                    // a voter of this log has been heard
	holders      SlotSet                 // the peers that have named this log
	blank        SlotSet                 // the peers that have named no log
	opposedUntil [MaxSlots]time.Duration // until then, a slot counts as holding another log
	delayed      []delayedMessage        // the latest from those peers, oldest first
}

type delayedMessage struct {
	from    Sender
	message Message
}

// maxDelayed bounds admission.delayed. The rest are lost, as they might be in the network.
const maxDelayed = 64

// NamedLog returns the log that a disk's data belongs to, or zero if nothing on the disk says.
func (d *Disk) NamedLog() LogID { return cmp.Or(d.Base.Roster.Log, d.DataLog) }

// Superseded reports whether a watermark has moved on from a disk's log to another log. After a salvage
// or a restore, the watermark rightly names an earlier log. So the disk must show that its own log was named.
func (d *Disk) Superseded(mark *Watermark) bool {
	return mark != nil && d.NamedLog() != mark.Log && (d.Vouched || d.Watermarked)
}

// delay takes in a message whose sender belongs to this log, or to none.
func (a *admission) delay(from Sender, message Message, now time.Duration) {
	a.delayed = append(a.delayed[max(0, len(a.delayed)-maxDelayed+1):], delayedMessage{from, message})
	if from.Log == (LogID{}) {
		a.blank |= SetOf(from.Slot)
		return
	}
	if a.holders == 0 {
		a.heardAt = now
	}
	a.holders |= SetOf(from.Slot)
	a.voters = a.voters || from.Voter
}

// noteOpponent takes in a sender of another log. It need not be a voter, since its cluster may be restarting.
func (r *Replica) noteOpponent(from Sender) {
	r.admission.opposedUntil[from.Slot] = r.now + evidenceTimeouts*r.tuning.Election
}

// LogConfirmed reports whether the host may make its deferred writes. It then calls [Replica.Admit].
//
// A voter of the log confirms it. So does a quorum that holds this log or none, since no quorum is left to run another.
// The disk's members may be out of date, so one holder is enough too, but only once a quorum of another log has
// had time to answer, and has not: two replicas may have been given wrong directories together.
func (r *Replica) LogConfirmed() bool {
	a := &r.admission
	opponents := FirstSlots(MaxSlots).Where(func(slot Slot) bool { return r.now < a.opposedUntil[slot] })
	unopposed := a.holders != 0 && r.now-a.heardAt > r.tuning.Election && !r.Membership().HasQuorum(opponents)
	return r.err == nil && (a.voters || unopposed || r.Membership().HasQuorum(a.holders|a.blank|SetOf(r.slot)))
}

// Admit reports that every write of this process is now as durable as it has seemed.
func (r *Replica) Admit() {
	delayed := r.admission.delayed
	r.admission = admission{}
	for _, d := range delayed {
		r.Receive(d.from, d.message)
	}
}

// recordLog puts the log's id in the hard state, which is stored before any entry or checkpoint that a peer sends.
func (r *Replica) recordLog() {
	if r.hardState.DataLog != r.logID {
		r.hardState.DataLog, r.hardState.Watermarked = r.logID, false
	}
}
