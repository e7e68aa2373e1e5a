package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// withEveryKindOfObject returns a restored log that has kept receipts, retained segments, a revocation and several snapshots.
func withEveryKindOfObject(t *testing.T) *fixture {
	first := newFixture(t, 1024)
	first.pay(4)
	first.backUp()
	f, _ := first.restoredAs(8, archive.Target{}, first.clock())
	for range 3 {
		f.releaseAll()
		f.pay(4)
		f.backUp()
	}
	f.revoke("leaked", "token")
	f.backUp()
	_, m, err := f.inventory().ManifestAt(t.Context(), f.inventory().Snapshots[3])
	if err != nil || len(m.Thinned()) == 0 || len(m.Segments) == 0 {
		t.Fatalf("the snapshot is %+v, with %v", m, err)
	}
	return f
}

func (f *fixture) overwrite(name string, data []byte) {
	f.must(f.bucket.Replace(f.Context(), name, bytes.NewReader(data), int64(len(data))))
}

func flipped(data []byte) []byte {
	data = slices.Clone(data)
	data[len(data)/2] ^= 1
	return data
}

// A harm damages one object, and returns the bucket as everybody then finds it.
type harm struct {
	silent bool // no listing shows it
	do     func(f *fixture, name string) bucket.Bucket
}

func changing(change func(f *fixture, name string)) func(*fixture, string) bucket.Bucket {
	return func(f *fixture, name string) bucket.Bucket {
		change(f, name)
		return f.bucket
	}
}

func refusing(f *fixture, name string) bucket.Bucket {
	return unreadableObject{f.bucket, name, func(context.Context) error { return errRefused }}
}

var harms = map[string]harm{
	"deleted":     {do: changing(func(f *fixture, name string) { f.must(f.bucket.Delete(f.Context(), name)) })},
	"emptied":     {do: changing(func(f *fixture, name string) { f.overwrite(name, []byte{}) })},
	"cut short":   {do: changing(func(f *fixture, name string) { f.overwrite(name, f.bucket.Object(name)[:len(f.bucket.Object(name))-1]) })},
	"overwritten": {do: changing(func(f *fixture, name string) { f.overwrite(name, flipped(f.bucket.Object(name))) })},
	"locked": {do: func(f *fixture, name string) bucket.Bucket {
		f.overwrite(name, f.bucket.Object(name))
		return refusing(f, name)
	}},
	"decayed":    {silent: true, do: changing(func(f *fixture, name string) { copy(f.bucket.Object(name), flipped(f.bucket.Object(name))) })},
	"unreadable": {silent: true, do: refusing},
}

// tryBackup does what `ledgerlog backup` does, with a primary that tries a few times. It returns the last failure, or nil for success.
func (f *fixture) tryBackup(b bucket.Bucket, edit func(*statemachine.Archive)) error {
	before := f.machine.State().Settings.Version
	f.configure(edit)
	err := errors.New("no snapshot was made")
	for range 4 {
		if failure := f.catchUpTo(b); failure != nil {
			err = failure
		}
		if f.machine.State().Settings.Archive.Progress.Snapshot.SettingsVersion > before {
			return nil
		}
	}
	return err
}

// tryRestore restores the live log to its end.
func (f *fixture) tryRestore(b bucket.Bucket) error {
	end := f.machine.State().Position
	found, err := archive.Archive{Bucket: b, Log: f.id()}.TakeInventory(f.Context())
	if err != nil {
		return err
	}
	plan, err := restore.NewPlan(f.Context(), found, archive.Target{Position: end}, math.MaxInt64)
	if err != nil {
		return err
	}
	disk := memfs.New()
	if err = f.run(plan, disk, 9); err == nil {
		f.endsAt(disk, end)
	}
	return err
}

