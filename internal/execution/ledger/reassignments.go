package ledger

import "sync"

// An Ownership is a version number for the set of accounts that one party owns. A reader of the log carries it from page to page, as
// in optimistic concurrency control, and so learns when its earlier pages were filtered by other accounts. It is the same at every replica.
//
// The high half counts the party's reassignments. The low half is a hash of the party and those reassignments, so that a value which is
// corrupt, another party's, or from a history that a restore has undone, is not taken for a valid one. Zero is never valid.
type Ownership uint64

func (o Ownership) count() int { return int(o >> 32) }

func firstOwnership(party Party) Ownership { return Ownership(uint32(mix(uint64(party))) | 1) }

func (o Ownership) after(account Ordinal) Ownership {
	return Ownership(o.count()+1)<<32 | Ownership(uint32(mix(mix(uint64(o))+uint64(account))))
}

// A Reassignment is an assignment that has given an account to a party, or taken it from that party.
type Reassignment struct {
	Account   Ordinal
	Ownership Ownership // of the party, afterwards
}

// reassignments has each party's list, in the log's order. It is derived from the list of all assignments, and is only appended to.
// The lock is held while an owner changes. So if a party's list is as long after some reads of owners as before, those reads saw one version.
type reassignments struct {
	mu      sync.Mutex
	byParty map[Party][]Reassignment
}

// add needs the lock.
func (r *reassignments) add(party Party, account Ordinal) {
	if party == 0 {
		return
	}
	if r.byParty == nil {
		r.byParty = map[Party][]Reassignment{}
	}
	list := r.byParty[party]
	r.byParty[party] = append(list, Reassignment{account, ownershipAfter(party, list).after(account)})
}

func ownershipAfter(party Party, list []Reassignment) Ownership {
	if len(list) == 0 {
		return firstOwnership(party)
	}
	return list[len(list)-1].Ownership
}

// Reassignments returns a party's present version, whatever the directory's age, and what has changed since an earlier version.
// Zero stands for the present. It reports false if the party has never had that version. The caller must not change the list.
func (d *Directory) Reassignments(party Party, since Ownership) (present Ownership, changes []Reassignment, known bool) {
	r := &d.table.owners.reassignments
	r.mu.Lock()
	list := r.byParty[party]
	r.mu.Unlock()
	present = ownershipAfter(party, list)
	if since == 0 {
		return present, nil, true
	}
	if since.count() > len(list) || ownershipAfter(party, list[:since.count()]) != since {
		return present, nil, false
	}
	return present, list[since.count():], true
}
