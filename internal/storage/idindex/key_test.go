package idindex

import (
	"testing"

	"github.com/zeebo/xxh3"
)

// Stored runs hold these hashes.
func TestAKeyIsTheXXH3OfItsID(t *testing.T) {
	rng := newRand()
	for _, id := range mixedIDs(rng, 10_000) {
		seed := rng.Uint64()
		if got, want := keyOf(seed, &id).hash(), key(xxh3.HashSeed(id[:], seed)).hash(); got != want {
			t.Fatalf("with seed %d, %x has the hash %x, want %x", seed, id, got, want)
		}
	}
}
