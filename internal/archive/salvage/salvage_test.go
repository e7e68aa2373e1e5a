package salvage

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const (
	accounts    = 12 // each is opened by an entry of its own
	committed   = 8  // the last position that the disk shows to be committed
	maxAccounts = 77 // a setting that must survive
)

var (
	oldLog, newLog = vsr.LogID{1}, vsr.LogID{2}
	options        = statemachine.Options{Index: idindex.Options{MemoryBytes: 64 << 10, BlockBytes: 256, StepBytes: 512}}
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// survivor returns a disk that has executed the first half of its log. The last entries are not
// known to be committed.
func survivor(t *testing.T) *memfs.FS {
	roster := vsr.Roster{Log: oldLog, Members: vsr.FirstSlots(3), Seats: [vsr.MaxSlots]vsr.Incarnation{1, 2, 3}}
	settings := statemachine.Settings{SegmentBytes: 256, CheckpointBytes: 512, ChunkBytes: 128, MaxAccounts: maxAccounts}
	entries := []*vsr.Entry{vsr.Entry{Point: vsr.Point{Index: 1, View: 16}, Kind: vsr.KindFounding, Roster: &roster}.Seal(settings.Encode())}
	for n := range byte(accounts) {
		last := entries[n]
		op := ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{n + 1}, Currency: [3]byte{'E', 'U', 'R'}}
		e := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: 16}, Parent: last.Hash, Kind: vsr.KindOperations, Commit: min(last.Index, 9), Time: last.Time + 1}
		entries = append(entries, e.Seal(op.Append(nil)))
	}
	disk := memfs.New()
	log, _, err := wal.Open(disk, vsr.Base{}, wal.Options{FileBytes: 8 << 10})
	must(t, err)
	must(t, errors.Join(log.Write(vsr.Write{HardState: vsr.HardState{View: 17, EverSeated: true, Vouched: true}, Entries: entries}), log.Close()))
	machine, err := statemachine.Open(disk, options)
	must(t, err)
	must(t, errors.Join(Execute(machine, entries[:accounts/2]), machine.Close()))
	return disk
}

func checkSalvaged(t *testing.T, disk *memfs.FS, result Result) {
	t.Helper()
	want := statemachine.Predecessor{Log: oldLog, Position: committed}
	stored, err := statemachine.Verify(disk)
	must(t, err)
	roster := stored.Checkpoint.Base.Roster
	if result.Predecessor != want || result.Position != accounts || stored.Settings.Predecessor != want || stored.Settings.MaxAccounts != maxAccounts ||
		roster.Log != result.Log || roster.Log == oldLog || roster.Seated() != 0 || stored.Accounts != accounts || len(stored.Problems)+len(stored.CorruptTables) > 0 {
		t.Fatalf("got %+v, and the directory holds %+v", result, stored)
	}
	log, err := wal.Inspect(disk, stored.Checkpoint.Base)
	must(t, err)
	if log.Disk.HardState != (vsr.HardState{View: 17}) || log.Files != 0 {
		t.Fatalf("the write-ahead log is %+v", log)
	}
}

func TestTheWholeLogIsKept(t *testing.T) {
	disk := survivor(t)
	plan, err := Inspect(disk)
	if err != nil || plan.End.Index != 1+accounts || !plan.History {
		t.Fatalf("got %+v, %v", plan, err)
	}
	result, err := Run(disk, newLog, options, News{})
	must(t, err)
	checkSalvaged(t, disk, result)
}

func TestASalvageOnAFullDiskUsesTheBallast(t *testing.T) {
	const ballastBytes = 1 << 20
	disk := survivor(t)
	must(t, disk.SetBallast(ballastBytes))
	disk.SetCapacity(disk.Bytes() + ballastBytes)
	result, err := Run(disk, newLog, options, News{})
	must(t, err)
	checkSalvaged(t, disk, result)
}

