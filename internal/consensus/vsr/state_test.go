package vsr

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestReadingTheLogInMemory(t *testing.T) {
	// Entries 1 and 2 are only on disk. Entries 3 to 8 are in memory, and 6 is the last committed.
	var log []*Entry
	for range 8 {
		log = extend(log, Entry{Kind: KindOperations})
	}
	size := int64(len(log[0].Encoded()))
	r := New(Config{Founding: Membership{Members: FirstSlots(3)}, Rand: rand.New(rand.NewPCG(1, 1))}, Disk{Base: baseOf(log[:2]), Tail: log[2:]}, 0)
	if err := r.Learn(log[:6]); err != nil {
		t.Fatal(err)
	}

	for name, c := range map[string]struct{ got, want []*Entry }{
		"Committed stops at the commit":         {r.Committed(2, math.MaxInt64), log[2:6]},
		"Committed stops once it has enough":    {r.Committed(2, size+1), log[2:4]},
		"Committed has nothing past the commit": {r.Committed(6, size), nil},
		"Committed does not skip to memory":     {r.Committed(1, math.MaxInt64), nil},
		"Upcoming goes past the commit":         {r.Upcoming(4, 4, math.MaxInt64), log[4:]},
		"Upcoming measures from earlier":        {r.Upcoming(4, 2, 3*size), log[4:5]},
		"Upcoming does not skip to memory":      {r.Upcoming(4, 1, math.MaxInt64), nil},
	} {
		if span(c.got) != span(c.want) {
			t.Errorf("%s: got [%s], want [%s]", name, span(c.got), span(c.want))
		}
	}
	for index, want := range map[Index]int64{0: 6, 5: 3, 9: 0} {
		if entries, bytes := r.After(index); entries != want || bytes != want*size {
			t.Errorf("After(%d) is %d entries of %d bytes, want %d entries", index, entries, bytes, want)
		}
	}
}
