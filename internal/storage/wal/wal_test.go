package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, disk vfs.FS, base vsr.Base, fileBytes int64) (*Log, vsr.Disk) {
	t.Helper()
	l, found, err := Open(disk, base, Options{FileBytes: fileBytes})
	check(t, err)
	return l, found
}

// chain returns n entries that follow a point, each committing the one before.
func chain(after vsr.Point, n, bodyBytes int) (entries []*vsr.Entry) {
	body := bytes.Repeat([]byte("x"), bodyBytes)
	for range n {
		e := vsr.Entry{Point: vsr.Point{Index: after.Index + 1, View: after.View}, Parent: after.Hash, Kind: vsr.KindOperations, Commit: after.Index}.Seal(body)
		entries, after = append(entries, e), e.Point
	}
	return entries
}

func prepare(t testing.TB, l *Log) {
	for l.Due() {
		check(t, l.Prepare())
	}
}

func flip(t *testing.T, disk vfs.FS, name string, offset int64) {
	file, err := disk.Open(name, vfs.Cached)
	check(t, err)
	b := make([]byte, 1)
	_, err = file.ReadAt(b, offset)
	check(t, err)
	_, err = file.WriteAt([]byte{b[0] ^ 0x10}, offset)
	check(t, err)
}

// Every byte of one write is damaged in turn, with the checkpoint in its middle.
func TestDamageCostsOnlyWhatItMust(t *testing.T) {
	disk, entries := memfs.New(), chain(vsr.Point{View: 1}, 6, 7)
	l, _ := open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{Entries: entries}))
	for i, p := range l.locations {
		for offset := p.offset; offset < p.offset+int64(frameHeaderBytes+p.size); offset++ {
			damaged := disk.Clone()
			flip(t, damaged, p.file.name, offset)
			again, found := open(t, damaged, baseOf(entries[:3]), 0)
			first, last, stranded := vsr.Index(i+2), vsr.Index(6), 0
			if i >= 3 {
				first, last, stranded = 1, vsr.Index(i), 5-i
			}
			if again.First() != first || found.Head().Index != last || again.Stranded() != stranded {
				t.Fatalf("byte %d, in entry %d: found [%d, %v] and %d stranded", offset, i+1, again.First(), found.Head(), again.Stranded())
			}
		}
	}
}

// A replica may leave a branch, and then be given a checkpoint that is on it.
func TestCheckpointDoesNotReviveReplacedEntries(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 4096)
	first := chain(vsr.Point{View: 1}, 1, 0)
	second := vsr.Entry{Point: vsr.Point{Index: 2, View: 1}, Parent: first[0].Hash, Kind: vsr.KindNoop}.Seal()
	check(t, l.Write(vsr.Write{Entries: append(first, second)}))
	check(t, l.Write(vsr.Write{Entries: chain(vsr.Point{View: 2}, 1, 0)}))
	eachCut(disk, 50, func(disk vfs.FS) error {
		_, _, err := Open(disk, baseOf(first), Options{})
		return err
	}, func(disk vfs.FS) {
		if _, found := open(t, disk, baseOf(first), 0); found.Head() != first[0].Point {
			t.Fatalf("the log ends at %v", found.Head())
		}
	})
}

// eachCut cuts the power at each disk call of an action in turn, and then after
// it, and shows many of the disks that each cut could leave.
func eachCut(disk *memfs.FS, samples int, act func(vfs.FS) error, examine func(vfs.FS)) {
	rng := rand.New(rand.NewPCG(1, 0))
	for calls, err := 0, errCrash; errors.Is(err, errCrash); calls++ {
		failing := disk.Clone()
		failing.FailAfter(calls, errCrash)
		err = act(failing)
		for range samples {
			examine(failing.Crash(rng))
		}
	}
}

// It takes thousands of cuts to garble both copies of a hard state at once.
func TestTornHardStateLeavesThePreviousVersion(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1}}))
	check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 2}}))
	l.control.file = unsynced{l.control.file}
	check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 3}}))
	rng := rand.New(rand.NewPCG(1, 0))
	for range 40_000 {
		control, err := readControl(disk.Crash(rng))
		check(t, err)
		if control.state.hardState.View < 2 {
			t.Fatalf("the view fell to %d", control.state.hardState.View)
		}
	}
}

