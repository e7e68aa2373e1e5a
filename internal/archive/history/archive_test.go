package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
)

// An archivedFixture uploads each segment before that segment expires.
type archivedFixture struct {
	*fixture
	bucket   *membucket.Bucket
	reader   archived.Reader
	builder  *archived.Builder
	uploaded []checkpoint.Segment
	first    ledger.Position // that the archive has, with no gap since
}

func newArchivedFixture(t *testing.T, seed uint64) *archivedFixture {
	f := &archivedFixture{fixture: newFixture(t, seed, 20_000), bucket: new(membucket.Bucket), first: 1}
	f.reader = archived.Reader{
		Context: t.Context(), Archive: archive.Archive{Bucket: f.bucket, Log: testLog}, Mark: 1, Cache: archived.NewCache(),
		Log: new(statemachine.Archive), Scheduler: func(_ string, choices int) int { return f.IntN(choices) },
	}
	f.builder = &archived.Builder{Geometry: f.lists.Geometry()}
	_, err := f.reader.Archive.Begin(t.Context(), archive.Origin{Mark: 1})
	f.must(err)
	return f
}

func (f *archivedFixture) view() *View {
	v := f.fixture.view()
	f.reader.Through = f.through()
	v.Archive = f.reader
	return v
}

func (f *archivedFixture) through() ledger.Position {
	if len(f.uploaded) == 0 {
		return 0
	}
	return f.uploaded[len(f.uploaded)-1].End() - 1
}

func (f *archivedFixture) grow(entries int) {
	for range entries {
		f.fixture.grow()
		f.upload()
	}
}

func (f *archivedFixture) upload() {
	if newest := f.machine.State().Checkpoint; newest.Last > f.through() {
		manifest, err := checkpoint.Read(f.machine.Storage().Blobs(), newest.Manifest)
		f.must(err)
		fresh := slices.DeleteFunc(manifest.Segments, func(s checkpoint.Segment) bool { return s.First <= f.through() })
		for _, s := range fresh {
			f.must(f.reader.Archive.Upload(f.Context(), f.machine.Storage().Blobs(), s.Ref))
		}
		f.must(f.reader.Archive.PublishSegments(f.Context(), f.reader.Log, fresh, 3))
		f.uploaded = append(f.uploaded, fresh...)
	}
}

var errDown = errors.New("the bucket is down")

// listArchive does up to some steps of the work on the archive's lists, while a share of the requests fail.
func (f *archivedFixture) listArchive(steps int, failing float64) {
	f.bucket.Fail = func(string) error { return map[bool]error{true: errDown}[f.Float64() < failing] }
	for worked := true; worked && steps > 0; steps-- {
		var err error
		if worked, err = f.builder.Step(f.Context(), f.reader.Archive, WithIDs{f.view()}, f.through()); !errors.Is(err, errDown) {
			f.must(err)
		}
	}
	f.bucket.Fail = nil
}

func (f *archivedFixture) objects(part string) []string {
	return slices.DeleteFunc(f.bucket.Names(), func(name string) bool { return !strings.Contains(name, part) })
}

// giveUp turns some adjacent segments into a recorded gap, as a pruning or `archive skip` leaves.
func (f *archivedFixture) giveUp(segments ...checkpoint.Segment) {
	f.lose(segments...)
	f.must(f.reader.Archive.PublishGap(f.Context(), segments[0].First-1, f.first, 0))
}

// lose deletes some segments from the archive.
func (f *archivedFixture) lose(segments ...checkpoint.Segment) {
	for _, s := range segments {
		f.must(f.bucket.Delete(f.Context(), f.reader.Archive.SegmentName(archive.Range{First: s.First, Last: s.End() - 1})))
		f.must(f.bucket.Delete(f.Context(), f.reader.Archive.BlobName(s.Ref)))
		f.first = s.End()
	}
}

