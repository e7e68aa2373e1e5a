package ledger

import (
	"fmt"
	"slices"
	"testing"
)

func writersOf(t *testing.T, d Directory, body []byte) (writers []Writer) {
	checkPlan(t, body)
	var plan Plan
	if err := plan.Parse(body); err != nil {
		t.Fatal(err)
	}
	for i := range plan.Len() {
		writers = append(writers, d.writer(plan.Writer(i)))
	}
	return writers
}

func TestAWriterCoversOnlyItsOwnRequest(t *testing.T) {
	d, root := populated(2).Directory(), Writer{Name: "root", Admin: true}
	request := transfer(1, 2, 1).Append(transfer(1, 2, 1).Append(nil))
	body := d.Shorten(request, d.Sign(root, 0))
	rest, count, sum := Filter(body, func(place int) bool { return place == 1 })
	body = slices.Concat(rest, d.Shorten(request, d.Sign(Writer{}, 0)), body)
	if got := writersOf(t, d, body); !slices.Equal(got, []Writer{root, {}, {}, root, root}) || count != 1 || sum != ChecksumOf(rest) {
		t.Errorf("the writers are %v, and %d operations were kept", got, count)
	}
}

func TestAWriterTakesAByteOrTwoOnceItsOrdinalIsConfirmed(t *testing.T) {
	a, request := populated(2), transfer(1, 2, 1).Append(nil)
	for at := Position(1); at < 5000; at++ {
		w := Writer{Name: fmt.Sprint("bank-", at)}
		a.Enroll(a.Directory().Sign(w, at), at)
		d := a.Directory()
		for confirmed, want := range map[Position]int{at - 1: 3 + len(w.Name), at: 1 + int(min(at/32, 1)+at/4096)} {
			body := d.Shorten(request, d.Sign(w, confirmed))
			if cost := len(body) - len(d.Shorten(request, WriterRef{})); cost != want || writersOf(t, d, body)[0] != w {
				t.Fatalf("%v, confirmed through %d, takes %d bytes and reads as %v", w, confirmed, cost, writersOf(t, d, body))
			}
		}
	}
}

func TestAWriterThroughAFrontIsAnotherWriterAndNoAdmin(t *testing.T) {
	a, request := populated(2), transfer(1, 2, 1).Append(nil)
	writers := []Writer{{Name: "ab"}, {Name: "ab", Front: "c"}, {Name: "a", Front: "bc"}, {Name: "ab", Front: "d"}}
	hashes := map[uint32]bool{}
	for i, w := range writers {
		at, claim := Position(i+1), w
		claim.Admin = w.Front != ""
		a.Enroll(a.Directory().Sign(claim, at), at)
		hashes[(&writerRow{Writer: w}).checkWord()] = true
		for _, confirmed := range []Position{0, at} {
			d := a.Directory()
			if got := writersOf(t, d, d.Shorten(request, d.Sign(claim, confirmed)))[0]; got != w {
				t.Errorf("%+v is logged as %+v", claim, got)
			}
		}
	}
	if a.Directory().Writers() != len(writers) || len(hashes) != len(writers) {
		t.Errorf("%d rows have %d hashes", a.Directory().Writers(), len(hashes))
	}
	for _, tag := range []string{"\xe5\x00\x01a\x01f", "\xe4\x00\x01a\x00", "\xe4\x00\x01a", "\xe2\x00\x01a"} {
		if _, ok := new(WriterRef).decode([]byte(tag)); ok {
			t.Errorf("the tag %q was accepted", tag)
		}
	}
}

func TestAFrontHasRoomForOnlySoManyWriters(t *testing.T) {
	a := populated(2)
	nth := func(n int) Writer { return Writer{Name: fmt.Sprint(n), Front: "front-1"} }
	for n := range MaxWritersOfAFront {
		if !a.Directory().HasRoomFor(nth(n)) {
			t.Fatalf("writer %d has no room", n)
		}
		a.Enroll(a.Directory().Sign(nth(n), 0), Position(n+1))
	}
	for w, want := range map[Writer]bool{nth(-1): false, nth(7): true, {Name: "new", Front: "front-2"}: true, {Name: "new"}: true} {
		if a.Directory().HasRoomFor(w) != want {
			t.Errorf("%+v has room: %t", w, !want)
		}
	}
}
