package books

import (
	"math"
	"slices"
	"testing"
	"time"
)

func id(name string) (id ID) {
	copy(id[:], name)
	return id
}

func leg(debit, credit string, amount int64) Leg { return Leg{id(debit), id(credit), amount} }

func opening(name string, overdraft int64) Op {
	return Op{Kind: Opening, ID: id(name), Overdraft: &overdraft}
}

func paying(legs ...Leg) Op { return Op{Kind: Transaction, Legs: legs} }

func holding(name string, expires int64, legs ...Leg) Op {
	return Op{Kind: Transaction, ID: id(name), Expires: expires, Legs: legs}
}

func posting(hold string) Op { return Op{Kind: Resolve, Hold: id(hold), Post: true} }

const hour = int64(time.Hour)

// day returns a log in which each record has only one right result.
func day() (log []Record) {
	now := hour
	add := func(op Op, outcome Outcome, declined string, holdLegs ...Leg) {
		log = append(log, Record{Op: op, Position: uint64(len(log) + 1), Time: now, Result: Result{outcome, id(declined)}, Details: Details{HoldLegs: holdLegs}})
	}
	add(opening("bank", Unlimited), Applied, "")
	add(opening("ann", 0), Applied, "")
	add(opening("bob", 0), Applied, "")
	add(opening("cy", 0), TooManyAccounts, "")
	add(paying(leg("ann", "bob", math.MaxInt64), leg("ann", "bob", 5), leg("bob", "ann", 5), leg("bob", "ann", math.MaxInt64)), Applied, "")
	add(paying(leg("bank", "ann", 100), leg("bob", "ann", 1)), InsufficientFunds, "bob")
	add(paying(leg("bank", "ann", 100), leg("ann", "cy", 1)), UnknownCreditAccount, "cy")
	add(paying(leg("bank", "ann", 100)), Applied, "")
	add(holding("late", now, leg("ann", "bob", 1)), HoldExpired, "")
	add(holding("posted", 9*hour, leg("ann", "bob", 60)), Applied, "")
	add(holding("second", 3*hour, leg("ann", "bob", 10)), Applied, "")
	add(holding("first", 2*hour, leg("ann", "bob", 10)), Applied, "")
	add(holding("fourth", 2*hour, leg("ann", "bob", 1)), TooManyHolds, "")
	add(Op{Kind: Transfer, Legs: []Leg{leg("ann", "bob", 21)}}, InsufficientFunds, "")
	add(paying(leg("bob", "bank", 1), leg("bank", "bob", math.MaxInt64-70)), Overflow, "bob")
	add(Op{Kind: Amend, Account: id("bob"), Close: true}, AccountNotEmpty, "")
	add(Op{Kind: Amend, Account: id("ann"), DebitsBlocked: new(true)}, Applied, "")
	add(Op{Kind: Amend, Account: id("ann"), IfVersion: new(uint64(0))}, VersionConflict, "")
	add(paying(leg("ann", "bob", 1)), DebitsBlocked, "ann")
	add(posting("posted"), Applied, "", leg("ann", "bob", 60))
	add(Op{Kind: HoldEnd, ID: id("posted")}, Applied, "")
	add(posting("posted"), HoldPosted, "")
	add(posting("late"), UnknownHold, "")
	now = 3 * hour
	add(Op{Kind: Expiry, ID: id("first")}, Applied, "", leg("ann", "bob", 10))
	add(posting("second"), HoldExpired, "")
	add(Op{Kind: Expiry, ID: id("second")}, Applied, "", leg("ann", "bob", 10))
	add(paying(leg("bob", "bank", 60)), Applied, "")
	add(Op{Kind: Amend, Account: id("bob"), Close: true}, Applied, "")
	add(paying(leg("bank", "bob", 1)), AccountClosed, "bob")
	add(Op{Kind: Cut}, Applied, "")
	return log
}

// replay returns the position of the first record that breaks a rule, or zero.
func replay(log []Record) (*Books, uint64) { return replayAt(0, log) }

func replayAt(version int, log []Record) (*Books, uint64) {
	b := New()
	for i := range log {
		log[i].Position = uint64(i + 1)
		if b.Enter(&log[i], Terms{MaxAccounts: 3, MaxHolds: 3, Version: version}) != nil {
			return b, log[i].Position
		}
	}
	return b, 0
}

