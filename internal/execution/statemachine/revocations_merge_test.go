package statemachine

import (
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

func TestAMergeNeverGoesBackToATokenThatWasReplaced(t *testing.T) {
	listOf := func(parts string) Revocations { // each letter stands for a part
		var token strings.Builder
		for _, letter := range parts {
			token.WriteString(strings.Repeat(string(letter), len(pki.NewExemptions(nil).Token)))
		}
		list, _ := Revocations{}.WithExemptions("app", token.String()+" spared-by-"+parts)
		return list
	}
	for _, c := range []struct{ held, later, want string }{
		{"ab", "a", "ab"}, {"a", "ab", "ab"}, {"bcdefghi", "abcdefgh", "bcdefghi"}, {"ab", "ac", "ac"}, {"ab", "c", "c"},
	} {
		if got, err := listOf(c.held).Then(listOf(c.later)); err != nil || got != listOf(c.want) {
			t.Errorf("%s and then %s give %q, %v", c.held, c.later, got.encoded, err)
		}
	}
}
