package vsr

import (
	"fmt"
	"slices"
	"time"
)

// Copies of a cluster's machines can change their members, and then have a quorum that shares no slot with a quorum of the
// real cluster. One replica may find nothing in its own log that contradicts them. But a quorum of its members can:
//
//   - Nothing commits without a quorum of the voters. So if such a quorum still lacks a commit, that commit is of
//     another branch. A voter checks for this with a survey, before it pulls from a primary whose election it has missed.
//   - Every later primary holds an entry that a quorum stored in the entry's own view. So a commit that replaces
//     such an entry is of another branch, even if a power cut has left no record that the entry had committed.
//
// Either proof makes the replica shun the peers of the other members, and counts as a contradiction: see fork.go. Neither
// is sought against a primary with the replica's own members, since that primary's quorum overlaps every other.
//
// A proof cannot be repeated, because the replicas that made it then lose their seats and enter the other side's view.
// So a replica stores its proof. It takes none from a peer, because a false proof would spread and halt a sound cluster.

// quorumWaitTimeouts is for how many election timeouts a replica waits for silent members that could complete a proof.
// The wait must end, because those members may have been removed since.
const quorumWaitTimeouts = 2

// A survey is a voter's poll of its peers, begun after its primary has shown a commit that the voter lacks.
type survey struct {
	nonce      uint64        // zero until the survey begins
	commit     Index         // the primary's commit number before the survey began
	sent, ends time.Duration // when the Poll was last sent, and when the survey is over
	answered   SlotSet
	lacking    SlotSet // the voters of this log's roster whose logs end before commit
	ahead      SlotSet // the peers that hold entries which this log lacks
}

// quorumEvidence is what a replica knows of the logs of its own members. It is only in memory.
type quorumEvidence struct {
	stored   [MaxSlots]Point // the last entry of each slot's disk, as of a time when that disk was still in the entry's view
	waitEnds time.Duration   // see awaitsHolders; zero until the wait begins
}

// beginSurvey is for a Prepare that does not join this log. It begins at most one survey in a view.
func (r *Replica) beginSurvey(m Prepare) {
	s, head := &r.upstream.survey, r.log.head()
	mustPull := r.log.committed.Index < m.Oldest && head.Index < m.Commit
	if r.usesEras() && r.voter && mustPull && head.View < m.View && s.nonce == 0 {
		*s = survey{nonce: r.nonce(), commit: m.Commit, ends: r.now + quorumWaitTimeouts*r.tuning.Election}
		r.sendSurvey()
	}
}

func (r *Replica) surveying() bool { return r.now < r.upstream.survey.ends }

func (r *Replica) tickSurvey() {
	if r.surveying() && r.now-r.upstream.survey.sent >= r.tuning.Heartbeat {
		r.sendSurvey()
	}
}

func (r *Replica) sendSurvey() {
	s := &r.upstream.survey
	s.sent = r.now
	for slot := range r.others {
		if !s.answered.Has(slot) {
			r.send(slot, Poll{Nonce: s.nonce, View: r.hardState.View, Deaf: r.deaf(), Eras: r.knownEras()})
		}
	}
}

// noteSurveyAnswer takes in any report, and ends the survey as soon as its outcome is known.
//
// A voter with entries that this log lacks is no part of a proof. Those entries may have unseated another voter of
// this log's roster, and the cluster may have gone on with that voter's successor.
func (r *Replica) noteSurveyAnswer(from Sender, m Report) {
	s, own, primary := &r.upstream.survey, r.Membership(), r.primaryOf(r.hardState.View)
	if !r.surveying() || m.Nonce != s.nonce {
		return
	}
	s.answered |= SetOf(from.Slot)
	if r.log.roster().counts(from.voterID()) && m.Membership == own && m.Head.Index < s.commit {
		s.lacking |= SetOf(from.Slot)
	}
	if m.Head.Index > r.log.committed.Index && !r.log.has(m.Head) {
		s.ahead |= SetOf(from.Slot)
	}
	switch lacking := s.lacking | SetOf(r.slot); {
	case from.Slot == primary && m.Membership.Members == own.Members, !own.HasQuorum(lacking | ^s.answered):
		s.ends = r.now
	case s.answered.Has(primary) && own.HasQuorum(lacking&^s.ahead) && r.voter && r.log.head().Index < s.commit:
		r.probe("quorum of voters lacks the primary's commit")
		s.ends = r.now
		r.ProveFork()
	}
}

// noteStored records the end of a disk's log from its report. A replica that has a vote or a primary may
// be reporting entries that are not yet on its disk. A replaced disk may have stored entries too, but no election asks that disk.
func (r *Replica) noteStored(from Sender, m Report) {
	if r.hasOwnHistory(peerReport{from: from, Report: m}) && m.Log == r.logID && m.Head.View == m.View && !from.Voter && !m.InTouch {
		r.evidence.stored[from.Slot] = m.Head
	}
}

// holdersOf returns the slots that are known to have stored an entry of this log in the entry's own view.
func (r *Replica) holdersOf(e *Entry) SlotSet {
	return FirstSlots(MaxSlots).Where(func(slot Slot) bool {
		last := r.evidence.stored[slot]
		return last.View == e.View && last.Index >= e.Index
	})
}

