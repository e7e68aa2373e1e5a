package ledger

import (
	"math/rand/v2"
	"testing"
)

// BenchmarkGet reads random accounts among ten million.
func BenchmarkGet(b *testing.B) {
	const count = 10_000_000
	a, rng := populated(count), rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		a.Get(numbered(1 + rng.IntN(count)))
	}
}

// BenchmarkRead times the half of those reads that holds execution up, in turns of 256.
func BenchmarkRead(b *testing.B) {
	const count = 10_000_000
	a, rng, located := populated(count), rand.New(rand.NewPCG(1, 2)), make([]Located, 256)
	for n := 0; b.Loop(); n++ {
		if n%len(located) == 0 {
			b.StopTimer()
			for i := range located {
				located[i] = a.Directory().Locate(numbered(1 + rng.IntN(count)))
			}
			b.StartTimer()
		}
		a.Read(&located[n%len(located)])
	}
}
