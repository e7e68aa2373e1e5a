package vsr

// A roll call takes the votes of all who answer it. If a member dies before the call commits, the next call
// would await that member, although the former voters have forgotten nothing. So a call may also close on a
// quorum of incumbents: processes that have voted, and have since given up a vote only to answer a call.
// Such a quorum shares a process with every quorum that has committed anything, as in an election.
// docs/protocol.md, "Incumbents", gives the argument.

// A Tenure is what an incumbent remembers since it last voted. It is never stored, and is zero for any other process.
type Tenure struct {
	// Voter is the incarnation that last voted. Each call that the process has answered since has added one to its incarnation.
	Voter Incarnation
	// Doubted has the slots for which no incumbent answered in one of those calls. That call may have committed
	// with the help of another process in such a slot, and the slot's incumbent would not know.
	Doubted SlotSet
}

// giveUpVoteForCall makes a new incarnation, which goes on with the tenure of the old one.
func (r *Replica) giveUpVoteForCall() {
	tenure, next := r.tenure, r.incarnation+1
	r.reincarnate()
	if tenure.Voter != 0 {
		r.tenure, r.incarnation = tenure, next
	}
}

// tracksIncumbents reports whether this replica's reports and second asks say who the incumbents are. An empty log has none.
func (r *Replica) tracksIncumbents() bool { return r.log.head().Index > 0 }

// reportedTenure returns the tenure for a report.
func (r *Replica) reportedTenure() Tenure {
	if r.tenure.Voter == 0 || !r.tracksIncumbents() {
		return Tenure{}
	}
	return r.tenure
}

// doubtAbsent returns the slots that a second ask tells the answerers to doubt. The caller doubts them too.
func (r *Replica) doubtAbsent(answers *peerReports) SlotSet {
	if !r.tracksIncumbents() {
		r.tenure = Tenure{}
		return 0
	}
	doubted := ^r.incumbents(answers)
	r.tenure.Doubted |= doubted
	return doubted
}

// incumbents returns the slots whose reports come from the very process that every listed roster seats there, if it seats any.
func (r *Replica) incumbents(reports *peerReports) SlotSet {
	return reports.where(func(report peerReport) bool {
		first, last := report.Tenure.Voter, report.from.Incarnation
		return first != 0 && r.hasOwnHistory(report) && r.log.everyListedRoster(func(roster *Roster) bool {
			seat := roster.Seats[report.from.Slot]
			return seat == 0 || first <= seat && seat <= last
		})
	})
}

// incumbentQuorums reports whether every listed roster seats a quorum of incumbents that no report doubts.
func (r *Replica) incumbentQuorums(reports *peerReports) bool {
	trusted := r.incumbents(reports)
	for _, report := range reports {
		trusted &^= report.Tenure.Doubted
	}
	return r.log.everyListedRoster(func(roster *Roster) bool { return majority(trusted&roster.Seated(), roster.Members) })
}

// callOfIncumbents returns the short call that a poll allows, or nil. Voters that are a quorum hold an election
// instead. A slot that is left out loses its seat, so every slot first gets half an election timeout to answer.
func (r *Replica) callOfIncumbents(reports *peerReports) *shortCall {
	if r.votersAreQuorum(&r.poll.reports) || r.now-r.poll.began < r.tuning.Election/2 {
		return nil
	}
	return &shortCall{awaited: r.answering(reports).Where(r.log.listed), ofIncumbents: true}
}
