package ledger

import (
	"math"
	"strings"
	"testing"
)

// A costScene has enough accounts for a hold whose legs all name others.
type costScene struct {
	*scene
	tariff Tariff
}

func newCostScene(t *testing.T, rules HoldRules) *costScene {
	s := &costScene{scene: &scene{t, populated(2*MaxLegs + MaxConditions), *Unbounded()}, tariff: Tariff{Rules: rules}}
	s.context.Holds, s.context.RepeatsReferences, s.context.Position = rules, true, 1<<62
	return s
}

func (s *costScene) surcharge(ops ...*Op) Surcharge {
	var long []byte
	for _, op := range ops {
		long = op.Append(long)
	}
	s.tariff.Holds, s.tariff.Widest = s.HoldHint(), max(s.tariff.Widest, s.WidestHold())
	return s.tariff.Surcharge(new(RequestOf(long, 0)))
}

// expectWithinCost executes a request. It fails if the request stores more, or takes up more legs and accounts, than it was charged for.
func (s *costScene) expectWithinCost(ops ...*Op) {
	s.Helper()
	const (
		storedPerByte  = 3 // in history and in the table of holds; see headroom.EntryCost
		bytesPerLegMin = 3 // in the log's short form
	)
	charged := s.surcharge(ops...)
	var logged, stored, legs, work int
	for _, long := range ops {
		var op Op
		short, before := s.Directory().Shorten(long.Append(nil), WriterRef{}), s.holdBytes
		named, _, _ := DecodeLogged(short, &op)
		resolved := s.directory.Resolve(&op, named)
		s.decision.legs = nil
		s.context.Position++
		if outcome := s.Execute(&op, &resolved, &s.context); outcome != Applied {
			s.Fatalf("the %v is %v", op.Kind, outcome)
		}
		record := new(RecordEncoder).Append(nil, &op, &Verdict{Outcome: Applied, Parties: resolved.Parties, Details: s.decision.AppendDetails(nil)})
		logged, stored = logged+len(short), stored+len(record)+int(max(s.holdBytes-before, 0))
		if s.decision.Ending != 0 {
			stored += envelopeHeaderBytes + 1 + opHeaderBytes
		}
		legs, work = legs+len(s.decision.legs), work+s.decision.WorkBytes()
	}
	if stored > storedPerByte*logged+charged.DiskBytes {
		s.Errorf("a request for a %v has %d bytes and %+v, and stores %d", ops[0].Kind, logged, charged, stored)
	}
	if legs > logged/bytesPerLegMin+charged.WorkBytes/legWorkBytes || work > charged.WorkBytes {
		s.Errorf("a request for a %v has %d bytes and %+v, and takes up %d legs, as work of %d", ops[0].Kind, logged, charged, legs, work)
	}
}

func widestTerms(amount, expires int64) TransactionTerms {
	terms := TransactionTerms{Expires: expires, Reference: strings.Repeat("r", MaxReferenceBytes)}
	for i := range MaxLegs {
		terms.Legs = append(terms.Legs, leg(1+2*i, 2+2*i, amount))
	}
	return terms
}

func TestTheWorstOperationOfEachKindIsWithinItsCost(t *testing.T) {
	const large = 1 << 57 // takes nine bytes
	wideHold := valid(NewTransaction(cardHold, widestTerms(large, 50)))
	capture, increaseAll, conditions := changing(Change{Capture: 1}), AdjustTerms{}, []Condition(nil)
	for i := range MaxLegs {
		increaseAll.Changes = append(increaseAll.Changes, Change{i, large, 0})
	}
	for i := range MaxConditions {
		conditions = append(conditions, Condition{numbered(2*MaxLegs + 1 + i), VersionValue, Bound{Set: true}, Bound{}})
	}
	sweep := Sweep{Debit: numbered(1), Credit: numbered(2), Keep: -large}
	worst := map[Kind][][]*Op{
		OpenAccount: {{opening(1000, euro, 0)}},
		Transfer:    {{transfer(1, 2, 1)}},
		Transaction: {{valid(NewTransaction(ID{1}, widestTerms(1, 0)))}, {valid(NewTransaction(ID{1}, widestTerms(1, 50)))}},
		Guarded:     {{guarded(Guard{Sweep: sweep})}, {guarded(Guard{conditions, sweep})}},
		Amend:       {{valid(NewAmend(ID{6}, AmendTerms{Account: numbered(1), DebitsBlocked: new(true)}))}},
		Assign:      {{valid(NewAssign(ID{6}, AssignTerms{Account: numbered(1), Party: 1}))}},
		Resolve:     {{resolve(cardHold, Post)}, {capture, resolve(cardHold, Void)}},
		Adjust: {
			{capture},
			{capture, capture, capture, adjusting(AdjustTerms{Finish: true})},
			{adjusting(AdjustTerms{Expires: math.MaxInt64 - 2}), adjusting(AdjustTerms{Expires: math.MaxInt64 - 1}), adjusting(AdjustTerms{Expires: math.MaxInt64})},
			{capture, adjusting(increaseAll), adjusting(increaseAll)},
		},
		Cut: nil, // the pause between cuts bounds those
	}
	for kind := OpenAccount; kind < 64; kind++ {
		if _, listed := worst[kind]; !listed && !kind.EndsHold() && !strings.HasPrefix(kind.String(), "kind-") {
			t.Errorf("the kind %v has no worst case", kind)
		}
	}
	for _, rules := range []HoldRules{{}, AllHoldRules()} {
		for _, requests := range worst {
			for _, ops := range requests {
				s := newCostScene(t, rules)
				s.expectWithinCost(wideHold)
				s.expectWithinCost(ops...)
				newCostScene(t, rules).expectWithinCost(append([]*Op{wideHold}, ops...)...)
			}
		}
	}
}

func TestAnOperationOnAHoldIsChargedForThatHoldsLegs(t *testing.T) {
	s := newCostScene(t, AllHoldRules())
	if got := s.surcharge(transfer(1, 2, 1), valid(NewTransaction(ID{1}, widestTerms(1, 0)))); got != (Surcharge{}) || s.tariff.Widest != 0 {
		t.Errorf("payments have the surcharge %+v, and make %d legs the widest hold", got, s.tariff.Widest)
	}
	s.expect(valid(NewTransaction(cardHold, widestTerms(9, 50))), Applied)
	s.expect(hold(ID{3}, 50, leg(1, 2, 9), leg(1, 3, 9)), Applied)
	for range 2 { // the rows have another form after the first round
		for id, legs := range map[ID]int{cardHold: MaxLegs, {3}: 2} {
			if got := s.surcharge(resolve(id, Post)); got != (Surcharge{workFor(legs), diskFor(legs)}) {
				t.Errorf("a hold of %d legs has the surcharge %+v", legs, got)
			}
			s.expect(valid(NewAdjust(ID{8}, AdjustTerms{Hold: id, Changes: []Change{{Capture: 1}}})), Applied)
		}
	}
	if got := s.surcharge(resolve(ID{4}, Post)); got.WorkBytes != workFor(MaxLegs) {
		t.Errorf("a hold that may be on its way has the surcharge %+v", got)
	}
	capture := changing(Change{Capture: 1})
	if second := s.surcharge(capture, capture).DiskBytes - s.surcharge(capture).DiskBytes; second != diskFor(MaxLegsRepeated) {
		t.Errorf("a hold ends once, but its second capture is charged %d bytes of disk", second)
	}
}