// unrecordedWrite returns the first entry of operations, at or after an index, that this disk held in the entry's
// own view when the process started, and that is not known to be committed. It returns nil if there is none.
func (r *Replica) unrecordedWrite(from Index) *Entry {
	last := r.evidence.stored[r.slot]
	if !r.usesEras() || last.Index <= r.log.committed.Index || !r.log.has(last) {
		return nil
	}
	for i := max(from, r.log.committed.Index+1); i <= last.Index; i++ {
		if e := r.log.at(i); e.Kind == KindOperations && e.View == last.View {
			return e
		}
	}
	return nil
}

// awaitsHolders reports whether a recovering replica should not yet enter the view of a primary of other members.
// Members that have started at about the same time must first see that each holds an unrecorded write.
func (r *Replica) awaitsHolders(primary Report) bool {
	write, own := r.unrecordedWrite(0), r.Membership()
	if write == nil || r.hardState.View != write.View || primary.View == write.View || primary.Membership.Members == own.Members {
		return false
	}
	answered := r.poll.reports.where(peerReport.received)
	if !own.HasQuorum(r.holdersOf(write) | ^answered) {
		return false
	}
	if r.evidence.waitEnds == 0 {
		r.evidence.waitEnds = r.now + quorumWaitTimeouts*r.tuning.Election
	}
	return r.now < r.evidence.waitEnds
}

// refusesReplacement reports whether some entries, which are committed through an index, would replace
// a write that a quorum has stored. That proves a fork.
func (r *Replica) refusesReplacement(entries []*Entry, commit Index) bool {
	if r.unrecordedWrite(0) == nil {
		return false
	}
	i := slices.IndexFunc(entries, func(e *Entry) bool { return e.Index > r.log.committed.Index && !r.log.has(e.Point) })
	if i < 0 || entries[i].Index > commit {
		return false
	}
	write := r.unrecordedWrite(entries[i].Index)
	if write == nil || !r.Membership().HasQuorum(r.holdersOf(write)) || !slices.ContainsFunc(r.branches.peers[:], r.leadsOtherMembers) {
		return false
	}
	r.probe("commit replaces a write that a quorum holds")
	r.ProveFork()
	return true
}

// HoldsQuorumWrite reports whether a quorum has stored a write of this log that is not known to be committed,
// and a peer with other members has gone further.
func (r *Replica) HoldsQuorumWrite() bool {
	write := r.unrecordedWrite(0)
	return write != nil && r.Membership().HasQuorum(r.holdersOf(write)) && slices.ContainsFunc(r.branches.peers[:], r.leadsOtherMembers)
}

// QuorumWrites returns the entries of operations that a checkpoint would replace, although a quorum has stored them.
// They are the first such entries after the committed prefix. Only the checkpoint's records can show whether its
// history holds these writes. If it does not, the host must call [Replica.ProveFork] and not install the checkpoint.
func (r *Replica) QuorumWrites(base Base) (writes []*Entry) {
	if base.Index <= r.log.committed.Index || r.log.has(base.Point) || !r.HoldsQuorumWrite() {
		return nil
	}
	var held Index // a quorum that holds an entry holds all the earlier entries too
	for e := r.unrecordedWrite(0); e != nil && r.Membership().HasQuorum(r.holdersOf(e)); e = r.unrecordedWrite(e.Index + 1) {
		held = e.Index
	}
	for i := r.log.committed.Index + 1; i <= held; i++ {
		if e := r.log.at(i); e.Kind == KindOperations {
			writes = append(writes, e)
		}
	}
	return writes
}

// ProveFork records that the peers with other members are on another branch of the log.
func (r *Replica) ProveFork() {
	r.hardState.ForkedIn = r.log.head().View
	r.compareLineages()
}

// forkedIn returns [HardState.ForkedIn], or zero once this branch has gone on, and so the proof has lapsed.
func (r *Replica) forkedIn() View {
	if view := r.hardState.ForkedIn; r.log.committed.View <= view && view <= r.log.head().View {
		return view
	}
	return 0
}

// leadsOtherMembers reports whether a peer has other members than this log, and has committed beyond this log.
func (r *Replica) leadsOtherMembers(peer peerLineage) bool {
	return peer.log == r.logID && peer.members != r.Membership().Members && peer.commit.Beats(r.log.head())
}

// departed reports whether a peer is on the other branch of a proven fork.
func (r *Replica) departed(peer peerLineage) bool {
	return r.forkedIn() != 0 && r.leadsOtherMembers(peer)
}

// shunsDepartedPrimary reports whether this view's primary has lately shown that it is on the other branch of a proven fork.
func (r *Replica) shunsDepartedPrimary() bool {
	primary := r.primaryOf(r.hardState.View)
	return r.branches.shunned.Has(primary) && r.departed(r.branches.peers[primary])
}

func (r *Replica) errDeparted() error {
	return fmt.Errorf("%w: it has gone on with other members, and without a quorum of this disk's, whose log ends at %v", ErrReplaced, r.log.head())
}