// withTail appends entries of some kinds that are not known to be committed.
func withTail(t *testing.T, disk *memfs.FS, kinds ...vsr.Kind) *memfs.FS {
	stored, err := statemachine.Inspect(disk)
	must(t, err)
	log, found, err := wal.Open(disk, stored.Checkpoint.Base, wal.Options{FileBytes: 8 << 10})
	must(t, err)
	last := found.Tail[len(found.Tail)-1]
	for _, kind := range kinds {
		last = vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: 16}, Parent: last.Hash, Kind: kind, Commit: last.Commit, Time: last.Time + 1}.Seal(nil)
		must(t, log.Write(vsr.Write{HardState: found.HardState, Entries: []*vsr.Entry{last}}))
	}
	must(t, log.Close())
	return disk
}

// A checkpoint that an interrupted salvage wrote must not make the entries before it look committed.
func TestEntriesThatMayNotHaveCommittedAreNeverCalledShared(t *testing.T) {
	original, random := withTail(t, survivor(t), vsr.KindCheckpoint, vsr.KindNoop), rand.New(rand.NewPCG(1, 1))
	for calls := 0; ; calls++ {
		disk := original.Clone()
		disk.FailAfter(calls, syscall.EIO)
		if result, err := Run(disk, newLog, options, News{}); err == nil {
			if result.Predecessor.Position != committed {
				t.Fatalf("got %+v", result)
			}
			return
		}
		disk = disk.Crash(random)
		result, err := Run(disk, newLog, options, News{})
		must(t, err)
		checkSalvaged(t, disk, result)
	}
}

// corruptFirstSegment flips a bit in the file of the oldest segment.
func corruptFirstSegment(t *testing.T, disk *memfs.FS, offset int) {
	stored, err := statemachine.Inspect(disk)
	must(t, err)
	path := stored.Segments[0].Ref.Path()
	data, err := vfs.ReadFile(disk, path)
	must(t, err)
	data[offset] ^= 1
	must(t, vfs.WriteFileAtomic(disk, path, data))
}

func TestACorruptTableIsMended(t *testing.T) {
	disk := survivor(t)
	corruptFirstSegment(t, disk, vfs.BlockSize) // a small blob's table is in its second block
	if before, err := statemachine.Verify(disk); err != nil || len(before.CorruptTables) != 1 || len(before.Problems) > 0 {
		t.Fatalf("got %+v, %v", before, err)
	}
	result, err := Run(disk, newLog, options, News{})
	must(t, err)
	checkSalvaged(t, disk, result)
}

func TestCorruptHistoryIsAProblemInThePlan(t *testing.T) {
	disk := survivor(t)
	corruptFirstSegment(t, disk, 0)
	if plan, err := Verify(disk); err != nil || len(plan.Problems) != 1 {
		t.Fatalf("got %+v, %v", plan, err)
	}
}

func TestABlankDirectoryIsRefused(t *testing.T) {
	if _, err := Inspect(memfs.New()); !errors.Is(err, ErrNoLog) {
		t.Fatalf("got %v", err)
	}
}

// After a power cut at any disk call, the directory is untouched, refused or finished.
func TestAnInterruptedSalvageCanBeRunAgain(t *testing.T) {
	original, random := survivor(t), rand.New(rand.NewPCG(1, 1))
	before, err := Inspect(original)
	must(t, err)
	for calls := 0; ; calls++ {
		disk := original.Clone()
		disk.FailAfter(calls, syscall.EIO)
		if _, err := Run(disk, newLog, options, News{}); err == nil {
			return
		}
		disk = disk.Crash(random)
		plan, err := Inspect(disk)
		must(t, err)
		if plan.LacksLog {
			t.Fatalf("after %d calls the directory would be refused", calls)
		}
		lock, err := datadir.Claim(disk, "test", 0, statemachine.ThisRelease().Versions(), nil)
		if err == nil {
			must(t, lock.Close())
			untouched := plan.End == before.End && plan.Checkpoint == before.Checkpoint
			if !untouched && (plan.End.Roster.Log != newLog || plan.History) {
				t.Fatalf("after %d calls a replica could start on %+v", calls, plan)
			}
		} else if !errors.Is(err, datadir.ErrSalvaging) {
			t.Fatal(err)
		}
		result, err := Run(disk, vsr.LogID{3}, options, News{})
		must(t, err)
		checkSalvaged(t, disk, result)
	}
}