func TestASoundDayBalances(t *testing.T) {
	b, wrong := replay(day())
	if ann, _ := b.Account(id("ann")); wrong != 0 || ann != (Account{ID: id("ann"), Balance: 40, Version: 1, DebitsBlocked: true}) {
		t.Fatalf("record %d is wrong, or the account is: %+v", wrong, ann)
	}
	contents := b.Contents()
	if !contents.Balanced() {
		t.Errorf("%+v is not balanced", contents)
	}
	contents.Accounts[0].Balance++
	if contents.Balanced() {
		t.Error("made-up money is balanced")
	}
}

func TestEveryOtherResultIsFound(t *testing.T) {
	for i, right := range day() {
		for outcome := Applied; outcome <= TooManyCuts; outcome++ {
			for _, account := range []string{"", "ann", "bob"} {
				log := day()
				log[i].Result = Result{outcome, id(account)}
				if _, wrong := replay(log); log[i].Result != right.Result && wrong != right.Position {
					t.Errorf("record %d passes with %v", right.Position, log[i].Result)
				}
			}
		}
	}
}

func TestNoHoldExpiresOutOfTurnAtVersion5(t *testing.T) {
	log := day()
	expiry := slices.IndexFunc(log, func(r Record) bool { return r.Kind == Expiry })
	log[expiry].ID, log[expiry+2].ID = id("second"), id("first")
	for version, want := range map[int]uint64{0: 0, 5: uint64(expiry + 1), 6: 0} {
		if _, wrong := replayAt(version, log); wrong != want {
			t.Errorf("at version %d, record %d is said to be wrong", version, wrong)
		}
	}
}

func TestTheVersionDecidesWhetherAWideNetChangeIsDeclined(t *testing.T) {
	out, back := leg("bank", "ann", math.MaxInt64), leg("ann", "bank", math.MaxInt64)
	for rightAt, result := range map[int]Result{5: {Outcome: Applied}, 6: {Overflow, id("ann")}} {
		var log []Record
		for _, op := range []Op{opening("bank", Unlimited), opening("ann", Unlimited), paying(out)} {
			log = append(log, Record{Op: op, Result: Result{Outcome: Applied}})
		}
		log = append(log, Record{Op: paying(back, back), Result: result})
		for _, version := range []int{0, 5, 6} {
			if _, wrong := replayAt(version, log); (wrong == 0) != (version == 0 || version == rightAt) {
				t.Errorf("with %v at version %d, record %d is said to be wrong", result, version, wrong)
			}
		}
	}
}

func TestWrongEndsOfHoldsAreFound(t *testing.T) {
	first := func(kind Kind) int { return slices.IndexFunc(day(), func(r Record) bool { return r.Kind == kind }) }
	expiry, marker := first(Expiry), first(HoldEnd)
	event := func(at int64) Record { return Record{Op: paying(), Time: at, Result: Result{Outcome: Applied}} }
	for name, plant := range map[string]struct {
		at     int
		change func(log []Record)
	}{
		// Only the next entry shows that no resolve has named the hold.
		"out of order": {expiry + 1, func(log []Record) { log[expiry].ID, log[expiry+1] = id("second"), event(log[expiry].Time+1) }},
		"early":        {expiry, func(log []Record) { log[expiry].Time = 2*hour - 1 }},
		"twice":        {expiry + 1, func(log []Record) { log[expiry+1] = log[expiry] }},
		"never":        {expiry + 1, func(log []Record) { log[expiry], log[expiry+1] = event(3*hour), event(4*hour) }},
		"other legs":   {expiry, func(log []Record) { log[expiry].HoldLegs[0].Amount++ }},
		"no marker":    {marker, func(log []Record) { log[marker] = event(hour) }},
		"two markers":  {marker + 1, func(log []Record) { log[marker+1] = log[marker] }},
	} {
		log := day()
		plant.change(log)
		if _, wrong := replay(log); wrong != uint64(plant.at+1) {
			t.Errorf("%s: record %d is said to be wrong, and it is record %d", name, wrong, plant.at+1)
		}
	}
}
