package pki

import (
	"maps"
	"slices"
)

// A witness is a replica that has stated its revocation list.
type witness struct {
	holder Holder
	Statement
}

// witnesses decide by vote which list to believe, for a party that cannot read the log. They hold at
// most one witness for each slot, in the order in which the slots were first heard.
//
// The holder of a revoked key can state any list, and a replica that is behind states an old one. So the
// newest list counts, but only among the witnesses that the others have not voted out as revoked.
type witnesses []witness

// with adds a witness, or replaces the one of its slot. A certificate that the believed list
// revokes does not take the slot from one that it spares.
func (all witnesses) with(w witness) witnesses {
	i := slices.IndexFunc(all, func(other witness) bool { return other.holder.Slot == w.holder.Slot })
	if i < 0 {
		all = append(all, w)
	} else if list := all.believed().List; !list.revokes(w.holder) || list.revokes(all[i].holder) {
		all[i] = w
	}
	// A list that has been superseded must not vote against the certificates that are issued later.
	believed := all.believed()
	for i, w := range all {
		if w.Index < believed.Index && !maps.Equal(w.List, believed.List) && !believed.List.revokes(w.holder) {
			all[i].Statement = Statement{}
		}
	}
	return all
}

// believed returns the newest statement of a witness that is not voted out.
func (all witnesses) believed() (newest Statement) {
	credible := slices.Clone(all)
	for i := credible.mostAccused(); i >= 0; i = credible.mostAccused() {
		credible = slices.Delete(credible, i, i+1)
	}
	for _, w := range credible {
		if w.Index > newest.Index {
			newest = w.Statement
		}
	}
	return newest
}

// mostAccused returns the witness that the most others call revoked, or -1 if there is none.
// In a tie that is the one that was heard last.
func (all witnesses) mostAccused() int {
	accused, most := -1, 1
	for i, w := range all {
		accusers := 0
		for j, other := range all {
			if i != j && other.List.revokes(w.holder) {
				accusers++
			}
		}
		if accusers >= most {
			accused, most = i, accusers
		}
	}
	return accused
}