// Each object is harmed in each way. A backup need not see a silent harm before the scrubber's period has passed, but a repair must.
func TestABackupOrARepairSucceedsOnlyIfARestoreWould(t *testing.T) {
	commands := map[string]func(*statemachine.Archive){"backup": func(*statemachine.Archive) {}, "repair": func(a *statemachine.Archive) { a.Restarts++ }}
	for command, edit := range commands {
		for how, h := range harms {
			t.Run(command+"/"+how, func(t *testing.T) {
				t.Parallel()
				for i, count := 0, 1; i < count; i++ {
					f := withEveryKindOfObject(t)
					names := f.bucket.Names()
					count = len(names)
					name := names[min(i, count-1)]
					b := h.do(f, name)
					if h.silent && command == "backup" {
						f.idle = scrubPeriod
					}
					f.pay(i % 2)
					verdict, restored := f.tryBackup(b, edit), f.tryRestore(b)
					if verdict == nil && restored != nil {
						t.Errorf("with %s, the command succeeds, and a restore says: %v", name, restored)
					}
					// The cluster can upload all else again. It never replaces what it cannot read, nor an origin in passing.
					if mendable := b == f.bucket && !strings.HasPrefix(name, "logs/"); verdict != nil && mendable {
						t.Errorf("with %s, the command says: %v", name, verdict)
					}
					if verdict != nil && !strings.Contains(verdict.Error(), name) && !errors.Is(verdict, errOtherBucket) {
						t.Errorf("the command does not name %s: %v", name, verdict)
					}
				}
			})
		}
	}
}

func TestABackupNoticesDecayAtOnce(t *testing.T) {
	knownbug.Open(t, "archive-backup-passes-over-recent-decay")
	f := withEveryKindOfObject(t)
	harms["decayed"].do(f, f.inventory().BlobName(f.manifest().Held()[0].Ref))
	if verdict, restored := f.tryBackup(f.bucket, func(*statemachine.Archive) {}), f.tryRestore(f.bucket); verdict == nil && restored != nil {
		t.Errorf("the backup succeeds, and a restore says: %v", restored)
	}
}

// A repair ends with such a check.
func TestACheckWithoutExecutionNamesEveryLostObject(t *testing.T) {
	f := withEveryKindOfObject(t)
	for _, name := range f.bucket.Names() {
		intact := f.bucket.Object(name)
		harms["overwritten"].do(f, name)
		if got, want := fmt.Sprint(f.problemsWith(nil)), fmt.Sprint(f.problems()); got != want {
			t.Errorf("with %s damaged, the check finds %v, and a verification %v", name, got, want)
		}
		f.overwrite(name, intact)
	}
}

// A countingBucket counts the bytes that are read of segments, kept receipts and manifests.
type countingBucket struct {
	bucket.Bucket
	bytes atomic.Int64
}

func (b *countingBucket) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := b.Bucket.Read(ctx, name, offset, length)
	if err == nil && strings.Contains(name, "/blobs/") && !strings.Contains(name, "/state-") && length < 2000 { // a manifest is larger here
		b.bytes.Add(length)
	}
	return body, err
}

// withLongHistory returns a log that retains some hundred segments, and their size.
func withLongHistory(t *testing.T) (f *fixture, bytes int64) {
	f = newFixture(t, 0)
	f.pay(600)
	f.backUp()
	counted := &countingBucket{Bucket: f.bucket}
	f.must(f.tryRestore(counted))
	return f, counted.bytes.Load()
}

func TestABackupReadsOnlyWhatIsNewChangedOrDue(t *testing.T) {
	f, all := withLongHistory(t)
	for _, c := range []struct {
		idle        time.Duration
		rewritten   bool
		least, most float64 // shares of all history
	}{{0, false, 0, 0.05}, {scrubPeriod / 4, false, 0.1, 0.45}, {0, false, 0, 0.05}, {10 * scrubPeriod, false, 1, 1.1}, {0, true, 1, 1.15}, {0, false, 0, 0.05}} {
		if c.rewritten {
			for _, name := range f.bucket.Names() {
				f.overwrite(name, f.bucket.Object(name))
			}
		}
		f.idle = c.idle
		f.pay(1)
		counted := &countingBucket{Bucket: f.bucket}
		f.must(f.tryBackup(counted, func(*statemachine.Archive) {}))
		if share := float64(counted.bytes.Load()) / float64(all); share < c.least || share > c.most {
			t.Errorf("%+v: the backup reads %.2f of all history", c, share)
		}
	}
}

