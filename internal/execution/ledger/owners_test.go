package ledger

import "testing"

// A row has a copy of its owner only while it has no standing.
func TestAnAccountKeepsItsOwnerAsStandingsComeAndGo(t *testing.T) {
	s := newScene(t)
	assign := func(party Party) {
		s.context.Writer = WriterRef{}
		s.expect(valid(NewAssign(ID{7}, AssignTerms{Account: numbered(1), Party: party})), Applied)
	}
	onlyDebitedBy := func(owner Party) {
		t.Helper()
		for _, party := range []Party{1, 2, maxParty} {
			want := map[bool]Outcome{true: Applied, false: NotOwner}[party == owner]
			s.context.Writer = WriterRef{party: party}
			s.expect(transfer(1, 3, 1), want)
			s.expect(valid(NewTransaction(ID{8}, TransactionTerms{Legs: []Leg{leg(1, 3, 1)}})), want)
		}
		s.context.Writer = WriterRef{}
	}
	onlyDebitedBy(0)
	assign(maxParty)
	onlyDebitedBy(maxParty)
	s.expect(hold(cardHold, 50, leg(1, 2, 10)), Applied)
	onlyDebitedBy(maxParty)
	assign(2)
	onlyDebitedBy(2)
	s.expect(resolve(cardHold, Void), Applied)
	onlyDebitedBy(2)

	s.row(1).terms ^= 1 << rowExtraShift
	if got := s.ownerOf(1); got != 2 {
		t.Errorf("a flipped bit in the row gives the account to party %d", got)
	}
	s.row(1).terms ^= 1 << rowExtraShift
	assign(0)
	onlyDebitedBy(0)
}
