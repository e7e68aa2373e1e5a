package delegation

import (
	"fmt"
	"slices"
	"testing"
)

func tableOf(t testing.TB, grants ...Grant) (table Table) {
	for _, g := range grants {
		var err error
		if table, err = table.With(g); err != nil {
			t.Fatal(err)
		}
	}
	return table
}

func TestAFrontSpeaksOnlyForItsOwnWriters(t *testing.T) {
	table := tableOf(t,
		Grant{"front-b", "e", "b:1", []string{"replaced"}}, Grant{"front-all", "e", "all:1", []string{"*"}}, Grant{"front-gone", "e", "gone:1", []string{"*"}},
		Grant{"front-b", "e", "b:1", []string{"cards", "bank-*"}}, Grant{"front-hidden", "e", "", []string{"cards"}},
	)
	x := table.Without("front-gone").Index()
	for pair, want := range map[[2]string]bool{
		{"front-b", "cards"}: true, {"front-b", "bank-7"}: true, {"front-all", "anybody"}: true, {"front-hidden", "cards"}: true,
		{"front-b", "cards2"}: false, {"front-b", "bank"}: false, {"front-b", "replaced"}: false, {"front-b", "*"}: false,
		{"front-all", ""}: false, {"front-gone", "cards"}: false, {"", "cards"}: false,
	} {
		if x.Allows(pair[0], pair[1]) != want || new(Index).Allows(pair[0], pair[1]) {
			t.Errorf("%q for %q: want %v", pair[0], pair[1], want)
		}
	}
	addresses := func(writer string) (list []string) {
		for _, g := range x.Announced(writer) {
			list = append(list, g.Address)
		}
		return list
	}
	if cards, other := addresses("cards"), addresses("other"); !slices.Equal(cards, []string{"all:1", "b:1"}) || !slices.Equal(other, []string{"all:1"}) {
		t.Errorf("announced %v and %v", cards, other)
	}
}

func TestBadGrantsAreRefused(t *testing.T) {
	var many []string
	for i := range MaxTableBytes / 8 {
		many = append(many, fmt.Sprintf("bank-%05d", i))
	}
	for _, writers := range [][]string{nil, {""}, {"*-bank"}, {"a**"}, many} {
		if _, err := (Table{}).With(Grant{Front: "front-a", Writers: writers}); err == nil {
			t.Errorf("accepted %.40q", fmt.Sprint(writers))
		}
	}
}

func TestTheEncodingNeverChanges(t *testing.T) {
	if got := tableOf(t, Grant{"f", "e", "h:1", []string{"b", "a*", "b"}}).Encoded(); got != "\x01f\x01e\x03h:1\x02\x02a*\x01b" {
		t.Errorf("got %q", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(tableOf(f, Grant{"front-a", "e", "a:1", []string{"*"}}, Grant{"front-b", "e", "", []string{"x", "y"}}).Encoded())
	f.Add("\x01f\x00\x00\xff\xff\xff\xff\x0f")
	f.Fuzz(func(t *testing.T, encoded string) {
		if table, err := Decode(encoded); err == nil && encode(table.Grants()) != table {
			t.Errorf("%q does not encode as itself", encoded)
		}
	})
}
