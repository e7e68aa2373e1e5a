package ledger

import (
	"reflect"
	"slices"
	"testing"
)

// notedEntry returns an entry of two requests, and what the note of the second says.
func notedEntry() (body []byte, note Note) {
	first, second, post := transfer(1, 2, 1), transfer(1, 2, 2), resolve(ID{9}, Post)
	second.ID, post.ID = ID{2}, ID{3}
	claims := func(offset int) []Claim {
		return []Claim{{Place: offset, ID: ScopedID{ID: second.ID}}, {Place: offset + 2, ID: ScopedID{ID: post.ID}, Hold: ScopedID{ID: ID{9}}, Ending: EndingAt(300, HoldExpired)}}
	}
	encoded := EncodeNote(Note{500, claims(0)}, Note{400, claims(0)})
	return slices.Concat(first.Append(nil), encoded, second.Append(nil), first.Append(nil), post.Append(nil)), Note{400, claims(1)}
}

func TestANoteSaysWhatTwoMembersAgreeOn(t *testing.T) {
	body, want := notedEntry()
	var plan Plan
	if err := plan.Parse(body); err != nil || plan.Len() != 4 || !reflect.DeepEqual(plan.Notes(), []Note{want}) {
		t.Errorf("the plan has %d operations and the notes %+v: %v", plan.Len(), plan.Notes(), err)
	}
	if count, _, err := CountLogged(body); count != 4 || err != nil {
		t.Errorf("the decoder finds %d operations: %v", count, err)
	}
	claim := Claim{ID: ScopedID{ID: ID{3}}, Hold: ScopedID{ID: ID{9}}}
	for _, other := range []Claim{{}, {ID: ScopedID{ID: ID{4}}, Hold: ScopedID{ID: ID{9}}}, {ID: ScopedID{ID: ID{3}}, Hold: ScopedID{ID: ID{9}}, Ending: EndingAt(1, HoldExpired)}} {
		if note := EncodeNote(Note{5, []Claim{claim}}, Note{5, []Claim{other}}); note != nil {
			t.Errorf("members that say %+v and %+v make the note %x", claim, other, note)
		}
	}
}

func TestAFlippedBitVoidsANote(t *testing.T) {
	body, want := notedEntry()
	for bit := range 8 * len(body) {
		flipped := slices.Clone(body)
		flipped[bit/8] ^= 1 << (bit % 8)
		var plan Plan
		if plan.Parse(flipped) == nil && len(plan.Notes()) > 0 && !reflect.DeepEqual(plan.Notes(), []Note{want}) {
			t.Errorf("with bit %d flipped, the notes are %+v", bit, plan.Notes())
		}
	}
}
