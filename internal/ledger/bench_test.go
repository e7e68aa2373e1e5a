package ledger

import (
	"math/rand/v2"
	"testing"
)

// BenchmarkTransfer executes batches among ten million accounts.
func BenchmarkTransfer(b *testing.B) {
	const count, batch = 10_000_000, Stride
	a, rng := populated(count), rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(rng, 1.1, 1, count-1)
	for name, draw := range map[string]func() int{
		"zipf":    func() int { return 1 + int(zipf.Uint64()*2654435761%count) },
		"uniform": func() int { return 1 + rng.IntN(count) },
	} {
		accounts := make([]int32, 32<<20)
		for i := range accounts {
			accounts[i] = int32(draw())
		}
		b.Run(name, func(b *testing.B) {
			ops, named, resolved := make([]Op, batch), make([]Parties, batch), make([]Resolved, batch)
			for done := 0; done < b.N; done += batch {
				for i := range ops {
					at := 2 * (done + i) % len(accounts)
					ops[i] = *transfer(int(accounts[at]), int(accounts[at+1]), 1)
				}
				a.Directory().Resolve(ops, named, resolved)
				a.Warm(ops, resolved)
				for i := range ops {
					a.Execute(&ops[i], &resolved[i], Unbounded())
				}
			}
		})
	}
}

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
