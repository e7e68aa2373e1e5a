package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestNumbersAreCodedByWordsAsTheyAreByBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	number := func(width int) uint64 { return max(random.Uint64()>>(64-width+random.IntN(width)), 1) }
	for range 200_000 {
		parties, amount := Parties{Ordinal(number(32)), Ordinal(number(32))}, int64(number(63))
		byBytes, byWords := appendNumbers(nil, parties, amount), appendNumbers(make([]byte, 0, 32), parties, amount)
		if !bytes.Equal(byBytes, byWords) {
			t.Fatalf("%v and %d are encoded as %x, and not %x", parties, amount, byWords, byBytes)
		}
		b := byWords[:32]
		if p, a, size := decodeNumbers(b); p != parties || a != amount || size != len(byBytes) {
			t.Fatalf("%x is decoded as %v and %d in %d bytes", b, p, a, size)
		}
		for range 3 {
			b[random.IntN(len(byBytes))] = [...]byte{0, 0x80, 0xff, byte(random.Uint32())}[random.IntN(4)]
			wantParties, wantAmount, wantSize := decodeNumbersBytewise(b)
			if p, a, size := decodeNumbers(b); p != wantParties || a != wantAmount || size != wantSize {
				t.Fatalf("%x is decoded as %v and %d in %d bytes, and not as %v and %d in %d", b, p, a, size, wantParties, wantAmount, wantSize)
			}
		}
	}
}
