package ledger

import "testing"

func TestAReadSeesWhatHasHappenedSinceItsAccountWasLocated(t *testing.T) {
	a := populated(3)
	before := a.Get(numbered(2)).Balance
	old, unopened, foreign := a.Directory().Locate(numbered(2)), a.Directory().Locate(numbered(4)), populated(9).Directory().Locate(numbered(2))
	for _, op := range []*Op{{Kind: OpenAccount, ID: numbered(4), Currency: a.Get(numbered(2)).Currency}, transfer(2, 4, 7)} {
		a.Execute(op, new(Resolved), Unbounded())
	}
	for located, want := range map[*Located]int64{&old: before - 7, &unopened: 7, &foreign: before - 7} {
		if account, _ := a.Read(located); account.Balance != want || a.Directory().Corruption() != nil {
			t.Errorf("got %+v and %v, want the balance %d", account, a.Directory().Corruption(), want)
		}
	}
}