// foundedAfterSalvage returns a salvaged disk on which the new log has since been founded, but has had no checkpoint.
func foundedAfterSalvage(t *testing.T) *memfs.FS {
	disk := survivor(t)
	_, err := Run(disk, newLog, options, News{})
	must(t, err)
	stored, err := statemachine.Inspect(disk)
	must(t, err)
	last := stored.Checkpoint.Base
	roster := last.Roster
	roster.Seats = [vsr.MaxSlots]vsr.Incarnation{4, 5, 6}
	founding := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: 32}, Parent: last.Hash, Kind: vsr.KindFounding, Roster: &roster, Time: last.Time + 1}
	log, _, err := wal.Open(disk, last, wal.Options{FileBytes: 8 << 10})
	must(t, err)
	write := vsr.Write{HardState: vsr.HardState{View: 32, EverSeated: true}, Entries: []*vsr.Entry{founding.Seal(stored.Settings.Encode())}}
	must(t, errors.Join(log.Write(write), log.Close()))
	return disk
}

// loseLog deletes the files of the write-ahead log whose names have a suffix.
func loseLog(t *testing.T, disk *memfs.FS, suffix string) *memfs.FS {
	names, err := disk.List("wal")
	must(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			must(t, disk.Remove("wal/"+name))
		}
	}
	must(t, disk.SyncDir("wal"))
	return disk
}

func TestASalvagedLogThatHasLostItsFoundingGetsAnotherID(t *testing.T) {
	for _, suffix := range []string{"", ".log"} {
		disk := loseLog(t, foundedAfterSalvage(t), suffix)
		if plan, err := Inspect(disk); err != nil || !plan.LacksLog {
			t.Errorf("without wal/*%s, the plan is %+v, %v", suffix, plan, err)
		}
		result, err := Run(disk, vsr.LogID{3}, options, News{})
		must(t, err)
		if want := (Result{vsr.LogID{3}, accounts, statemachine.Predecessor{Log: newLog, Position: accounts}}); result != want {
			t.Errorf("without wal/*%s, the result is %+v", suffix, result)
		}
	}
}

func TestAnInterruptedSecondSalvageNeverKeepsTheIDOfTheFirst(t *testing.T) {
	original, random := loseLog(t, foundedAfterSalvage(t), ""), rand.New(rand.NewPCG(1, 1))
	for calls := 0; ; calls++ {
		disk := original.Clone()
		disk.FailAfter(calls, syscall.EIO)
		if _, err := Run(disk, vsr.LogID{3}, options, News{}); err == nil {
			return
		}
		result, err := Run(disk.Crash(random), vsr.LogID{4}, options, News{})
		must(t, err)
		shared := map[vsr.LogID]ledger.Position{oldLog: committed, newLog: accounts}
		if old := result.Predecessor; result.Log != (vsr.LogID{4}) || result.Position != accounts || old.Position != shared[old.Log] {
			t.Fatalf("after %d calls the result is %+v", calls, result)
		}
	}
}

// The directory may be a copy that was made before the new log was founded and took writes.
func TestAFinishedSalvageThatIsRepeatedGetsAnotherIDAndKeepsItsPredecessor(t *testing.T) {
	disk := survivor(t)
	for _, id := range []vsr.LogID{newLog, {3}} {
		result, err := Run(disk, id, options, News{})
		must(t, err)
		checkSalvaged(t, disk, result)
		if result.Log != id {
			t.Errorf("the new log is %v, not %v", result.Log, id)
		}
	}
}

