package archiver

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func TestARepairMendsDamagedDescriptorsOfABucketThatHasLostItsSignatures(t *testing.T) {
	for name, isDamaged := range map[string]func(i, count int) bool{
		"the last":          func(i, count int) bool { return i == count-1 },
		"the last and more": func(i, count int) bool { return i == count-1 || i == count/2 },
		"all":               func(int, int) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1<<20)
			for range 6 {
				f.pay(1)
				f.backUp()
			}
			found := f.inventory()
			for i, r := range found.Segments {
				if isDamaged(i, len(found.Segments)) {
					f.bucket.Object(found.SegmentName(r))[9] ^= 1
				}
			}
			f.lose("/signatures/")
			f.pay(1)
			f.configure(func(a *statemachine.Archive) { a.Restarts++ })
			f.backUp()
			if problems := f.problems(); len(problems) > 0 {
				t.Errorf("the archive has %v", problems)
			}
		})
	}
}