func (f *archivedFixture) lookUp(ids ...ledger.ID) (before, after []*ledger.Record, _ error) {
	before, _, err := f.machine.Lookup(ids)
	f.must(err)
	lookup := NewLookup(before, math.MaxUint64)
	return before, lookup.Records, finish(lookup.Step, f.view)
}

// checkLookups looks up some ids that have run, and ids of the same dates that have not. It returns how many expired ids were settled.
func (f *archivedFixture) checkLookups() (settled int) {
	var ids []ledger.ID
	var want []*ledger.Record
	for range 1 + f.IntN(4) {
		if r := &f.records[f.IntN(len(f.records))]; statemachine.Dated(r.Op.ID) && !r.Op.Kind.EndsHold() {
			ids, want = append(ids, r.Op.ID, datedID(statemachine.DateOf(r.Op.ID), f.Uint64())), append(want, r, nil)
		}
	}
	before, after, err := f.lookUp(ids...)
	f.must(err)
	for i, got := range after {
		covered := f.first == 1 || statemachine.DateOf(ids[i]).Sub(time.Unix(0, f.records[f.first-1].Time)) > 6*time.Second
		mayStay := want[i] == nil && !covered || want[i] != nil && want[i].Position < f.first
		right := got == nil && want[i] == nil || got != nil && want[i] != nil && got.Digest() == want[i].Digest()
		if !right && (!mayStay || got != before[i]) {
			f.Fatalf("the look-up of %v gave %+v, want %+v; the archive begins at %d", ids[i], got, want[i], f.first)
		}
		if right && before[i] != nil && before[i].Outcome == ledger.IDExpired {
			settled++
		}
	}
	return settled
}

func (f *archivedFixture) checkRecords() {
	from, account := f.anyPosition(), pick(f.fixture, ledger.ID{}, f.accounts[0])
	got, next, err := f.view().Records(ledger.Selection{Account: account}, from, pick(f.fixture, 0, 500, 1<<20))
	if f.refusedAsGone(err, AtPosition(from), from, f.first) {
		return
	}
	want := slices.DeleteFunc(slices.Clone(f.records[from-1:next-1]), func(r ledger.Record) bool { return account != ledger.ID{} && !r.Names(account) })
	if next <= from || !slices.EqualFunc(got, want, func(a, b ledger.Record) bool { return a.Digest() == b.Digest() }) {
		f.Fatalf("a read from %d to %d gave %d records, want %d", from, next, len(got), len(want))
	}
}

func TestOldReadsAgreeWithAPlainScan(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, settled := newArchivedFixture(t, seed), 0
			for round := range 40 {
				f.grow(3)
				f.list(20)
				f.listArchive(pick(f.fixture, 0, 20, 500), pick(f.fixture, 0, 0.1))
				switch parts := f.objects("/lists.1/"); {
				case f.IntN(8) == 0:
					f.builder, f.reader.Cache = &archived.Builder{Geometry: f.lists.Geometry()}, archived.NewCache()
				case f.IntN(4) == 0 && len(parts) > 0:
					f.bucket.Object(pick(f.fixture, parts...))[9] ^= 1
				case seed%2 == 0 && round > 25 && f.first == 1:
					f.giveUp(f.uploaded[:len(f.uploaded)/4]...)
					f.must(archived.Prune(t.Context(), f.reader.Archive, f.first))
					f.reader.Cache = archived.NewCache()
				}
				f.checkStatement(f.view, f.first)
				if round%4 == 3 {
					f.checkActivity(f.view, f.first)
				}
				f.checkRecords()
				settled += f.checkLookups()
			}
			if settled == 0 {
				t.Error("no expired id was settled")
			}
		})
	}
}

