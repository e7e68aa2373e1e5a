package statemachine

import "github.com/ledgerlog/ledgerlog/internal/execution/ledger"

// findEndings finds how the holds have ended that the group's resolves name, if those are not open.
// For a resolve that has a [ledger.Note], only the positions after that note's are searched.
//
// A note holds from its own entry on, since an earlier entry may come before a checkpoint that has expired the ending.
// So it counts only if its resolve is the group's first for that hold.
func (x *planExecutor) findEndings(snap *snapshot) error {
	var claims map[int]notedEnding
	var seen map[ledger.ScopedID]bool
	var noted []ledger.ScopedID
	h, notedThrough := &snap.history, snap.history.Last()
	x.notOpen = x.notOpen[:0]
	x.listWantedLegs()
	x.state.accounts.FindHolds(&x.lookahead, func(op int, hold ledger.ScopedID) {
		if x.receipts[op].Outcome != 0 || seen[hold] {
			return
		}
		if seen == nil {
			seen, claims = map[ledger.ScopedID]bool{}, x.notedEndings()
		}
		seen[hold] = true
		claim, found := claims[op]
		_, wantsLegs := x.endedLegs[hold] // which no note has
		if !found || claim.Position() > h.Last() || wantsLegs && claim.Ending != 0 {
			x.notOpen = append(x.notOpen, hold)
			return
		}
		x.machine.options.Probe("store: a note says how a hold has ended")
		noted, notedThrough = append(noted, hold), min(notedThrough, claim.through)
		if claim.Position() >= h.Oldest() {
			x.endings[hold] = claim.Outcome()
		}
	})
	if err := x.noteEndings(snap, max(notedThrough+1, h.Oldest()), noted); err != nil {
		return err
	}
	return x.noteEndings(snap, h.Oldest(), x.notOpen)
}

// listWantedLegs lists the holds that the group's parties name, besides their own. Whether a party may learn how
// such a hold has ended depends on the hold's legs.
func (x *planExecutor) listWantedLegs() {
	for _, e := range x.entries {
		if counts := e.plan.Counts(); counts.OfParties == 0 || counts.Resolves == 0 {
			continue
		}
		for i := range e.plan.Len() {
			if party := e.plan.Party(i); party != 0 && e.plan.Kind(i).NamesHold() {
				e.plan.Op(i, &x.op)
				if hold := x.op.Hold(); hold.Party != party {
					x.endedLegs[hold] = nil
				}
			}
		}
	}
}

// A notedEnding is a hold's last ending up to a position.
type notedEnding struct {
	ledger.Ending
	through ledger.Position
}

// notedEndings returns what the group's notes say, by the index of the resolve.
func (x *planExecutor) notedEndings() map[int]notedEnding {
	endings := map[int]notedEnding{}
	for _, e := range x.entries {
		for _, note := range e.plan.Notes() {
			for _, claim := range note.Claims {
				endings[e.from+claim.Place] = notedEnding{claim.Ending, note.Through}
			}
		}
	}
	return endings
}
