package memfault

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestNoBitIsFlippedTwiceUntilAllHaveBeen(t *testing.T) {
	var in Injector
	random := rand.New(rand.NewPCG(1, 2))
	for range 2 {
		var word uint64
		for range 64 {
			word ^= in.chooseBit(Hash, random)
		}
		if word != math.MaxUint64 {
			t.Errorf("64 flips changed only the bits %x", word)
		}
	}
}
