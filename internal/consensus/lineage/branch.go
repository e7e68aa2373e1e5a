package lineage

import "cmp"

// A Branch is what one replica's log has been through, and what the replica relies on.
type Branch struct {
	List     List // includes an opening that has not committed
	Standing Standing
	// LastWrite is the last committed entry that a client asked for.
	LastWrite Standing
}

// Current reports whether the log has reached the generation of the standing. Until then
// the list says nothing about the commits that the replica reports.
func (b Branch) Current() bool { return b.List.Admits(b.Standing) }

// Excludes reports whether each of two replicas relies on a commit that the other's log cannot take.
// If both are [Branch.Current], that proves a fork: on one line of commits, the later admits the earlier.
func (b Branch) Excludes(other Branch) bool {
	return !b.List.Admits(other.Standing) && !other.List.Admits(b.Standing)
}

// YieldsTo decides which side of a fork stops serving. Of two sides at least one yields, and both do if nothing
// tells them apart.
//
// A copy begins with a cold start at the moment of its snapshots, while the real cluster runs on. So the side
// that left their last common generation first is the one that yields. If both left it at the same entry, a side
// that has taken no writes since is missed by nobody.
func (b Branch) YieldsTo(other Branch) bool {
	common := b.List.lastCommon(other.List)
	if common == 0 {
		// Cold starts before the upgrade to generations left no trace. Only a side that has not been upgraded is known to be behind.
		return other.Standing.Generation != 0
	}
	own, left := b.List.end(common)
	theirs, otherLeft := other.List.end(common)
	if !left || !otherLeft {
		return left
	}
	if order := cmp.Or(cmp.Compare(own.AfterView, theirs.AfterView), cmp.Compare(own.AfterIndex, theirs.AfterIndex)); order != 0 {
		return order < 0
	}
	return other.List.Admits(b.LastWrite) || !b.List.Admits(other.LastWrite)
}

// lastCommon returns the last generation that two logs have both had.
func (l List) lastCommon(other List) Generation {
	for ; l != ""; l = l[:len(l)-openingBytes] {
		if _, found := other.Through(l.Last()); found {
			break
		}
	}
	return l.Last()
}