type unsynced struct{ vfs.File }

func (unsynced) Sync() error { return nil }

// interrupted runs a function in the middle of the next SyncDir.
type interrupted struct {
	vfs.FS
	during func()
}

func (i *interrupted) SyncDir(dir string) error {
	if during := i.during; during != nil {
		i.during = nil
		during()
	}
	return i.FS.SyncDir(dir)
}

func TestSpareThatWasOvertakenIsRenumbered(t *testing.T) {
	disk, entries := &interrupted{FS: memfs.New()}, chain(vsr.Point{}, 2, 0)
	l, _ := open(t, disk, vsr.Base{}, 4096)
	disk.during = func() { check(t, l.Write(vsr.Write{Entries: entries[:1]})) }
	prepare(t, l)
	check(t, l.Write(vsr.Write{Entries: entries[1:]}))
	if _, found := open(t, disk, vsr.Base{}, 4096); found.Head() != entries[1].Point {
		t.Fatalf("the log ends at %v", found.Head())
	}
}

func TestMisdirectedWriteIsDamageNotData(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 0)
	for _, e := range chain(vsr.Point{}, 3, 0) {
		check(t, l.Write(vsr.Write{Entries: []*vsr.Entry{e}}))
	}
	block := vfs.Aligned(vfs.BlockSize)
	_, readErr := l.current.ReadAt(block, 2*vfs.BlockSize)
	_, writeErr := l.current.WriteAt(block, vfs.BlockSize)
	check(t, errors.Join(readErr, writeErr))
	if got, err := l.Read(1, 1<<20); len(got) != 1 || err != nil {
		t.Errorf("up to the damage: %d entries, %v", len(got), err)
	}
	if got, err := l.Read(2, 1<<20); !errors.Is(err, ErrDamaged) {
		t.Errorf("at the damage: %d entries, %v", len(got), err)
	}
}

func TestResetIsFinalEvenIfTheOldLogWouldJoin(t *testing.T) {
	disk, entries := memfs.New(), chain(vsr.Point{}, 5, 0)
	l, _ := open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{Entries: entries}))
	check(t, l.Write(vsr.Write{Reset: &entries[2].Point}))
	if _, found := open(t, disk.Clone(), baseOf(entries[:3]), 0); found.Head() != entries[2].Point {
		t.Fatalf("the log ends at %v", found.Head())
	}
}

// A free file that takes a new number still holds intact frames.
func TestRecycledFileShowsNoOldFrames(t *testing.T) {
	disk, entries := memfs.New(), chain(vsr.Point{}, 5, 0)
	l, _ := open(t, disk, vsr.Base{}, 4096)
	check(t, l.Write(vsr.Write{Entries: entries}))
	check(t, l.Write(vsr.Write{Reset: &entries[2].Point}))
	prepare(t, l)
	if data, _ := vfs.ReadFile(disk, l.spare.name); !bytes.Contains(data, entries[3].Encoded()) {
		t.Fatal("the file was not reused")
	}
	if _, found := open(t, disk.Clone(), baseOf(entries[:3]), 4096); found.Head() != entries[2].Point {
		t.Fatalf("the log ends at %v", found.Head())
	}
}

func TestShrinkFreesSpaceAndLosesNoEntry(t *testing.T) {
	disk, entries := memfs.New(), chain(vsr.Point{}, 8, 3000)
	l, _ := open(t, disk, vsr.Base{}, 4096)
	for i := range 7 {
		check(t, l.Write(vsr.Write{Entries: entries[i : i+1]}))
	}
	check(t, l.Trim(4))
	before := disk.Bytes()
	for l.Shrinkable() {
		check(t, l.Shrink())
	}
	if disk.Bytes() >= before {
		t.Errorf("the log took %d bytes, and now takes %d", before, disk.Bytes())
	}
	check(t, l.Write(vsr.Write{Entries: entries[7:]}))
	if _, found := open(t, disk.Clone(), baseOf(entries[:4]), 4096); found.Head() != entries[7].Point {
		t.Fatalf("the log ends at %v", found.Head())
	}
}

