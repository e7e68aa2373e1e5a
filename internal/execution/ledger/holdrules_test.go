package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// newScene8 is a scene under the rules of cluster version 8.
func newScene8(t *testing.T) *scene {
	s := newScene(t)
	s.context.Holds = AllHoldRules()
	return s
}

// actAs assigns some accounts to a party, which then writes.
func (s *scene) actAs(party Party, accounts ...int) {
	s.context.Writer = WriterRef{}
	for _, n := range accounts {
		s.expect(valid(NewAssign(ID{5}, AssignTerms{Account: numbered(n), Party: party})), Applied)
	}
	s.context.Writer = WriterRef{party: party}
}

// lastRecord returns the record of the operation that was just executed, as history gives it back, and the record's size.
func (s *scene) lastRecord(op *Op) (_ *StoredRecord, bytes int) {
	s.Helper()
	d := &s.decision
	block := new(RecordEncoder).Append(nil, op, &Verdict{Outcome: d.Outcome, Writer: s.context.Writer, Details: d.AppendDetails(nil)})
	records, _, ok := DecodeRecords(nil, block, s.context.Position, 0, 1)
	if !ok || !records[0].Expand(s.Directory()) {
		s.Fatalf("the record of the %v does not come back", op.Kind)
	}
	return &records[0], len(block)
}

func TestAPartysRightsToAHoldDoNotDependOnEarlierCaptures(t *testing.T) {
	for _, adjustedUnder := range []HoldRules{{}, AllHoldRules()} {
		s := newScene(t)
		s.context.Holds = adjustedUnder
		s.expect(hold(cardHold, 50, leg(1, 2, 60), leg(1, 3, 10)), Applied)
		s.expect(changing(Change{1, 0, 10}), Applied)
		s.context.Holds = AllHoldRules()
		s.actAs(1, 2)
		s.expect(adjusting(AdjustTerms{HoldParty: new(Party), Changes: []Change{{0, 0, 5}}}), NotOwner)
		for _, action := range []Action{Post, Void} {
			s.expect(valid(NewResolve(ID{9}, ResolveTerms{Hold: cardHold, HoldParty: new(Party), Action: action})), NotOwner)
		}
		s.actAs(1, 3)
		s.expect(valid(NewResolve(ID{9}, ResolveTerms{Hold: cardHold, HoldParty: new(Party), Action: Post})), Applied, 30, 0)
	}
}

func TestOnlyADeadlineThatExtendsAHoldNeedsThePayersRight(t *testing.T) {
	s := newScene8(t)
	s.expect(hold(cardHold, 50, leg(1, 2, 60)), Applied)
	until := func(expires int64, changes ...Change) *Op {
		return adjusting(AdjustTerms{HoldParty: new(Party), Expires: expires, Changes: changes})
	}
	s.actAs(1, 2)
	s.expect(until(50, Change{0, 0, 5}), Applied, 95, 55)
	s.expect(until(40, Change{0, -5, 0}), Applied, 95, 50)
	s.expect(until(51, Change{0, 0, 5}), NotOwner)
	s.actAs(2, 1)
	s.expect(until(40), Applied)
	s.expect(until(40, Change{0, 0, 5}), NotOwner)
}

func TestASpentLegOfAnOpenHoldKeepsItsAccountFromClosing(t *testing.T) {
	s := newScene8(t)
	closing := valid(NewAmend(ID{6}, AmendTerms{Account: numbered(3), Close: true}))
	s.expect(hold(cardHold, 50, leg(1, 2, 60), leg(1, 3, 10)), Applied)
	s.expect(changing(Change{1, -10, 0}), Applied, 100, 60)
	s.expect(closing, AccountNotEmpty)
	s.expect(changing(Change{1, 1, 0}), Applied, 100, 61)
	s.expect(changing(Change{1, -1, 0}), Applied, 100, 60)
	s.expect(resolve(cardHold, Post), Applied, 40, 0)
	s.expect(closing, Applied)
}

func TestOnlyPartiesAreLimitedByTheBytesOfHolds(t *testing.T) {
	const room = DefaultMaxHolds * meanHoldBytes
	s := newScene8(t)
	s.context.MaxHolds = DefaultMaxHolds
	s.holdBytes = 2 * room
	s.expect(hold(ID{1}, 50, leg(1, 2, 1)), Applied)
	s.actAs(1, 1)
	s.expect(hold(cardHold, 50, leg(1, 2, 1)), Applied)
	s.partiesMaxBytes = room - s.partyHolds[1].maxBytes
	s.expect(hold(ID{2}, 50, leg(1, 2, 1)), TooManyHolds)
	s.actAs(2, 1)
	s.expect(hold(ID{2}, 50, leg(1, 2, 1)), Applied)
	s.actAs(0)
	s.expect(hold(ID{3}, 50, leg(1, 2, 1)), Applied)
}

func TestAdjustmentsCannotGrowAPartysHoldPastWhatItCounts(t *testing.T) {
	s := newScene8(t)
	s.actAs(1, 4)
	s.context.Position = 1 << 62
	s.context.Time = 1 << 61
	terms, increase := TransactionTerms{Expires: 1 << 62, Reference: strings.Repeat("r", MaxReferenceBytes)}, AdjustTerms{Expires: math.MaxInt64}
	for i := range MaxLegs {
		terms.Legs, increase.Changes = append(terms.Legs, leg(4, 2, 1)), append(increase.Changes, Change{i, 1 << 54, 0})
	}
	s.expect(valid(NewTransaction(cardHold, terms)), Applied)
	counted := s.partyHolds[1].maxBytes
	s.actAs(0)
	increase.HoldParty = new(Party(1))
	s.expect(adjusting(increase), Applied)
	if own := s.partyHolds[1]; own.maxBytes != counted || own.bytes > counted {
		t.Errorf("a hold that counted %d bytes takes %d, and counts %d", counted, own.bytes, own.maxBytes)
	}
}