// The id was in doubt when it was looked up. It has run and expired before the archive is searched.
func TestTheArchiveAddsNoRecordFromAfterALookUpsPosition(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	f.listArchive(1<<30, 0)
	isDated := func(r ledger.Record) bool { return !r.Op.Kind.EndsHold() && statemachine.DatedNear(r.Op.ID, r.Time) }
	ran := f.records[slices.IndexFunc(f.records, isDated)]
	for _, at := range []ledger.Position{ran.Position - 1, ran.Position} {
		lookup := NewLookup([]*ledger.Record{{Outcome: ledger.IDInDoubt, Op: ledger.Op{ID: ran.Op.ID}}}, at)
		f.must(finish(lookup.Step, f.view))
		if got := lookup.Records[0]; (got != nil && got.Position == ran.Position) != (at == ran.Position) {
			t.Errorf("as of position %d, the record at %d is given as %+v", at, ran.Position, got)
		}
	}
}

func TestAGapInTheArchiveSettlesNothingBeforeIt(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	lost := f.uploaded[len(f.uploaded)/4 : len(f.uploaded)/3]
	f.giveUp(lost...)
	f.listArchive(1<<30, 0)
	unsettled := 0
	for _, r := range f.records[lost[0].First-1 : f.first-1] {
		_, after, err := f.lookUp(r.Op.ID)
		if err != nil || after[0] == nil {
			t.Fatalf("the id at position %d is said to have never run: %v", r.Position, err)
		} else if after[0].Outcome == ledger.IDExpired {
			unsettled++
		}
	}
	if unsettled == 0 {
		t.Error("no expired id ran in the gap")
	}
	for range 100 {
		f.checkLookups()
	}
	statement := NewStatement(f.anchor(f.accounts[0]), AtPosition(1), AtPosition(5), PageLimits{10, 1000})
	f.refusedAsGone(finish(statement.Step, f.view), AtPosition(1), 1, f.first)
}

func TestALostDescriptorIsNamedAndNeverTakenForAGap(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	lost := f.uploaded[len(f.uploaded)/4 : len(f.uploaded)/3]
	f.lose(lost...)
	name, anchor := f.reader.Archive.SegmentName(archive.Range{First: lost[0].First, Last: f.first - 1}), f.anchor(f.accounts[0])
	_, _, recordsErr := f.view().Records(ledger.Selection{}, lost[0].First, 0)
	for i, err := range []error{
		recordsErr,
		finish(NewStatement(anchor, Point{}, AtPosition(f.first+5), PageLimits{10, 1000}).Step, f.view),
		finish(NewPastBalance(anchor, AtPosition(1)).Step, f.view),
	} {
		if !archive.IsLost(err) || !strings.Contains(err.Error(), name) {
			t.Fatalf("read %d gave %v, which does not name %s", i, err, name)
		}
	}
	for _, r := range f.records[lost[0].First-1 : f.first-1] {
		if _, after, err := f.lookUp(r.Op.ID); err == nil && after[0] == nil {
			t.Fatalf("the id at position %d is said to have never run", r.Position)
		}
	}
}

func TestAPrunedTimeIsNeverTakenForALaterOne(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	at := AtTime(f.records[f.uploaded[len(f.uploaded)/8].First].Time)
	read := func() (Cursor, error) {
		past := NewPastBalance(f.anchor(f.accounts[0]), at)
		err := finish(past.Step, f.view)
		return past.Cursor, err
	}
	want, err := read() // which fills the cache, as a pruning finds it
	f.must(err)
	f.giveUp(f.uploaded[:len(f.uploaded)/4]...)
	got, err := read()
	if _, expired := errors.AsType[*storage.ExpiredError](err); !expired && got != want {
		t.Errorf("after a pruning the balance is %+v (%v), and it was %+v", got, err, want)
	}
}

func TestReadsResumeOnceADescriptorIsMended(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	needed := slices.IndexFunc(f.uploaded, func(s checkpoint.Segment) bool { return s.End() > f.records[500].Position })
	for _, damaged := range []bool{true, false} {
		f.bucket.Object(f.objects("/segments/")[needed])[30] ^= 1
		err := finish(NewPastBalance(f.anchor(f.accounts[0]), AtTime(f.records[500].Time)).Step, f.view)
		if damaged && !archive.IsLost(err) || !damaged && err != nil {
			t.Fatalf("the read gave %v; the descriptor is damaged: %t", err, damaged)
		}
	}
}

