package ledger

import "testing"

func TestAPartyFindsTheEndOfAnExpiredHoldInWhichItsLegWasSpent(t *testing.T) {
	s := newScene8(t)
	s.actAs(1, 3)
	end := &Record{Op: *resolve(cardHold, Post), HoldLegs: []Leg{leg(1, 2, 60)}, spent: &[]Leg{leg(1, 3, 0)}}
	end.Outcome, end.Op.Memo = Applied, []byte("secret")
	if _, shown := s.directory.SightOf(1).RedactHold(nil, end); shown == nil || len(shown.HoldLegs) > 0 || shown.Op.Memo != nil {
		t.Errorf("the owner of the spent leg sees %+v, want the ending with no legs and no memo", shown)
	}
	if _, shown := s.directory.SightOf(2).RedactHold(nil, end); shown != nil {
		t.Errorf("a stranger sees %+v", shown)
	}
}