func TestLostHardStateMeansNoHistory(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 9, EverSeated: true}, Entries: chain(vsr.Point{View: 7}, 1, 0)}))
	check(t, disk.Remove(controlName))
	if _, found := open(t, disk.Clone(), vsr.Base{}, 0); found.HardState != (vsr.HardState{View: 7}) || len(found.Tail) != 1 {
		t.Fatalf("found %+v", found)
	}
}

func TestWriteRefusesAndStaysFailed(t *testing.T) {
	entries := chain(vsr.Point{}, 4, 0)
	for name, bad := range map[string][]*vsr.Entry{
		"gap": entries[2:], "inner gap": {entries[1], entries[3]}, "other parent": chain(vsr.Point{Index: 1}, 1, 0), "full disk": entries[1:],
	} {
		disk := memfs.New()
		l, _ := open(t, disk, vsr.Base{}, vfs.BlockSize) // so that each write needs more space
		check(t, l.Write(vsr.Write{Entries: entries[:1]}))
		if name == "full disk" {
			disk.SetCapacity(disk.Bytes())
		}
		if err := l.Write(vsr.Write{Entries: bad}); err == nil || errors.Is(err, syscall.ENOSPC) != (name == "full disk") {
			t.Errorf("%s: got %v", name, err)
		}
		disk.SetCapacity(0)
		if l.Write(vsr.Write{Entries: entries[1:]}) == nil || l.Last() != 1 {
			t.Errorf("%s: the log went on after a failure", name)
		}
	}
}

func TestSteadyWritesCostTwoCallsAndBoundedSpace(t *testing.T) {
	disk, head := memfs.New(), vsr.Point{}
	l, _ := open(t, disk, vsr.Base{}, 64<<10)
	hardState := vsr.HardState{View: 1}
	check(t, l.Write(vsr.Write{HardState: hardState}))
	const window = 100
	for i := range 20 * window {
		prepare(t, l)
		entries, calls, size := chain(head, 3, 1000), disk.Calls(), disk.Bytes()
		file := l.current
		check(t, l.Write(vsr.Write{HardState: hardState, Entries: entries}))
		head = entries[2].Point
		if l.current != file {
			calls += 3 // two copies of the new file's number, and a sync
		}
		if disk.Calls() != calls+2 || disk.Bytes() != size {
			t.Fatalf("write %d made %d calls and took %d new bytes", i, disk.Calls()-calls, disk.Bytes()-size)
		}
		if i%window == 0 && i > 0 {
			check(t, l.Trim(head.Index-3*window))
		}
		if disk.Bytes() > 3*window*vfs.BlockSize {
			t.Fatalf("%d bytes on disk after write %d", disk.Bytes(), i)
		}
	}
}

func TestAHeavyLogWritesNoZerosAhead(t *testing.T) {
	const fileBytes, writes = 1 << 20, 200
	disk, head := memfs.New(), vsr.Point{}
	l, _ := open(t, disk, vsr.Base{}, fileBytes)
	write := func(bodyBytes int) (ahead int64) {
		before := disk.Bytes()
		prepare(t, l)
		ahead = disk.Bytes() - before
		entries := chain(head, 1, bodyBytes)
		check(t, l.Write(vsr.Write{Entries: entries}))
		head = entries[0].Point
		return ahead
	}
	for i := range writes {
		if ahead := write(4 * heavyWriteBytes); i > writes/2 && ahead > 0 {
			t.Fatalf("%d bytes of zeros came before write %d", ahead, i)
		}
	}
	if len(l.files) > 2*writes*4*heavyWriteBytes/fileBytes {
		t.Errorf("%d writes took %d files", writes, len(l.files))
	}
	var ahead int64
	for range 4 * fileBytes / vfs.BlockSize {
		ahead += write(100)
	}
	if again, _ := open(t, disk.Clone(), vsr.Base{}, fileBytes); ahead == 0 || again.Last() != head.Index {
		t.Errorf("small writes got %d bytes of zeros, and %d of %d entries were found again", ahead, again.Last(), head.Index)
	}
}

