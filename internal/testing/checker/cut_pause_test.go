package checker

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/testing/books"
)

// Two cuts bear the same time, and the second is first seen some time after the first.
func TestALateSightingAloneDoesNotShowThatTimeStoodStill(t *testing.T) {
	const firstCut = int64(time.Second)
	set := recording.JournalContents{Events: []recording.Event{{Kind: recording.ClockSet, Offset: time.Hour}}}
	setLater := recording.JournalContents{Events: []recording.Event{{Time: 9 * firstCut, Kind: recording.ClockSet, Offset: time.Hour}}}
	stepped := recording.JournalContents{ClockSteps: []recording.Event{{Kind: recording.ClockStepped, Offset: -time.Hour}}}
	failover := recording.JournalContents{Events: []recording.Event{{Kind: recording.Down}}}
	for name, c := range map[string]struct {
		journal recording.JournalContents
		delay   time.Duration
		want    bool
	}{
		"a clock was set":         {set, 4 * time.Second, true},
		"the time of day stepped": {stepped, 4 * time.Second, true},
		"little time has passed":  {set, 100 * time.Millisecond, false},
		"a clock is set later":    {setLater, 4 * time.Second, false},
		"all clocks are sound":    {failover, 4 * time.Second, false},
	} {
		seen := newFrontier(0, 10*firstCut, 1000)
		seen.see(firstCut, 1)
		seen.see(firstCut+int64(c.delay), 2)
		seen.seal()
		m := paymentModel{checker: &checker{journal: c.journal, latest: 10 * firstCut, timestamps: newTable()}, cuts: []madeCut{{position: 1}}}
		m.frontiers = map[string]*frontier{"": seen}
		m.timestamps.at(1).Store(uint64(firstCut))
		if got := m.timeStoodStill(&books.Record{Position: 2, Time: firstCut}); got != c.want {
			t.Errorf("if %s, the answer is %v", name, got)
		}
	}
}