func TestASearchByTimeIsRightOrFailsWhicheverDescriptorIsDamaged(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	names := f.objects("/segments/")
	for i := 0; i < len(names); i += 29 {
		f.bucket.Object(names[i])[30] ^= 1
		for j, want := range f.uploaded {
			rounds := 0
			inTurn := func(pieces int, do func(int)) {
				rounds++
				for piece := range pieces {
					do(piece)
				}
			}
			time := f.records[want.End()-2].Time - 1
			got, _, err := f.reader.Archive.SearchTime(t.Context(), time, inTurn)
			right := err == nil && got.LastTime > time && (got.First == 1 || f.records[got.First-2].Time <= time)
			if besideDamage := i-1 <= j && j <= i+2; !right && !(besideDamage && archive.IsLost(err)) || rounds > 8 {
				t.Fatalf("with descriptor %d damaged, the search for segment %d gave %v and %v, in %d rounds", i, j, got.Range, err, rounds)
			}
		}
		f.bucket.Object(names[i])[30] ^= 1
	}
}

func TestAnArchiveThatHasNotBegunProvesNoAbsence(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	f.reader.Archive.Log[0]++ // as after a restore
	f.reader.Mark = 0
	read := func() error { return finish(NewPastBalance(f.anchor(f.accounts[0]), AtPosition(500)).Step, f.view) }
	if err := read(); err == nil || errors.As(err, new(*storage.ExpiredError)) {
		t.Errorf("before the restored log's first upload, the read gave %v", err)
	}
	_, err := f.reader.Archive.Begin(t.Context(), archive.Origin{Mark: 2, Predecessor: testLog.String(), Shared: f.through()})
	f.must(err)
	f.reader.Mark = 2
	f.must(read())
}

func TestAnOutageIsNeverTakenForAnAbsence(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	f.listArchive(1<<30, 0)
	for name, broken := range map[string]*membucket.Bucket{"down": {Fail: func(string) error { return errDown }}, "unmounted": {}} {
		f.reader.Archive.Bucket, f.reader.Cache = broken, archived.NewCache()
		old, anchor := f.records[500], f.anchor(f.accounts[0])
		_, _, recordsErr := f.view().Records(ledger.Selection{}, old.Position, 0)
		for i, err := range []error{
			recordsErr,
			finish(NewLookup([]*ledger.Record{{Outcome: ledger.IDExpired, Op: ledger.Op{ID: datedID(time.Unix(0, old.Time), 1)}}}, math.MaxUint64).Step, f.view),
			finish(NewPastBalance(anchor, AtTime(old.Time)).Step, f.view),
			finish(NewPastBalance(anchor, AtPosition(old.Position)).Step, f.view),
		} {
			if _, expired := errors.AsType[*storage.ExpiredError](err); expired || err == nil {
				t.Errorf("while the bucket is %s, read %d gave %v", name, i, err)
			}
		}
	}
}

func TestListsSpareMostRequestsToTheBucket(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(400)
	requests := func() (count int) {
		f.reader.Cache, f.bucket.Fail = archived.NewCache(), func(string) error { count++; return nil }
		f.must(finish(NewPastBalance(f.anchor(f.accounts[0]), AtPosition(0)).Step, f.view))
		return count
	}
	without := requests()
	f.listArchive(1<<30, 0.05)
	if with := requests(); with > without/3 {
		t.Errorf("a past balance took %d requests with lists, and %d without", with, without)
	}
}