func TestInspectChangesNothing(t *testing.T) {
	disk, entries := memfs.New(), chain(vsr.Point{}, 5, 0)
	if report, err := Inspect(disk, vsr.Base{}); err != nil || report.Files != 0 {
		t.Fatalf("a blank disk gave %+v, %v", report, err)
	}
	l, _ := open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1}, Entries: entries}))
	flip(t, disk, l.current.name, l.locations[2].offset)
	for range 2 {
		if report, err := Inspect(disk, vsr.Base{}); err != nil || report.Disk.Head().Index != 2 || report.Stranded != 2 || report.HardStateCopies != 2 {
			t.Fatalf("got %+v, %v", report, err)
		}
	}
}

// On a real disk, with readers at the very edge of what is being reused.
func TestConcurrentWritesReadsAndTrims(t *testing.T) {
	disk, err := vfs.OS(t.TempDir())
	check(t, err)
	l, _ := open(t, disk, vsr.Base{}, 32<<10)
	entries := chain(vsr.Point{}, 600, 3000)
	var done atomic.Bool
	var lanes sync.WaitGroup
	beside := func(step func() error) {
		lanes.Go(func() {
			for !done.Load() {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	beside(func() error { return errors.Join(l.Trim(max(l.Last(), 20)-20), l.Prepare()) })
	beside(func() error {
		from := l.First() + vsr.Index(rand.IntN(3))
		got, err := l.Read(from, 50_000)
		for i, e := range got {
			if e.Point != entries[int(from)+i-1].Point {
				return errors.New("read the wrong entry")
			}
		}
		if errors.Is(err, ErrTrimmed) {
			return nil
		}
		return err
	})
	for i := 0; i < len(entries) && err == nil; i += 2 {
		err = l.Write(vsr.Write{Entries: entries[i : i+2]})
	}
	done.Store(true)
	lanes.Wait()
	check(t, errors.Join(err, l.Close()))

	l, found := open(t, disk, baseOf(entries[:580]), 32<<10)
	check(t, l.Close())
	if found.Head() != entries[599].Point {
		t.Fatalf("the log ends at %v", found.Head())
	}
}

// FuzzOpen gives Open any two files. It must succeed, and leave a log that reads
// back whole and can be added to.
func FuzzOpen(f *testing.F) {
	disk := memfs.New()
	l, _ := open(f, disk, vsr.Base{}, 0)
	check(f, l.Write(vsr.Write{HardState: vsr.HardState{View: 3}, Entries: chain(vsr.Point{}, 3, 9)}))
	name := l.current.name
	log, _ := vfs.ReadFile(disk, name)
	control, _ := vfs.ReadFile(disk, controlName)
	f.Add(log[:400], control[vfs.BlockSize:][:controlBytes])

	f.Fuzz(func(t *testing.T, log, control []byte) {
		disk := memfs.New()
		check(t, errors.Join(disk.MkdirAll(dir), vfs.WriteFileAtomic(disk, name, log), vfs.WriteFileAtomic(disk, controlName, control)))
		l, found := open(t, disk, vsr.Base{}, 4096)
		if got, err := l.Read(1, 1<<30); err != nil || len(got) != int(found.Head().Index) {
			t.Fatalf("read %d entries of %v: %v", len(got), found.Head(), err)
		}
		more := chain(found.Head(), 1, 0)
		check(t, l.Write(vsr.Write{HardState: found.HardState, Entries: more}))
		_, found = open(t, disk.Clone(), vsr.Base{}, 4096)
		if found.Head() != more[0].Point {
			t.Fatalf("the log ends at %v", found.Head())
		}
	})
}

// A restart leaves the files before its checkpoint unread, but keeps them for one that
// has to fall back on the checkpoint before.
func TestOpenReadsOnlyFromTheCheckpointOn(t *testing.T) {
	disk, entries := memfs.New(), chain(vsr.Point{}, 100, 3000)
	l, _ := open(t, disk, vsr.Base{}, 32<<10)
	for i := range entries {
		prepare(t, l)
		check(t, l.Write(vsr.Write{Entries: entries[i : i+1]}))
	}
	for _, covered := range []int{97, 80, 81, 40, 0} {
		disk = disk.Clone()
		l, found := open(t, disk, baseOf(entries[:covered]), 32<<10)
		const perFile = 8
		if first := int(l.First()); found.Head() != entries[99].Point || first > covered+1 || first <= covered-perFile {
			t.Errorf("with a checkpoint at %d, the log runs from %d to %v", covered, first, found.Head())
		}
		prepare(t, l)
	}
}

func TestInspectNoticesThatOnlyTheNewestFileIsMissing(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 4096)
	for _, e := range chain(vsr.Point{View: 1}, 3, 3000) {
		check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1, EverSeated: true}, Entries: []*vsr.Entry{e}}))
		prepare(t, l) // the spare is a later file, but has no entries
		partial := disk.Clone()
		if lacksFiles(t, partial) {
			t.Fatalf("a whole log of %d files is said to lack one", len(l.files))
		}
		check(t, partial.Remove(l.current.name))
		if !lacksFiles(t, partial) {
			t.Errorf("the last of %d files is not missed", len(l.files))
		}
	}
}

