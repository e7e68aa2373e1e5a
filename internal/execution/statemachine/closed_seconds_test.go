package statemachine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

const firstIDSecond = firstIDMillis / 1000

func TestClosedSecondsAgainstASet(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		const first, span = firstIDSecond, 3 * pageSeconds
		var got closedSeconds
		var all []secondRange
		want := map[int64]bool{}
		for range 5 {
			more := make([]secondRange, rng.IntN(4<<(seed%12)))
			for i := range more {
				more[i].first = first + rng.Int64N(span)
				more[i].last = more[i].first + rng.Int64N(1+span>>(seed%12+4))*rng.Int64N(2)
				for second := more[i].first; second <= more[i].last; second++ {
					want[second] = true
				}
			}
			got, all = got.with(more), append(all, more...)
		}
		encoded, atOnce := got.append(nil), closedSeconds{}.with(all)
		decoded := readClosedSeconds(wire.NewReader(encoded))
		if !bytes.Equal(encoded, atOnce.append(nil)) || decoded.check != got.check || !got.sound() {
			t.Fatalf("seed %d: the encoding or the check word depends on more than the set", seed)
		}
		for second := int64(first - 10); second < first+span+span/8; second++ {
			if id := datedID(rng, second*1e9+rng.Int64N(1e9)); decoded.covers(id) != want[second] {
				t.Fatalf("seed %d: second %d is closed: %t", seed, second, !want[second])
			}
		}
	}
}

func TestAYearOfClosedSecondsIsSmall(t *testing.T) {
	const seconds = 365 * 86400
	whole := closedSeconds{}.with([]secondRange{{firstIDSecond, firstIDSecond + seconds}})
	var alternate []secondRange
	for second := int64(0); second < pageSeconds; second += 2 {
		alternate = append(alternate, secondRange{second, second})
	}
	worst := closedSeconds{}.with(alternate)
	if best, worst := len(whole.append(nil)), len(worst.append(nil))*(seconds/pageSeconds); best > 4<<10 || worst > 4<<20 {
		t.Errorf("a year takes from %d to %d bytes", best, worst)
	}
}
