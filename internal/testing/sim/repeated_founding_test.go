package sim

import "testing"

// Otherwise a log that shows only the first founding to be committed would take sound disks for replaced.
func TestARepeatedFoundingNamesTheSameDisks(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`cluster 3 blank
		hold entries Entries 0 -> 1,2
		init 0 async
		await held entries
		settle
		power-cut all
		lift entries
		start all
		init 0
		await votes all`)
	first, second := s.oracle.log[0].Roster, s.oracle.log[1].Roster
	for slot := range 3 {
		if first.Disks[slot]>>32 != second.Disks[slot]>>32 { // the upper half is the disk's origin
			t.Errorf("in slot %d the foundings name the disks %x and %x", slot, first.Disks[slot], second.Disks[slot])
		}
	}
}

// The original of the copy may finish the same founding elsewhere.
func TestThereIsNoFoundingOnACopy(t *testing.T) {
	t.Parallel()
	(&script{t: t}).playAll(`cluster 3 blank
		hold entries Entries 0 -> 1,2
		init 0 async
		await held entries
		settle
		power-cut all
		lift entries
		as-copy 0
		start all
		init 0
		never leader all`)
}

// The log then rests on an original, so a copy adds nothing that a blank disk would not.
func TestAnInterruptedFoundingIsRepeatedBesideACopy(t *testing.T) {
	t.Parallel()
	for _, copied := range []string{"0", "1", "1,2"} {
		(&script{t: t}).playAll(`cluster 3 blank
			hold acks PrepareOK 1,2 -> 0
			init 0 async
			await held acks
			settle
			power-cut all
			lift acks
			as-copy ` + copied + `
			start all
			init 0
			await votes all`)
	}
}
