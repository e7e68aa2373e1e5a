package vsr

import (
	"encoding/binary"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
)

// A cold start from old disks can fork the log. This file keeps the branches apart, by two rules:
//
//   - A replica heeds a primary, a caller or a donor only if that peer's generations admit the replica's standing.
//   - A voter that has a working primary heeds nobody who has had another cold start.
//
// So no commit is ever replaced, and no stranger takes a voter from a running quorum. Without a fork, the rules
// refuse only peers that are behind. Package lineage gives the verdicts, and meeting.go acts on a fork.

// generationsFrom is the first cluster version whose logs list their generations.
const generationsFrom Version = 5

// kinship is what a replica knows of its own branch of the log, and of its peers' generations.
type kinship struct {
	taken       lineage.Standing // the latest standing that this replica has taken from a peer or from its disk
	takenList   lineage.List     // the generations of the peer that last gave this process a standing
	source      lineage.Standing // the latest standing of a peer that this process has relied on
	committedAt time.Duration    // when the commit number last rose

	guide      lineage.List  // the generations of the primary or the caller that this replica last heeded
	guideUntil time.Duration // until then, this replica relies only on peers that the guide admits

	peers [MaxSlots]struct {
		generation lineage.Generation // of the slot's latest message
		list       lineage.List       // the latest that the slot has sent
		log        LogID              // the log that the list belongs to
		askAt      time.Duration      // the earliest time of the next request for a report
	}
}

// generationsAfter returns a log's generations once an entry has been appended to it. Checkpoints store the result,
// so the rules for entries of older versions must not change: a blank replica may replay such entries.
func generationsAfter(list lineage.List, last Point, e *Entry) lineage.List {
	if !e.Kind.SetsRoster() || e.Roster.Version < generationsFrom {
		return list
	}
	opensByUpgrade := e.Kind == KindUpgrade && e.Roster.Version == generationsFrom
	if !e.Kind.replacesRoster() && !opensByUpgrade {
		if e.Roster.Version >= Version8 {
			return list.Seating(uint16(e.Roster.Seated()))
		}
		return list
	}
	if e.Roster.Seated() == 0 {
		list = "" // a salvage begins another log
	}
	if e.Roster.Version > generationsFrom {
		list = list.Thinned(uint64(e.Commit)).WithRoom()
	}
	generation := lineage.Generation(binary.LittleEndian.Uint64(e.Hash[:])>>17)<<2 | 2 // never zero, and seven bytes in every frame
	if !opensByUpgrade {
		generation |= 1
	}
	return list.Open(lineage.Opening{Generation: generation, AfterView: uint64(last.View), AfterIndex: uint64(last.Index), Seated: uint16(e.Roster.Seated())})
}

// standingAt returns the standing of a replica that relies on an entry of this log, and on nothing later.
func (w *logTail) standingAt(p Point) lineage.Standing {
	return lineage.Standing{Generation: w.generations.At(uint64(p.Index)).Last(), View: uint64(p.View), Index: uint64(p.Index)}
}

func (r *Replica) standing() lineage.Standing {
	return r.log.standingAt(r.log.committed.Point).Max(r.kin.taken)
}

// lacksStanding reports whether this log cannot hold the commit on which some replica relies.
func (r *Replica) lacksStanding(s lineage.Standing) bool {
	head := r.log.head()
	return !r.log.generations.Admits(s) || s.Generation != 0 && (View(s.View) > head.View || Index(s.Index) > head.Index)
}

// senderTo returns the identity on a message to a slot. It lists this log's generations if that slot may not know them.
// A roll call always lists them, since it often meets a blank disk.
func (r *Replica) senderTo(slot Slot, m Message) Sender {
	from := r.Self()
	if _, calls := m.(RollCall); calls || r.kin.peers[slot].generation != from.Generation {
		from.Generations = r.log.generations
	}
	return from
}

// impliesLog reports whether a sender is encoded without its log's id, because its generation stands for the log.
// The id is longer than the standing, and on a thin link most of the traffic is headers.
func (s *Sender) impliesLog() bool { return s.Standing.Generation != 0 && s.Generations == "" }

// Identify fills in the log of a decoded sender. If the sender's generation is unknown, Identify
// asks for a report, and returns false. The frame must then be dropped, unless it is of use from any log.
func (r *Replica) Identify(from Sender) (_ Sender, known bool) {
	if !from.impliesLog() {
		return from, true
	}
	peer := &r.kin.peers[from.Slot]
	has := func(list lineage.List) bool {
		_, found := list.Through(from.Standing.Generation)
		return found
	}
	switch {
	case has(r.log.generations):
		from.Log = r.log.latestRoster().Log
	case has(peer.list):
		from.Log = peer.log
	case has(r.kin.guide):
		from.Log = r.logID
	default:
		peer.generation = from.Generation
		r.pollersWithLog |= SetOf(from.Slot) // only a log has generations
		r.askForReport(from.Slot)
		return from, false
	}
	return from, true
}

// noteGenerations remembers what a message shows of its sender's generations, whatever its log.
func (r *Replica) noteGenerations(from Sender) {
	peer := &r.kin.peers[from.Slot]
	peer.generation = from.Generation
	if from.Generations != "" {
		peer.list, peer.log = from.Generations, from.Log
	}
}

