package vsr

import "testing"

func TestASiteGainsAMajorityHoweverItIsSpelt(t *testing.T) {
	for _, c := range []struct {
		before, after Sites
		want          SlotSet
	}{
		{Sites{"east", "west", "north"}, Sites{"east", "East ", "north"}, SetOf(0, 1)},
		{Sites{"east", "East", "north"}, Sites{"EAST", "East", "north"}, 0},
		{Sites{"east", "west", "north"}, Sites{"east", "east 2", "north"}, 0},
	} {
		if got := SiteGain(FirstSlots(3), FirstSlots(3), &c.before, &c.after); got != c.want {
			t.Errorf("from %q to %q: got %v, want %v", c.before[:3], c.after[:3], got, c.want)
		}
	}
}