func TestInspectNoticesThatTheNewestFileIsZeroed(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 8192)
	for _, e := range chain(vsr.Point{View: 1}, 5, 3000) {
		check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1, EverSeated: true}, Entries: []*vsr.Entry{e}}))
		prepare(t, l) // the spare is all zeros too
		zeroed := disk.Clone()
		whole := !lacksFiles(t, zeroed)
		file, err := zeroed.Open(l.current.name, vfs.Direct)
		check(t, err)
		_, err = file.WriteAt(vfs.Aligned(int(l.offset)), 0)
		check(t, err)
		if noticed := lacksFiles(t, zeroed); !whole || !noticed {
			t.Errorf("after entry %d, the whole log passes: %t, and the zeros are noticed: %t", e.Index, whole, noticed)
		}
	}
}

// The checkpoint may be anywhere, so the replay may skip the newest file, or keep none of its entries.
func TestNoPowerCutLooksLikeAZeroedFile(t *testing.T) {
	entries, hardState := chain(vsr.Point{View: 1}, 7, 3000), vsr.HardState{View: 1}
	eachCut(memfs.New(), 5, func(disk vfs.FS) error {
		l, _, err := Open(disk, vsr.Base{}, Options{FileBytes: 8192})
		for _, first := range []int{0, 2, 1, 3} { // the third write replaces entries
			if err == nil {
				err = l.Prepare()
			}
			if err == nil {
				err = l.Write(vsr.Write{HardState: hardState, Entries: entries[first : first+2]})
			}
		}
		return err
	}, func(disk vfs.FS) {
		var base vsr.Base
		for _, e := range entries {
			report, err := Inspect(disk, base)
			check(t, err)
			if report.LacksNewestFile {
				t.Fatalf("with a checkpoint at entry %d, got %+v", base.Index, report)
			}
			base.Advance(e)
		}
	})
}

// lacksFilesIfHalved writes some entries to one file, and inspects a copy that has only half of that file's entries.
func lacksFilesIfHalved(t *testing.T, prepared bool) bool {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 64<<10)
	if prepared {
		prepare(t, l)
	}
	for _, e := range chain(vsr.Point{View: 1}, 4, 3000) {
		check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1, EverSeated: true}, Entries: []*vsr.Entry{e}}))
	}
	partial := disk.Clone()
	file, err := partial.Open(l.current.name, vfs.Direct)
	check(t, err)
	check(t, file.Truncate(l.offset/2))
	return lacksFiles(t, partial)
}

func TestInspectNoticesThatTheNewestFileIsCutShort(t *testing.T) {
	if !lacksFilesIfHalved(t, true) {
		t.Error("the last entries are not missed")
	}
}

// An earlier build trims the newest file when it opens the log, and leaves the file's size in the control file as it was.
func TestAFileThatAnEarlierBuildHasTrimmedIsNotCutShort(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 64<<10)
	prepare(t, l)
	check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1}, Entries: chain(vsr.Point{View: 1}, 3, 3000)}))
	check(t, l.current.Truncate(l.locations[2].end()))
	if lacksFiles(t, disk) {
		t.Error("a file with all of its entries is said to be cut short")
	}
}

