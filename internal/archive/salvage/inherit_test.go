package salvage

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func TestANewLogRemembersAHalfDoneRemovalButNoAddress(t *testing.T) {
	old, removed := statemachine.Location{Site: "a", Peer: "old:1", Client: "old:2"}, statemachine.Location{Removed: true}
	directory := statemachine.Directory{}.With(0, old).With(3, old).With(4, old).With(5, removed)
	got := onlyRemovals(Present{Members: vsr.FirstSlots(3), Standbys: vsr.SetOf(3), Directory: directory}).Locations()
	if want := (statemachine.Locations{4: statemachine.Unlocated, 5: removed}); got != want {
		t.Errorf("the new log has the locations %v", got)
	}
}
