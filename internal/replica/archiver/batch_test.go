package archiver

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
)

func TestNothingExpiresUntilTheBucketHoldsItIntact(t *testing.T) {
	f := newFixture(t, 1024)
	written := map[string]bool{}
	f.bucket.Mangle = func(name string, data []byte) []byte {
		if !written[name] {
			data[len(data)-2] ^= 1
		}
		written[name] = true
		return data
	}
	f.pay(20)
	for attempt := 0; f.catchUp() != nil; attempt++ {
		f.pay(0)
		if f.machine.State().Oldest != 1 || attempt > 100 {
			t.Fatalf("after %d failures, history begins at %d", attempt, f.machine.State().Oldest)
		}
		written[f.inventory().BlobName(f.machine.State().Checkpoint.Manifest)] = true
	}
	f.pay(0)
	if problems := f.problems(); len(problems) > 0 || f.machine.State().Oldest == 1 {
		t.Errorf("history begins at %d, and the archive has %v", f.machine.State().Oldest, problems)
	}
}

func TestTheVerifierFindsAnyOneDamagedWrite(t *testing.T) {
	for damaged, writes := 1, 1; damaged <= writes; damaged++ {
		f := newFixture(t, 0)
		writes = 0
		f.bucket.Mangle = func(_ string, data []byte) []byte {
			writes++
			if writes == damaged {
				data[len(data)-2] ^= 1
			}
			return data
		}
		f.pay(5)
		if f.catchUp() != nil {
			f.must(f.catchUp())
		}
		if problems := f.problems(); len(problems) > 0 {
			t.Errorf("after write %d was damaged, the archive has %v", damaged, problems)
		}
	}
}

func TestReplicasThatEachHaveTheirOwnDirectoryArchiveNothing(t *testing.T) {
	f := newFixture(t, 0)
	f.pay(3)
	own := []*membucket.Bucket{{}, {}}
	for turn := range 4 {
		uploaded, err := f.task(own[turn%2], uploading, Batch{})
		f.must(err)
		if _, err := f.task(own[1-turn%2], verifying, uploaded.Batch); !errors.Is(err, errOtherBucket) {
			t.Fatalf("in turn %d the verifier says %v", turn, err)
		}
	}
}

func TestABatchFromBeforeAChangeOfBucketDoesNotCount(t *testing.T) {
	f := newFixture(t, 1024)
	f.pay(20)
	uploaded, err := f.task(f.bucket, uploading, Batch{})
	f.must(err)
	verified, err := f.task(f.bucket, verifying, uploaded.Batch)
	f.must(err)
	f.configure(func(a *statemachine.Archive) { a.URL = "other:" })
	f.execute(vsr.Entry{Kind: vsr.KindArchive}, verified.Progress.Encode())
	f.pay(1)
	if f.machine.State().Oldest != 1 {
		t.Error("history has expired that the new bucket lacks")
	}
	if through := f.machine.State().Settings.Archive.Progress.Through; through != 0 {
		t.Errorf("the log relies on the new bucket through position %d", through)
	}
}

func TestAnotherBranchOfTheLogOverwritesNothing(t *testing.T) {
	for _, entries := range []int{1, 2} { // the same positions, and overlapping ones
		first, second := newFixture(t, 0), newFixture(t, 0)
		first.pay(1)
		first.must(first.catchUp())
		second.bucket = first.bucket
		second.pay(entries)
		if err := second.catchUp(); !errors.Is(err, archive.ErrForked) || len(first.problems()) > 0 {
			t.Errorf("the second branch got %v, and left %v", err, first.problems())
		}
	}
}

func TestSkipGivesUpOnlyWhatHasExpired(t *testing.T) {
	f := newFixture(t, 1024)
	f.pay(5)
	f.backUp()
	f.pay(40)
	f.configure(func(a *statemachine.Archive) { a.SkipThrough = f.machine.State().Position })
	want := fmt.Sprint([]archive.Range{{First: 53, Last: f.machine.State().Oldest - 1}})
	f.must(f.catchUp())
	found := f.inventory()
	if holes := archive.Holes(archive.Range{First: 1, Last: found.End()}, found.Segments); fmt.Sprint(holes) != want || len(f.problems()) > 0 {
		t.Errorf("the archive lacks %v, and should lack %v; problems: %v", holes, want, f.problems())
	}
	f.restoresTo(found.End())
	if _, _, err := f.restore(archive.Target{Position: 100}); err == nil || !strings.Contains(err.Error(), "the next position that can be restored is 452") {
		t.Errorf("a restore into the gap gives %v", err)
	}
}

func TestABacklogOnSeveralStreamsLeavesNoHole(t *testing.T) {
	f := newFixture(t, 0)
	f.streams = BacklogStreams
	f.pay(5 * maxBatchSegments)
	var writes atomic.Int64
	f.bucket.Mangle = func(name string, data []byte) []byte {
		if strings.Contains(name, "/blobs/") && writes.Add(1)%10 == 0 {
			data[len(data)-2] ^= 1
		}
		return data
	}
	for attempt := 0; f.catchUp() != nil; attempt++ {
		found := f.inventory()
		if lost := found.Losses(archive.Range{First: 1, Last: found.End()}); len(lost) > 0 || attempt > 100 {
			t.Fatalf("after %d failures, the archive has %v", attempt, lost)
		}
	}
	if segments := len(f.inventory().Segments); segments <= maxBatchSegments || len(f.problems()) > 0 {
		t.Errorf("the archive has %d segments, and %v", segments, f.problems())
	}
}
