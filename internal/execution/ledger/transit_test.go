package ledger

import "testing"

func TestEveryFlippedBitOfASealedReceiptIsFound(t *testing.T) {
	sealed := Receipt{Position: 1234, Time: 1 << 60, Outcome: Applied}
	sealed.Seal()
	for bit := range 64 {
		for _, flip := range []func(*Receipt){
			func(r *Receipt) { r.Position ^= 1 << bit },
			func(r *Receipt) { r.Time ^= 1 << bit },
			func(r *Receipt) { r.Outcome ^= 1 << (bit % 8) },
			func(r *Receipt) { r.Duplicate = true },
			func(r *Receipt) { r.Check ^= 1 << (bit % 32) },
		} {
			r := sealed
			flip(&r)
			if r.Intact() {
				t.Errorf("%+v passes for %+v", r, sealed)
			}
		}
	}
}
