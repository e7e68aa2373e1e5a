package checkpoint

import (
	"math/rand/v2"
	"testing"
)

func TestARotationBoundsItsDeltasAndItsWrites(t *testing.T) {
	const partRows = 16
	for seed := range uint64(50) {
		random, longest := rand.New(rand.NewPCG(seed, 0)), 0
		c := Changes{Rows: 1 + random.IntN(5000), Listed: true}
		r := Rotation{}.Next(c, partRows, 64)
		for range 200 {
			opened := random.IntN(3) * random.IntN(20)
			c.Rows += opened
			c.Count = random.IntN(1 + c.Rows>>random.IntN(12))
			r = r.Next(c, partRows, 64)
			written := 0
			for _, rows := range r.Rewritten {
				written += rows
			}
			if limit := max(c.Rows/MaxDeltas, c.Count/changesPerRow) + opened + 2*partRows; written > limit {
				t.Fatalf("%+v rewrites %d rows", c, written)
			}
			longest = max(longest, deltasNeeded(r.Parts))
		}
		if longest == 0 || longest > MaxDeltas {
			t.Errorf("with %d rows, the longest chain has %d deltas", c.Rows, longest)
		}
		if r.Next(c, partRows, 128).AddsDelta || r.Next(Changes{Rows: c.Rows}, partRows, 64).AddsDelta {
			t.Error("parts are kept although their chunk size has changed, or the changes are not listed")
		}
	}
}
