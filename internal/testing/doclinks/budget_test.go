package doclinks

import (
	"regexp"
	"strings"
	"testing"
)

// word matches a run of characters that has a letter or a digit, so the bars of a table do not count.
var word = regexp.MustCompile(`\S*[\pL\pN]\S*`)

func TestTheManualStaysShort(t *testing.T) {
	for root, budget := range map[string]int{"README.md": 1000, "docs": 30_700} {
		words := 0
		for _, page := range files(t, root, ".md") {
			manual, _, _ := strings.Cut(read(t, page), "\n## Known issues\n") // no bug may go unlisted for lack of room
			words += len(word.FindAllString(manual, -1))
		}
		t.Logf("%s has %d words", root, words)
		if words >= budget {
			t.Errorf("%s must stay under %d words: say each thing once, and move history to the journal", root, budget)
		}
	}
}
