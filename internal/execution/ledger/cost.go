package ledger

// An operation costs time and disk in proportion to its bytes in the log, with two exceptions. A [Resolve] or an [Adjust] of
// some 40 bytes reads its whole hold, and may store all its legs. A [Cut] stores every open hold. So an operation's cost is its size, plus a [Surcharge].
// Expiries need none, since an entry's own size bounds how many it runs. journal/what-an-operation-costs.md has the measurements.

// A Surcharge bounds what some operations cost beyond their size in the log.
type Surcharge struct {
	// WorkBytes is the time of execution, as the bytes of transfers that take as long. Flow control adds it to the operations' size.
	WorkBytes int
	// DiskBytes is what history, the rows of open holds and cuts may grow by.
	DiskBytes int
}

// Plus returns the sum of two surcharges.
func (s Surcharge) Plus(other Surcharge) Surcharge {
	return Surcharge{s.WorkBytes + other.WorkBytes, s.DiskBytes + other.DiskBytes}
}

const (
	// legWorkBytes is the work for one leg of a hold. That takes 30 to 130 ns, about as long as a leg of a new hold, which has up to 19 bytes.
	legWorkBytes = 16
	// legDiskBytes bounds a leg in the record of an [Adjust], and its remainder in the hold's row.
	legDiskBytes = maxAdjustedLegBytes + 9
	// holdDiskBytes bounds the rest of those, and the record of the hold's end.
	holdDiskBytes = maxAdjustDetailsBytes - MaxLegs*maxAdjustedLegBytes + maxRemaindersHeadBytes + 2*opHeaderBytes
	// minHoldOpBytes is the size of the shortest operation that names a hold.
	minHoldOpBytes = opHeaderBytes + idBytes + 2
)

func workFor(legs int) int { return legWorkBytes * max(legs-1, 0) }
func diskFor(legs int) int { return holdDiskBytes + legDiskBytes*legs }

// MaxDiskPerByte bounds [Surcharge.DiskBytes] for each byte of a log, given the most legs that any of its holds has.
func MaxDiskPerByte(widest int) int {
	if widest == 0 {
		return 0
	}
	return diskFor(widest)/minHoldOpBytes + 1
}

// WorkBytes returns the [Surcharge.WorkBytes] that a decision has taken.
func (d *Decision) WorkBytes() int {
	if d.holdsAdded >= 0 {
		return 0
	}
	return workFor(d.hold.legCount())
}

// WidestHold returns the most legs of any hold that these accounts have had in memory.
func (a *Accounts) WidestHold() int { return a.widestHold }

// A Tariff computes surcharges ahead of execution, on any goroutine.
type Tariff struct {
	Rules HoldRules
	Holds *HoldHint
	// Widest is the most legs that any hold is known to have had. A hold that is not open counts as that wide, since it may be on its way.
	Widest int
	// CutBytes bounds the copy of the open holds that a [Cut] stores.
	CutBytes int
}

// Surcharge returns a request's surcharge, and takes in the holds that the request makes.
func (t *Tariff) Surcharge(r *Request) (s Surcharge) {
	var ending map[ScopedID]bool // the wide holds whose last records have been charged
	cutBytes := 0
	for place := range r.Len() {
		switch op := r.Op(place); {
		case Kind(op[0]) == Cut:
			cutBytes = t.CutBytes // an entry's cuts have no pause between them, so only small ones can be several
		case Kind(op[0]).HasLegs():
			t.noteLegs(op)
		case Kind(op[0]).NamesHold() && len(op) > opHeaderBytes+idBytes:
			hold := holdOf(op[opHeaderBytes:], r.Party).scoped()
			legs := t.legsOf(hold)
			s.WorkBytes += workFor(legs)
			if legs > MaxLegsRepeated && t.Rules.ListsChangedLegs {
				if ending[hold] {
					legs = min(legs, max(MaxLegsRepeated, listedLegsOf(op)))
				} else if ending == nil {
					ending = map[ScopedID]bool{}
				}
				ending[hold] = true
			}
			s.DiskBytes += diskFor(legs)
		}
	}
	s.DiskBytes += cutBytes
	return s
}

// noteLegs takes a transaction in long form. The deadline follows the legs, and is zero unless they are held.
func (t *Tariff) noteLegs(encoded []byte) {
	count, rest := pairsOf(encoded)
	if count <= t.Widest {
		return
	}
	for range count {
		_, _, rest = cutPair(rest)
	}
	if len(rest) > 0 && rest[0] != 0 {
		t.Widest = count
	}
}

// legsOf saves the search's cache misses while no hold is wide.
func (t *Tariff) legsOf(hold ScopedID) int {
	if t.Widest > MaxLegsRepeated {
		if legs, open := t.Holds.legs(hold); open {
			return legs
		}
	}
	return t.Widest
}

// listedLegsOf bounds the legs in the record of an operation in long form, if that leaves a wide hold open. An extension lists all.
func listedLegsOf(encoded []byte) int {
	if Kind(encoded[0]) != Adjust {
		return 0
	}
	_, rest := cutHoldParty(encoded[opHeaderBytes:])
	expires, rest, _ := uvarint(rest)
	if expires != 0 {
		return MaxLegs
	}
	count, _, _ := uvarint(rest)
	return int(min(count, MaxLegs))
}