// generationsOf returns the list of a sender's generations, if this replica knows it.
func (r *Replica) generationsOf(from Sender) (lineage.List, bool) {
	for _, known := range [...]lineage.List{r.log.generations, r.kin.guide, r.kin.peers[from.Slot].list} {
		if list, found := known.Through(from.Generation); found {
			return list, true
		}
	}
	return "", false
}

// heeds reports whether this replica may take a sender's views and entries.
func (r *Replica) heeds(from Sender) bool {
	return r.continuesBranch(from) && !r.contradictsWatermark(from)
}

// continuesBranch reports whether a sender meets the two rules at the top of this file.
func (r *Replica) continuesBranch(from Sender) bool {
	list, known := r.generationsOf(from)
	isTaken := r.voter && r.inTouch() && from.Generation != r.log.generations.Last()
	return known && list.Admits(r.standing()) && !isTaken
}

// screen reports whether the protocol may act on a message.
func (r *Replica) screen(from Sender, message Message) (ok bool) {
	switch m := message.(type) {
	case Report:
		r.noteBranch(from, m)
		r.notePrimaryAgainstWatermark(from, m)
		return r.related(from)
	case Poll:
		ok = r.related(from)
		if !ok {
			r.send(from.Slot, r.reportFor(from, m.Nonce))
		}
	case HeadRequest, HeadReply:
		ok = r.related(from)
	case Progress, PrepareOK, KeepaliveOK, DoViewChange, SeatRequest, RollAnswer, ReadRequest, ChangeRequest:
		ok = r.log.generations.Admits(from.Standing) // the sender is to follow this log
	case Prepare:
		r.notePrimary(from)
		ok = r.heeds(from)
	default:
		ok = r.heeds(from)
	}
	if !ok {
		r.askForReport(from.Slot)
	}
	return ok
}

// related reports whether a sender's commits and this replica's are known to be on one branch.
func (r *Replica) related(from Sender) bool {
	return r.log.generations.Admits(from.Standing) || from.Standing.Generation == r.standing().Generation || r.continuesBranch(from)
}

// Related reports whether the host may act on a frame that is not the protocol's: the sender
// belongs to this log, and to this branch of it.
func (r *Replica) Related(from Sender) bool {
	if from.Log != r.logID || from.Log == (LogID{}) {
		return false
	}
	related := r.related(from)
	if !related {
		r.kin.peers[from.Slot].generation = from.Generation
		r.askForReport(from.Slot)
	}
	return related
}

// askForReport polls a stranger, whose report shows its generations and its branch. A voter would not otherwise poll.
func (r *Replica) askForReport(slot Slot) {
	if peer := &r.kin.peers[slot]; r.now >= peer.askAt {
		peer.askAt = r.now + r.tuning.Election/2
		r.send(slot, Poll{Blank: !r.hardState.EverSeated, Deaf: r.deaf()})
	}
}

// takeGuide notes the branch of a primary or a caller that this replica heeds. A replica that is blank, or from
// before a fork, heeds both branches, and must copy only the one that it is to join.
func (r *Replica) takeGuide(from Sender) {
	r.kin.guide, _ = r.generationsOf(from)
	r.kin.guideUntil = r.now + r.tuning.Election
}

// RelyOn reports whether this replica may take entries, a checkpoint or a commit number on a sender's word.
// If so, the replica takes the sender's standing, and will heed no branch that lacks it.
func (r *Replica) RelyOn(from Sender) bool {
	list, _ := r.generationsOf(from)
	guide := list
	if r.lead != nil || r.call != nil {
		guide = r.log.generations
	} else if r.now < r.kin.guideUntil {
		guide = r.kin.guide
	}
	if !r.heeds(from) || !list.Admits(from.Standing) || !guide.Admits(from.Standing) {
		return false
	}
	if !r.log.generations.Admits(from.Standing) {
		r.leaveSeatFor(from.Standing.Generation)
	}
	r.kin.source = r.kin.source.Max(from.Standing)
	if from.Standing.Generation != 0 {
		r.kin.taken = r.kin.taken.Max(from.Standing)
		r.kin.takenList = list
	}
	return true
}

// leaveSeatFor ends this incarnation, if it has a seat and is joining a generation that another
// cold start has opened. It reports whether it has done so.
func (r *Replica) leaveSeatFor(generation lineage.Generation) bool {
	seated := r.voter || r.log.latestRoster().Has(r.slot, r.incarnation)
	if !seated || generation == r.log.generations.Last() {
		return false
	}
	r.probe("seat is given up for another generation")
	r.reincarnate()
	return true
}

// recordStanding puts the standing in the hard state, which is stored before the entries that the standing covers.
//
// The index is left out of date while entries follow, since their headers record it. But no header records the
// commit of the last write, and after a power cut a copy from just before that write would be heeded.
func (r *Replica) recordStanding() {
	standing, committed := r.standing(), &r.log.committed
	standing.Index = uint64(committed.Index)
	recorded := max(Index(r.hardState.Standing.Index), r.log.recordedCommit())
	idle := committed.LastWrite.Index > recorded && r.now-r.kin.committedAt > r.tuning.Election
	if standing.Generation != 0 && (idle || !sameView(standing, r.hardState.Standing)) {
		r.hardState.Standing = standing
	}
}

// standingUnstored reports whether a crash could leave this disk with an earlier view in its standing.
func (r *Replica) standingUnstored() bool {
	standing := r.standing()
	return standing.Generation != 0 && !sameView(standing, r.syncedHardState.Standing)
}

func sameView(a, b lineage.Standing) bool { return a.Generation == b.Generation && a.View == b.View }
