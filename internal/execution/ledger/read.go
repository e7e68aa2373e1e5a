package ledger

// A Located is the first half of the read of an account: all that depends only on what never changes. That
// half has most of a read's cache misses and arithmetic, and needs no lock.
type Located struct {
	table      *table     // of the directory that it is from
	ordinal    Ordinal    // zero if that directory lacks the account
	attributes attributes // only the id, if the ordinal is zero
	summed     int        // the last ordinal that sum covers
	sum        uint64     // of the hashes of the attributes, of the account and its siblings in the [hashTree]
}

// Locate begins the read of an account. Any goroutine may call it, beside execution.
func (d Directory) Locate(id ID) Located {
	l := Located{table: d.table, attributes: attributes{id: id}}
	if d.table != nil {
		l.ordinal = d.find(&id)
	}
	if l.ordinal == 0 {
		return l
	}
	first := int(l.ordinal-1) &^ (treeFanout - 1)
	l.attributes, l.summed = d.unpack(d.checked(l.ordinal)), min(first+treeFanout, d.count)
	l.sum = d.sumAttributes(first, int(l.ordinal-1)) + l.attributes.hash(l.ordinal) + d.sumAttributes(int(l.ordinal), l.summed)
	return l
}

// sumAttributes adds up the hashes of the attributes of the accounts after one ordinal, through another.
func (d *Directory) sumAttributes(after, through int) (sum uint64) {
	for o := Ordinal(after + 1); int(o) <= through; o++ {
		sum += d.attributesHash(o)
	}
	return sum
}

// Get returns an account, or nil if it was never opened.
func (a *Accounts) Get(id ID) *Account {
	if account, found := a.Read(&Located{attributes: attributes{id: id}}); found {
		return &account
	}
	return nil
}

// Read ends the read of an account, which may have been located in an earlier directory. It reports whether the account exists.
func (a *Accounts) Read(l *Located) (Account, bool) {
	if l.table != a.directory.table || !a.directory.has(l.ordinal) {
		*l = a.directory.Locate(l.attributes.id)
	}
	o := l.ordinal
	if o == 0 {
		a.directory.checkAbsence(&l.attributes.id)
		return Account{}, false
	}
	if !a.addsUp(l) {
		a.directory.reportCorruption()
	}
	s := a.standingOf(o)
	return accountOf(&l.attributes, a.Balance(o), s.held, s.controls, a.directory.owner(o)), true
}