func TestTheRecordOfAWideHoldsAdjustmentListsOnlyTheChangedLegs(t *testing.T) {
	for count, wantListed := range map[int]int{MaxLegsRepeated: MaxLegsRepeated, MaxLegsRepeated + 1: 2, MaxLegs: 2} {
		s := newScene8(t)
		s.expect(hold(cardHold, 50, append(slices.Repeat([]Leg{leg(4, 2, 10)}, count-1), leg(4, 3, 20))...), Applied)
		op := changing(Change{count - 1, 0, 20}, Change{1, 5, 1})
		s.expect(op, Applied)
		r, _ := s.lastRecord(op)
		if m := r.Remainder; len(m.Legs) != wantListed || len(r.HoldLegs) != wantListed || m.Partial != (wantListed < count) {
			t.Errorf("with %d legs, the record has %d before and %+v after", count, len(r.HoldLegs), m)
		}
		if moved := r.Moved(); !slices.Equal(moved, []Leg{leg(4, 3, 20), leg(4, 2, 1)}) {
			t.Errorf("with %d legs, the record has moved %v", count, moved)
		}
		if m := s.OpenHold(ScopedID{ID: cardHold}).Remainder; len(m.Legs) != count || m.Partial || m.Legs[1].Amount != 14 {
			t.Errorf("with %d legs, the open hold has %+v", count, m)
		}
		op = adjusting(AdjustTerms{Finish: true})
		s.expect(op, Applied)
		r, _ = s.lastRecord(op)
		if len(r.Remainder.Legs) != count || r.Remainder.Partial || len(r.HoldLegs) != count-1 {
			t.Errorf("with %d legs, the last record has %d before and %+v after", count, len(r.HoldLegs), r.Remainder)
		}
	}
}

// The rules change in the middle of each history. A verifier, a scan of the rows and the records' effects must all agree with execution.
func TestAdjustedHoldsAreTheSameAfterAReplayAndInStatements(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s, replay := newScene(t), newScene(t)
		balances, held := map[Ordinal]int64{1: 100, 4: -100}, map[Ordinal]int64{}
		var legs []Leg
		for step := range 200 {
			if step == 100 {
				s.context.Holds = AllHoldRules()
			}
			var op *Op
			switch {
			case s.OpenHolds() == 0:
				legs = legs[:0]
				for range 1 + rng.IntN(2*MaxLegsRepeated) {
					legs = append(legs, leg(1+3*rng.IntN(2), 2+rng.IntN(2), 1+rng.Int64N(2)))
				}
				op = hold(cardHold, 50, legs...)
			case rng.IntN(30) == 0:
				op = resolve(cardHold, Post+Action(rng.IntN(2)))
			default:
				terms := AdjustTerms{Finish: rng.IntN(30) == 0}
				for _, i := range rng.Perm(len(legs))[:1+rng.IntN(min(len(legs), 3))] {
					terms.Changes = append(terms.Changes, Change{i, rng.Int64N(3) - 1, rng.Int64N(2)})
				}
				op = adjusting(terms)
			}
			s.context.Position++
			s.Execute(op, new(Resolved), &s.context)
			r, _ := s.lastRecord(op)
			if err := replay.Reexecute(r); err != nil || replay.Hash() != s.Hash() {
				t.Fatalf("seed %d: the replay of step %d differs: %v", seed, step, err)
			}
			for _, e := range new(EffectFinder).Effects(r, &s.directory) {
				balances[e.Account] += e.Balance
				held[e.Account] += e.Held
			}
			snapshot := s.Snapshot()
			for o := Ordinal(1); o <= 4; o++ {
				if a := s.Get(numbered(int(o))); a.Balance != balances[o] || a.Held != held[o] {
					t.Fatalf("seed %d, step %d: the effects give %d with %d held, for %+v", seed, step, balances[o], held[o], a)
				}
				snapshot.ScanHolds(o, s.HoldsNaming(o), math.MaxInt64, 1) // reports corruption if the count is not that of the rows
			}
			snapshot.Release()
			if s.directory.Corruption() != nil {
				t.Fatalf("seed %d, step %d: the accounts' counts of holds are wrong", seed, step)
			}
		}
	}
}

// BenchmarkAdjust changes one leg of a hold whose legs all name other accounts.
func BenchmarkAdjust(b *testing.B) {
	for name, change := range map[string]Change{"capture": {Capture: 1}, "increase": {Reserve: 1}} {
		for _, count := range []int{1, MaxLegsRepeated, MaxLegs} {
			for version, rules := range map[int]HoldRules{7: {}, 8: AllHoldRules()} {
				b.Run(fmt.Sprintf("%s/legs=%d/version=%d", name, count, version), func(b *testing.B) {
					a, c, op := populated(2*MaxLegs), Unbounded(), changing(change)
					c.Holds = rules
					var legs []Leg
					for i := range count {
						legs = append(legs, leg(1+2*i, 2+2*i, 1<<40))
					}
					a.Execute(hold(cardHold, 50, legs...), new(Resolved), c)
					for b.Loop() {
						c.Position++
						if outcome := a.Execute(op, new(Resolved), c); outcome != Applied {
							b.Fatal(outcome)
						}
					}
					b.ReportMetric(float64(len(a.decision.details)), "details-bytes")
				})
			}
		}
	}
}
