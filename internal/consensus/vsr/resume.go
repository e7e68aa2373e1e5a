package vsr

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// A ResumePlan describes a short call that an operator may confirm. In that call every disk with history
// counts, vouched for or not, unless it was replaced: the operator asserts that none of them is an old image.
type ResumePlan struct {
	Caller  Slot     // the replica with the best log, which goes on
	Answers []Answer // the slots that take part
	// Token confirms this plan and no other. It is a hash of the plan, and is never stored. Every
	// restart and every roll call makes new incarnations, so a token allows one call at most.
	Token string
}

// ErrCannotResume reports that a short call is not needed or not possible. Nothing has changed.
var ErrCannotResume = errors.New("cannot resume")

var errTwoBranches = cannotResume("the replicas hold two branches of the log, and only you can choose between them; stop the machines of the branch that should not go on")

// ErrNoHistory reports that this replica knows of no log from which the cluster could resume.
// Another replica may know better.
var ErrNoHistory = errors.New("no replica with history has answered")

// A WrongCallerError says that another slot holds the log from which the cluster must resume.
type WrongCallerError struct{ Slot Slot }

func (e *WrongCallerError) Error() string {
	return fmt.Sprintf("replica %d holds the best log; send resume there", e.Slot)
}

// Resume plans a roll call without some silent slots. With an empty token it changes nothing.
// With the token of a plan that still holds, it begins that call.
func (r *Replica) Resume(without SlotSet, token string) (ResumePlan, error) {
	reports := r.resumeReports()
	if err := r.resumeError(without, reports); err != nil {
		return ResumePlan{}, err
	}
	plan := ResumePlan{Caller: r.slot, Answers: r.answers(reports), Token: r.resumeToken(reports)}
	if token == "" {
		return plan, nil
	}
	if token != plan.Token {
		return ResumePlan{}, cannotResume("the token is not that of the present plan; a replica may have restarted, so make a new plan")
	}
	r.probe("operator resumes the cluster")
	r.callRoll(reports.highestView(), false)
	r.call.short = &shortCall{awaited: r.answering(reports) & r.Membership().Slots(), trusts: Unvouched, ordered: true}
	return plan, nil
}

// resumeReports returns the recent reports on which a plan rests. Polls also go to machines
// that are only in the cluster file. A roll call does not, so it must not await them.
func (r *Replica) resumeReports() *peerReports {
	reports := r.recentReports()
	for slot := range (^r.Membership().Slots()).All {
		if !reports[slot].History && reports[slot].Commit.Index == 0 && slot != r.slot {
			reports[slot] = peerReport{}
		}
	}
	return &reports
}

// resumeError returns why this replica must not call the roll without some slots, or nil.
func (r *Replica) resumeError(without SlotSet, reports *peerReports) error {
	if r.rivals() != 0 {
		return errTwoBranches
	}
	if reports.anyInTouch() {
		return cannotResume("the cluster has a working primary")
	}
	if r.forked()&r.silentListed(reports)&^without != 0 {
		return errTwoBranches
	}
	best, found := reports.bestHistory()
	if !found {
		return ErrNoHistory
	}
	if best != r.slot {
		return &WrongCallerError{best}
	}
	// The plan shows a replaced disk as such, so the operator need not name its slot.
	answering, unnamed := without&r.answering(reports), r.silentListed(reports)&^without&^reports.where(r.succeeded)
	switch {
	case answering != 0:
		return cannotResume("replica %d is answering; leave it out of the list, or stop it", answering.Ints()[0])
	case r.unseatable(reports) != 0:
		return cannotResume("replica %d runs a build that does not support this log's version; upgrade it, or stop it", r.unseatable(reports).Ints()[0])
	case unnamed != 0:
		return cannotResume("replica %d is silent too; start it, or add it to the list", unnamed.Ints()[0])
	case !r.log.founded() || !r.historyQuorums(reports):
		return cannotResume("too few members have answered with history, on disks that have not been replaced; bring back one that has its data")
	case !r.trustedQuorums(reports, shortCall{trusts: Unvouched}):
		return cannotResume("a member that answers had lost its seat, and does not count before cluster version 8; " +
			"start the silent members, on empty directories if their disks are gone")
	case r.seesBetterLog(reports):
		return cannotResume("a replica, or its watermark, knows of a commit that the others lack, so at least one of those is an old image")
	case r.call != nil || r.election.retired:
		return cannotResume("replica %d is calling the roll, or is stopping; try again shortly", r.slot)
	}
	return nil
}

func cannotResume(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCannotResume, fmt.Sprintf(format, arguments...))
}

// bestHistory returns the lowest slot among those with history whose logs are the best.
func (reports *peerReports) bestHistory() (best Slot, found bool) {
	for slot, report := range reports {
		if report.History && (!found || report.Head.Beats(reports[best].Head)) {
			best, found = Slot(slot), true
		}
	}
	return best, found
}

// resumeToken hashes the log's id, its end, and the incarnation in each slot, which is zero for a
// silent slot. The token guards against mistakes, not against an attacker, so it can be short.
func (r *Replica) resumeToken(reports *peerReports) string {
	plan := r.log.head().append(slices.Clone(r.logID[:]))
	for _, report := range reports {
		plan = binary.LittleEndian.AppendUint64(plan, uint64(report.from.Incarnation))
	}
	sum := sha256.Sum256(plan)
	return hex.EncodeToString(sum[:8])
}