// The first reads leave the last expired record in the cache, so the later ones need not fetch anything to reach an answer.
func TestAWarmCacheHidesNoAbsence(t *testing.T) {
	for name, fault := range map[string]func(*archivedFixture){
		"unmounted":  func(f *archivedFixture) { f.reader.Archive.Bucket = new(membucket.Bucket) },
		"went back":  func(f *archivedFixture) { f.lose(f.uploaded[1:]...) },
		"has a hole": func(f *archivedFixture) { f.lose(f.uploaded[1 : len(f.uploaded)/2]...) },
	} {
		f := newArchivedFixture(t, 1)
		f.grow(150)
		for p := ledger.Position(1); p < f.machine.State().Oldest; p++ {
			_, err := f.view().recordsAt(p)
			f.must(err)
		}
		fault(f)
		old := f.records[f.uploaded[len(f.uploaded)/4].First]
		for i, err := range []error{
			finish(NewLookup([]*ledger.Record{{Outcome: ledger.IDExpired, Op: ledger.Op{ID: datedID(time.Unix(0, old.Time), 1)}}}, math.MaxUint64).Step, f.view),
			finish(NewPastBalance(f.anchor(f.accounts[0]), AtTime(old.Time)).Step, f.view),
		} {
			if _, expired := errors.AsType[*storage.ExpiredError](err); expired || err == nil {
				t.Errorf("the bucket %s, and read %d gave %v", name, i, err)
			}
		}
	}
}

func TestALostEndOfTheArchiveIsNotExpired(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	f.lose(f.uploaded[1:]...)
	if _, _, err := f.view().Records(ledger.Selection{}, f.uploaded[1].First, 0); !archive.IsLost(err) {
		t.Errorf("the read gave %v", err)
	}
}

func TestACheckNamesEveryListWithADamagedOrMissingPart(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	f.listArchive(1<<30, 0)
	wantProblems := func(count int, after string) {
		problems, err := archived.CheckLists(t.Context(), f.reader.Archive, archive.Range{First: 1, Last: f.through()})
		if err != nil || len(problems) != count {
			t.Fatalf("after %s, the problems are %v, %v", after, problems, err)
		}
	}
	wantProblems(0, "no fault")
	parts := f.objects("/lists.1/")
	for _, name := range parts {
		data := f.bucket.Object(name)
		data[len(data)-9] ^= 1
		wantProblems(1, "damage to "+name)
		data[len(data)-9] ^= 1
	}
	f.must(f.bucket.Delete(t.Context(), parts[0]))
	wantProblems(1, "the loss of "+parts[0])
	f.must(f.reader.Archive.RecordGap(t.Context(), archive.Gap{Range: archive.Range{First: 1, Last: f.through()}}))
	wantProblems(0, "a pruning that has left the lists' descriptors")
}

// Another branch of the log may have written such a segment.
func TestNoSegmentIsReadThatTheLogHasNotVerified(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	f.listArchive(1<<30, 0)
	v := f.view()
	f.reader.Through, f.reader.Cache = f.uploaded[0].End()-1, archived.NewCache()
	v.Archive = f.reader
	_, _, err := v.Records(ledger.Selection{}, 1, 0)
	f.must(err)
	if _, _, err := v.Records(ledger.Selection{}, f.reader.Through+1, 0); err == nil {
		t.Error("a record beyond the log's progress was read")
	}
	if list, err := f.reader.List(1); err != nil || list != nil && list.Last > f.reader.Through {
		t.Errorf("the list is %v, %v", list, err)
	}
}

func TestAPastBalanceOfAQuietLogDoesNotFetchEverySegment(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(400)
	f.builder.Geometry.LeafWidth = 1 << 16 // as in a server, so that this history fills no list
	f.listArchive(1<<30, 0)
	requests := 0
	f.bucket.Fail = func(name string) error {
		if strings.Contains(name, "/blobs/") {
			requests++
		}
		return nil
	}
	f.must(finish(NewPastBalance(f.anchor(f.accounts[0]), AtPosition(0)).Step, f.view))
	if requests >= len(f.uploaded) {
		t.Errorf("a past balance took %d requests, in %d segments", requests, len(f.uploaded))
	}
}
