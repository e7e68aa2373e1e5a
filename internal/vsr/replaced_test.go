package vsr

import "testing"

// The committed roster seats one disk in slot 1, and an entry that may not have committed seats another.
func TestOnlyARepeatedFoundingSettlesWhichDiskWasReplaced(t *testing.T) {
	const first, second DiskID = 1 << 32, 2 << 32
	for _, c := range []struct {
		pending  Kind
		answers  DiskID
		replaced bool
	}{{KindFounding, second, false}, {KindFounding, first, true}, {KindRollCall, second, true}, {KindRollCall, first, true}} {
		var r Replica
		later := new(Roster)
		r.log.committed.Roster.Disks[1], later.Disks[1] = first, second
		r.log.rosters = []*Entry{{Kind: c.pending, Roster: later}}
		if got := r.replaced(peerReport{Sender{Slot: 1}, Report{History: true, Disk: c.answers}}); got != c.replaced {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