func TestASalvagedLogRunsNoExpiredIDAgain(t *testing.T) {
	roster := vsr.Roster{Log: oldLog, Members: vsr.FirstSlots(3), Seats: [vsr.MaxSlots]vsr.Incarnation{1, 2, 3}, Version: 5}
	settings := statemachine.Settings{SegmentBytes: 256, CheckpointBytes: 512, ChunkBytes: 128, RetainAge: time.Second}
	entries := []*vsr.Entry{vsr.Entry{Point: vsr.Point{Index: 1, View: 16}, Kind: vsr.KindFounding, Roster: &roster}.Seal(settings.Encode())}
	var all []byte
	for n := range byte(accounts) {
		last := entries[n]
		op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{n + 1}, Debit: ledger.ID{99}, Credit: ledger.ID{98}, Amount: 1}
		e := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: 16}, Parent: last.Hash, Kind: vsr.KindOperations, Commit: last.Index}
		e.Time, e.Age = last.Time+int64(time.Minute), last.Age+time.Minute
		entries, all = append(entries, e.Seal(op.Append(nil))), op.Append(all)
	}
	disk := memfs.New()
	log, _, err := wal.Open(disk, vsr.Base{}, wal.Options{FileBytes: 8 << 10})
	must(t, err)
	must(t, errors.Join(log.Write(vsr.Write{HardState: vsr.HardState{View: 17, EverSeated: true}, Entries: entries}), log.Close()))
	_, err = Run(disk, newLog, options, News{})
	must(t, err)

	machine, err := statemachine.Open(disk, options)
	must(t, err)
	must(t, errors.Join(finishBackgroundWork(machine, true), executeNew(machine, vsr.Entry{Kind: vsr.KindOperations}, 17, all)))
	if state := machine.State(); state.Position != accounts || state.Kept.Count < accounts/2 {
		t.Errorf("after the retries the last position is %d, with %+v kept", state.Position, state.Kept)
	}
	must(t, machine.Close())
}

func TestASalvagedLogKeepsHoldsWritersAndCuts(t *testing.T) {
	ann, euro := ledger.Writer{Name: "ann"}, ledger.Currency{'E', 'U', 'R'}
	hold, err := ledger.NewTransaction(ledger.ID{3}, ledger.TransactionTerms{Legs: []ledger.Leg{{Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 7}}, Expires: 1 << 62})
	must(t, err)
	var body []byte
	for _, op := range []ledger.Op{
		{Kind: ledger.OpenAccount, ID: ledger.ID{1}, Currency: euro, Overdraft: 7},
		{Kind: ledger.OpenAccount, ID: ledger.ID{2}, Currency: euro},
		hold,
		{Kind: ledger.Cut, ID: ledger.ID{4}},
	} {
		body = op.Append(body)
	}
	directory := ledger.NewAccounts().Directory()
	roster := vsr.Roster{Log: oldLog, Members: vsr.FirstSlots(3), Seats: [vsr.MaxSlots]vsr.Incarnation{1, 2, 3}, Version: 5}
	first := vsr.Entry{Point: vsr.Point{Index: 1, View: 16}, Kind: vsr.KindFounding, Roster: &roster}.Seal(statemachine.DefaultSettings().Encode())
	second := vsr.Entry{Point: vsr.Point{Index: 2, View: 16}, Parent: first.Hash, Kind: vsr.KindOperations, Time: 1}.Seal(directory.Shorten(body, directory.Sign(ann, 0)))
	disk := memfs.New()
	log, _, err := wal.Open(disk, vsr.Base{}, wal.Options{FileBytes: 8 << 10})
	must(t, err)
	must(t, errors.Join(log.Write(vsr.Write{HardState: vsr.HardState{View: 17, EverSeated: true}, Entries: []*vsr.Entry{first, second}}), log.Close()))
	_, err = Run(disk, newLog, options, News{})
	must(t, err)

	machine, err := statemachine.Open(disk, options)
	must(t, err)
	post, err := ledger.NewResolve(ledger.ID{5}, ledger.ResolveTerms{Hold: hold.ID, Action: ledger.Post})
	must(t, errors.Join(err, finishBackgroundWork(machine, true), executeNew(machine, vsr.Entry{Kind: vsr.KindOperations}, 17, post.Append(nil))))
	cut, err := machine.ReadCut(ledger.ID{4}, 0, 1<<20)
	must(t, err)
	now, _, err := machine.Accounts([]ledger.ID{{2}})
	if err != nil || now[0].Balance != 7 || cut.Accounts[0].Held != 7 || cut.OpenHolds[0].Writer != ann {
		t.Errorf("the payee is %+v (%v), and the cut is %+v", now, err, cut)
	}
	must(t, machine.Close())
}