func TestInspectNoticesThatAGrowingFileIsCutShort(t *testing.T) {
	if !lacksFilesIfHalved(t, false) {
		t.Error("the last entries are not missed")
	}
}

// The file is extended several times, and the last write takes it beyond its full size.
func TestEveryCutOfAGrowingFileIsNoticed(t *testing.T) {
	const fileBytes, bodyBytes = 4 << 20, 300 << 10
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, fileBytes)
	entries := chain(vsr.Point{View: 1}, fileBytes/bodyBytes+1, bodyBytes)
	for _, e := range entries {
		check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1}, Entries: []*vsr.Entry{e}}))
		checkThatACutIsNoticed(t, l, disk)
	}
	if len(l.files) != 1 || l.control.version > 5 {
		t.Errorf("%d writes took %d files, and %d versions of the control file", len(entries), len(l.files), l.control.version)
	}
}

func TestAFileGrowsByEachWriteIfTheDiskHasNoRoomForMore(t *testing.T) {
	disk := memfs.New()
	disk.SetCapacity((controlBlocks + 3) * vfs.BlockSize)
	l, _ := open(t, disk, vsr.Base{}, 0)
	for _, e := range chain(vsr.Point{View: 1}, 3, 3000) {
		check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1}, Entries: []*vsr.Entry{e}}))
		checkThatACutIsNoticed(t, l, disk)
	}
}

// checkThatACutIsNoticed inspects a whole copy of a disk, and a copy that lacks the last block written.
func checkThatACutIsNoticed(t *testing.T, l *Log, disk *memfs.FS) {
	t.Helper()
	partial := disk.Clone()
	whole := !lacksFiles(t, partial)
	file, err := partial.Open(l.current.name, vfs.Direct)
	check(t, err)
	check(t, file.Truncate(l.offset-vfs.BlockSize))
	if noticed := lacksFiles(t, partial); !whole || !noticed {
		t.Fatalf("after entry %d, the whole file passes: %t, and the cut is noticed: %t", l.Last(), whole, noticed)
	}
}

func TestNoPowerCutWhileAFileGrowsLooksLikeACut(t *testing.T) {
	entries := chain(vsr.Point{View: 1}, 4, 9000)
	var acknowledged vsr.Index
	eachCut(memfs.New(), 20, func(disk vfs.FS) error {
		acknowledged = 0
		l, _, err := Open(disk, vsr.Base{}, Options{FileBytes: 32 << 10})
		for i := 0; i < len(entries) && err == nil; i++ {
			err = l.Write(vsr.Write{HardState: vsr.HardState{View: 1}, Entries: entries[i : i+1]})
			acknowledged = l.Last()
		}
		return err
	}, func(disk vfs.FS) {
		before := lacksFiles(t, disk)
		l, _ := open(t, disk, vsr.Base{}, 32<<10)
		if after := lacksFiles(t, disk); before || after || l.Last() < acknowledged {
			t.Fatalf("%d of %d entries are left; a cut is reported before Open: %t, and after Open: %t", l.Last(), acknowledged, before, after)
		}
	})
}

func TestNoPowerCutLooksLikeAMissingFile(t *testing.T) {
	entries, hardState := chain(vsr.Point{View: 1}, 3, 3000), vsr.HardState{View: 1}
	eachCut(memfs.New(), 20, func(disk vfs.FS) error {
		l, _, err := Open(disk, vsr.Base{}, Options{FileBytes: 4096})
		if err == nil {
			err = l.Write(vsr.Write{HardState: hardState})
		}
		for i := 0; i < len(entries) && err == nil; i++ {
			err = l.Write(vsr.Write{HardState: hardState, Entries: entries[i : i+1]})
		}
		if err == nil {
			err = l.Write(vsr.Write{HardState: hardState, Reset: &entries[2].Point})
		}
		return err
	}, func(disk vfs.FS) {
		before := lacksFiles(t, disk)
		open(t, disk, vsr.Base{}, 4096)
		if after := lacksFiles(t, disk); before || after {
			t.Fatalf("a file is missed before Open: %t, and after Open: %t", before, after)
		}
	})
}