func TestAuditsSpreadOnePassOverThePeriodAndMendWhatHasDecayed(t *testing.T) {
	const audits = 24
	f, all := withLongHistory(t)
	for audit := range audits {
		f.idle += scrubPeriod / audits
		counted := &countingBucket{Bucket: f.bucket}
		f.must(f.catchUpTo(counted))
		if read := counted.bytes.Load(); read > all/5 {
			t.Errorf("audit %d reads %d of %d bytes", audit, read, all)
		}
	}
	for i, count := 0, 1; i < count; i++ {
		f := withEveryKindOfObject(t)
		f.pay(1)
		f.must(f.catchUp())
		names := slices.DeleteFunc(f.bucket.Names(), func(name string) bool { return !strings.HasPrefix(name, f.id().String()) })
		count = len(names)
		name := names[min(i, count-1)]
		harms["decayed"].do(f, name)
		f.idle = scrubPeriod
		f.must(f.catchUp())
		if err := f.tryRestore(f.bucket); err != nil {
			t.Errorf("a period after %s has decayed, a restore says: %v", name, err)
		}
	}
}

// An archive of an earlier release has no stamps, and neither has one whose scrubber's records are lost.
func TestABackupReadsAllThatHasNoStampInSeveralTasks(t *testing.T) {
	f := newFixture(t, 0)
	f.pay(4 * archive.ListingPage)
	f.backUp()
	found := f.inventory()
	for range 5 {
		s, err := found.Segment(t.Context(), found.Segments[rand.N(len(found.Segments))])
		f.must(err)
		f.bucket.Object(found.BlobName(s.Blob))[40]++
	}
	f.lose("/scrub/")
	if err := errors.Join(f.tryBackup(f.bucket, func(*statemachine.Archive) {}), f.tryRestore(f.bucket)); err != nil || len(found.Segments) <= archive.ListingPage {
		t.Errorf("with %d segments: %v", len(found.Segments), err)
	}
}

func TestARevocationIsArchivedWhileNoSnapshotCanBe(t *testing.T) {
	f := archived(t)
	last, err := f.inventory().SegmentAt(t.Context(), ledger.Position(702))
	f.must(err)
	b := harms["locked"].do(f, f.inventory().BlobName(last.Blob))
	f.revoke("leaked", "token")
	if err := f.catchUpTo(b); !errors.Is(err, errRefused) {
		t.Errorf("archiving says %v", err)
	}
	plan, _, err := f.restore(archive.Target{Position: 602})
	if err != nil || plan.Revoked != f.machine.State().Settings.Revoked {
		t.Errorf("a restore has other revocations, or says %v", err)
	}
}

func TestAnotherLogsDamagedOriginStopsBackupsWithoutFillingTheBucket(t *testing.T) {
	f := withEveryKindOfObject(t)
	origin := "logs/" + vsr.LogID{7}.String()
	harms["overwritten"].do(f, origin)
	before := len(f.inventory().Snapshots)
	for range 5 {
		f.pay(1)
		if err := f.tryBackup(f.bucket, func(*statemachine.Archive) {}); !strings.Contains(fmt.Sprint(err), origin) {
			t.Errorf("a backup says %v", err)
		}
	}
	if found := f.inventory(); len(found.Snapshots) > before+1 || found.End() != f.machine.State().Position {
		t.Errorf("the archive has %d more snapshots, and ends at %d", len(found.Snapshots)-before, found.End())
	}
}

func TestTheScrubberGoesOnWhenAnIdleLogsAgeGoesBack(t *testing.T) {
	f, all := withLongHistory(t)
	f.idle = 30 * scrubPeriod
	f.must(f.catchUp())
	counted := &countingBucket{Bucket: f.bucket}
	for _, f.idle = range []time.Duration{0, scrubPeriod} {
		f.must(f.catchUpTo(counted))
	}
	if read := counted.bytes.Load(); read < all || read > all*11/10 {
		t.Errorf("a period after an election, %d of %d bytes have been read", read, all)
	}
}
