package archiver

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestNothingExpiresThatABucketHasJustLost(t *testing.T) {
	knownbug.Open(t, "archive-history-expires-before-a-loss-is-noticed")
	f := newFixture(t, 4096)
	f.backUp()
	mirror := f.mirror()
	f.pay(5)
	f.must(f.catchUp())
	if oldest := f.machine.State().Oldest; oldest > 3 {
		t.Fatalf("history begins at %d even before the loss", oldest)
	}
	f.bucket = mirror
	f.pay(50)
	f.pay(0)
	if oldest, end := f.machine.State().Oldest, f.inventory().End(); oldest > end+1 {
		t.Errorf("history begins at %d, and the bucket ends at %d", oldest, end)
	}
}

func TestAPredecessorThatIsGoneIsALossAlsoIfTheOriginIsOfVersion5(t *testing.T) {
	knownbug.Open(t, "archive-of-version-5-hides-a-deleted-predecessor")
	restored := archived(t).restoresTo(655)
	restored.backUp()
	stored := restored.inventory().Archive
	origin, err := stored.Origin(t.Context())
	restored.must(err)
	origin.Earlier, origin.Inherits = nil, nil // as the builds of version 5 write it
	restored.lose("logs/" + stored.Log.String())
	_, err = stored.Begin(t.Context(), origin)
	restored.must(err)
	if problems := restored.problems(); len(problems) > 0 {
		t.Fatalf("even before the loss, the archive has %v", problems)
	}

	old := vsr.LogID{7}.String()
	restored.lose(old)
	if problems := restored.problems(); !strings.Contains(fmt.Sprint(problems), old) {
		t.Errorf("without the first log, the problems are %v", problems)
	}
}
