package archiver

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func TestASkipLastsUntilTheProgressReachesIt(t *testing.T) {
	f := newFixture(t, 0)
	f.pay(20)
	uploaded, err := f.task(f.bucket, uploading, Batch{})
	f.must(err)
	verified, err := f.task(f.bucket, verifying, uploaded.Batch)
	f.must(err)
	f.pay(20)
	end := f.machine.State().Position
	f.configure(func(a *statemachine.Archive) { a.SkipThrough = end })
	f.execute(vsr.Entry{Kind: vsr.KindArchive}, verified.Progress.Encode())
	if a := f.machine.State().Settings.Archive; a.Progress.Through == 0 || a.SkipThrough != end {
		t.Errorf("after progress through %d, a skip through %d reaches %d", a.Progress.Through, end, a.SkipThrough)
	}
	f.must(f.catchUp())
	if through := f.machine.State().Settings.Archive.SkipThrough; through != 0 {
		t.Errorf("the archive has caught up, and is still skipped through %d", through)
	}
}