// Each file holds one write of two entries. A checkpoint makes the files that it covers needless.
func TestInspectNoticesEveryLostFileThatTheLogNeeds(t *testing.T) {
	disk, entries := memfs.New(), chain(vsr.Point{View: 1}, 8, 3000)
	l, _ := open(t, disk, vsr.Base{}, 4096)
	for write := range slices.Chunk(entries, 2) {
		check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1, EverSeated: true}, Entries: write}))
	}
	losses := map[string]func(disk vfs.FS, name string) error{
		"missing":   vfs.FS.Remove,
		"empty":     func(disk vfs.FS, name string) error { return cutTo(disk, name, 0) },
		"cut short": func(disk vfs.FS, name string) error { return cutTo(disk, name, vfs.BlockSize) },
	}
	for loss, lose := range losses {
		for i, file := range l.files[:len(l.files)-1] {
			for covered := range len(entries) {
				partial, base := disk.Clone(), vsr.Base{}
				check(t, lose(partial, file.name))
				for _, e := range entries[:covered] {
					base.Advance(e)
				}
				report, err := Inspect(partial, base)
				check(t, err)
				if needed := covered < 2*(i+1); report.LacksFiles() != needed {
					t.Errorf("file %d is %s, a checkpoint covers %d entries, and the report is %+v", i, loss, covered, report)
				}
			}
		}
	}
}

func cutTo(disk vfs.FS, name string, size int64) error {
	file, err := disk.Open(name, vfs.Direct)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Close())
}

// A torn write strands entries too, even if it is the first write to its file.
func TestNoTornWriteLooksLikeALostFile(t *testing.T) {
	entries, stranded := chain(vsr.Point{View: 1}, 12, 3000), 0
	eachCut(memfs.New(), 20, func(disk vfs.FS) error {
		l, _, err := Open(disk, vsr.Base{}, Options{FileBytes: 4096})
		for i := 0; i < len(entries) && err == nil; i += 4 {
			err = l.Write(vsr.Write{HardState: vsr.HardState{View: 1}, Entries: entries[i : i+4]})
		}
		return err
	}, func(disk vfs.FS) {
		report, err := Inspect(disk, vsr.Base{})
		check(t, err)
		stranded += report.Stranded
		if report.LacksOlderFile {
			t.Fatalf("got %+v", report)
		}
	})
	if stranded == 0 {
		t.Error("no power cut has stranded an entry")
	}
}

func lacksFiles(t *testing.T, disk vfs.FS) bool {
	report, err := Inspect(disk, vsr.Base{})
	check(t, err)
	return report.LacksFiles()
}

func TestNoPowerCutDuringOpenLooksLikeAFileCutShort(t *testing.T) {
	written := memfs.New()
	l, _ := open(t, written, vsr.Base{}, 64<<10)
	prepare(t, l)
	check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1}, Entries: chain(vsr.Point{View: 1}, 3, 3000)}))
	eachCut(written, 20, func(disk vfs.FS) error {
		_, _, err := Open(disk, vsr.Base{}, Options{})
		return err
	}, func(disk vfs.FS) {
		if lacksFiles(t, disk) {
			t.Fatal("the file that Open was trimming is said to be cut short")
		}
	})
}

func TestZerosKeepPaceWithTheLogAndAreReadyInTime(t *testing.T) {
	const fileBytes = 4 << 20
	l, _ := open(t, memfs.New(), vsr.Base{}, fileBytes)
	head := vsr.Point{View: 1}
	for range 6 * fileBytes / (16 << 10) {
		entries, before := chain(head, 1, 15<<10), l.current
		head = entries[0].Point
		check(t, l.Write(vsr.Write{Entries: entries}))
		steps := 0
		for ; l.Pressing(); steps++ {
			check(t, l.Prepare())
		}
		if before != nil && before.size == fileBytes && (steps > 2 || l.current.size != fileBytes) {
			t.Fatalf("entry %d went to a file of %d bytes, and was followed by %d steps", head.Index, l.current.size, steps)
		}
	}
	if l.current.size != fileBytes {
		t.Fatalf("the files reached only %d bytes", l.current.size)
	}
}
