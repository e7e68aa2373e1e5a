package archiver

import "testing"

func TestASegmentThatARestoreHasCutIsNotListedAsInherited(t *testing.T) {
	restored := archived(t).restoresTo(655)
	restored.backUp()
	found := restored.inventory()
	found.Segments = nil // as after a pruning
	restored.lose(found.Dir("segments"))
	inherited, err := found.Inheritances(t.Context())
	restored.must(err)
	if len(inherited) == 0 {
		t.Fatal("nothing is inherited")
	}
	for _, each := range inherited {
		if _, err := found.SegmentAt(t.Context(), each.Last); err != nil {
			t.Errorf("positions %d to %d are called inherited, but a read gets %v", each.First, each.Last, err)
		}
	}
}
