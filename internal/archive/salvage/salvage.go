// Package salvage begins a new log on the history in one data directory. It is the last resort
// when fewer than a quorum of disks survive, so that the latest writes may be lost.
//
// The history after the loss forks from the old log, so it gets a new log id. Disks, clients and
// readers of the old log are then refused, and none can follow the fork without noticing.
//
// The work is offline, so a running replica never changes its log id. It leaves a checkpoint whose
// roster has the new id and seats nobody. `ledgerlog init` then founds the cluster on that
// checkpoint, and the other replicas copy it. The directory need not have been a replica's: any
// directory that holds a checkpoint will do.
//
// Start reading at [Run].
package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// A Plan says what a directory holds, and so what [Run] would keep.
type Plan struct {
	// End summarises the whole log, including the entries that are not known to be committed. Those
	// are kept, because the lost disks may have completed their quorum.
	End        vsr.Base
	History    bool            // see [vsr.HardState.EverSeated]
	Checkpoint ledger.Position // the last position of the newest checkpoint; the log goes on from there
	Stranded   int             // entries that lie past damage or a missing file in the log, and cannot be kept
	Problems   []string        // what is wrong with the checkpoint or its history
	// LacksLog says that the write-ahead log has lost a file or a synced write, so any entry after the checkpoint may be missing.
	LacksLog bool
	// Abandoned is the id of the old log, if an earlier salvage has already given this directory a new one,
	// and nothing shows that the new log was ever founded. The old log then remains the predecessor.
	Abandoned string
	// Old is the log that the new log will continue, and ArchiveURL says where that log is archived.
	Old        vsr.LogID
	ArchiveURL string
	Revoked    statemachine.Revocations // at End
	Locations  statemachine.Locations   // of the replicas that operators had added or moved, as far as that is known to be committed

	committed vsr.Base     // the entries that are known to be committed
	tail      []*vsr.Entry // the others
	hardState vsr.HardState
}

// Membership returns whom the old log needs. While a change of members may not have committed, those on either side of that change count.
func (p *Plan) Membership() vsr.Membership {
	latest, committed := p.End.Roster, p.committed.Roster
	return vsr.Membership{Members: latest.Members, Outgoing: committed.Members, Standbys: (latest.Slots() | committed.Slots()) &^ latest.Members}
}

// HasEntry reports whether the disk holds a committed entry. A deposed primary may hold another entry in its place.
func (p *Plan) HasEntry(at vsr.Point) bool {
	return at.Index <= p.committed.Index || slices.ContainsFunc(p.tail, func(e *vsr.Entry) bool { return e.Point == at })
}

// HasEntryAt is [Plan.HasEntry] for the entry with a time, in Unix nanoseconds. No two committed entries have the same time.
func (p *Plan) HasEntryAt(time int64) bool {
	return time <= p.committed.Time || slices.ContainsFunc(p.tail, func(e *vsr.Entry) bool { return e.Time == time })
}

// Log returns the entries that the disk holds.
func (p *Plan) Log() *vsr.Disk {
	return &vsr.Disk{HardState: p.hardState, Base: p.committed, Tail: p.tail}
}

// WrittenAt returns the time of the last entry.
func (p *Plan) WrittenAt() time.Time { return time.Unix(0, p.End.Time) }

// ErrNoLog reports a directory with nothing to salvage.
var ErrNoLog = errors.New("the directory holds no log")

// Inspect makes a plan, and changes nothing. It does not read the history.
func Inspect(disk vfs.FS) (Plan, error) { return makePlan(disk, statemachine.Inspect) }

// Verify is [Inspect] that also reads and checks the whole history.
func Verify(disk vfs.FS) (Plan, error) { return makePlan(disk, statemachine.Verify) }

func makePlan(disk vfs.FS, read func(vfs.FS) (statemachine.Report, error)) (Plan, error) {
	stored, err := read(disk)
	if err != nil {
		return Plan{}, err
	}
	scan := wal.Scan(disk, stored.Checkpoint.Base)
	if err := scan.Err(); err != nil {
		return Plan{}, err
	}
	defer scan.Discard()
	log := scan.Report()
	plan := Plan{End: log.Disk.Base, History: log.Disk.EverSeated, Checkpoint: stored.Position, Stranded: log.Stranded, Problems: stored.Problems}
	for _, e := range log.Disk.Tail {
		plan.End.Advance(e)
	}
	if plan.End.Index == 0 || log.Detached {
		return Plan{}, ErrNoLog
	}
	plan.committed, plan.tail, plan.Old = log.Disk.Base, log.Disk.Tail, plan.End.Roster.Log
	plan.hardState = log.Disk.HardState
	if err := plan.readSettings(&stored, scan); err != nil {
		return Plan{}, err
	}
	marker := datadir.CheckNotSalvaging(disk)
	interrupted := errors.Is(marker, datadir.ErrSalvaging)
	if marker != nil && !interrupted {
		return Plan{}, marker
	}
	// A roster that seats nobody is the work of an earlier salvage, which discards the old log.
	// But that salvage's log may have been founded since, by an entry that this disk has lost.
	mayHaveRun := log.Disk.HadHistory() || log.Disk.WentBack || log.Stranded > 0 || log.Forgot || log.LacksFiles()
	if plan.End.Roster.Seated() == 0 && (interrupted || !mayHaveRun) {
		plan.Old = stored.Settings.Predecessor.Log
		plan.Abandoned = plan.Old.String()
	} else {
		plan.LacksLog = log.LacksFiles() || log.Forgot || log.ForgotEarlier
	}
	if stored.Released > 0 {
		plan.Problems = append(plan.Problems, fmt.Sprintf("%d segments were deleted to make room for a peer's checkpoint", stored.Released))
	}
	return plan, nil
}

// readSettings applies the log's changes of settings, since a replica may have died before it wrote their checkpoints.
func (p *Plan) readSettings(stored *statemachine.Report, log entryReader) error {
	committed := stored.Settings
	err := readEntries(log, stored.Checkpoint.Base.Index+1, p.committed.Index, func(entries []*vsr.Entry) error {
		committed = committed.After(entries)
		return nil
	})
	kept := committed.After(p.tail)
	p.Locations, p.ArchiveURL, p.Revoked = committed.Directory.Locations(), cmp.Or(committed.Archive.URL, kept.Archive.URL), kept.Revoked
	return err
}

// A Result names the new log, and the log that it continues.
type Result struct {
	Log         vsr.LogID
	Position    ledger.Position // the last position that was kept
	Predecessor statemachine.Predecessor
}

// News is the part of the [Present] that an archive may know better than a disk.
type News struct {
	Revoked  statemachine.Revocations // those that the disk may lack
	Version  vsr.Version
	Branches []statemachine.Predecessor
}

// Run executes all of a directory's log, and begins a new log with the given id on the result. The
// caller must hold the directory's lock.
//
// From its first change until its last, no replica can start on the directory. If Run is
// interrupted it can be run again. It never keeps an id that it finds, because no directory can prove
// that the log with that id has taken no writes.
func Run(disk vfs.FS, id vsr.LogID, options statemachine.Options, news News) (Result, error) {
	return run(disk, id, options, news, "")
}

// Drill is [Run] for a rehearsal or a test copy. The directory goes to a cluster with another name, and its new log has no archive.
func Drill(disk vfs.FS, id vsr.LogID, options statemachine.Options, cluster string) (Result, error) {
	return run(disk, id, options, News{}, cluster)
}

// run makes a drill unless drillCluster is empty.
func run(disk vfs.FS, id vsr.LogID, options statemachine.Options, news News, drillCluster string) (Result, error) {
	plan, err := Inspect(disk)
	if err != nil {
		return Result{}, err
	}
	if err := disk.SetBallast(0); err != nil { // the ballast is the room for executing the log, and for a checkpoint
		return Result{}, err
	}
	// Execution goes beyond what is known to be committed, and a checkpoint would claim that it was.
	if err := datadir.BeginSalvage(disk); err != nil {
		return Result{}, err
	}
	// The name changes before the archive is dropped, so that no interruption leaves the real cluster a log without its archive.
	if err := errors.Join(relabel(disk, drillCluster, max(news.Version, statemachine.OldestLiveVersion)), repairTables(disk)); err != nil {
		return Result{}, err
	}
	options.LogMayChange = true
	machine, err := statemachine.Open(disk, options)
	if err != nil {
		return Result{}, err
	}
	view, shared, err := executeLog(disk, machine)
	if err == nil {
		held := machine.State()
		predecessor := statemachine.Predecessor{Log: held.Applied.Roster.Log, Position: shared}
		if plan.Abandoned != "" && held.Applied.Roster.Seated() == 0 {
			predecessor = held.Settings.Predecessor
		}
		present := PresentOf(held.Applied.Roster, held.Settings)
		present.Version, present.Branches = max(present.Version, news.Version), news.Branches
		if drillCluster != "" {
			present.ArchiveURL = ""
		}
		if present.Revoked, err = present.Revoked.Then(news.Revoked); err == nil {
			err = BeginLog(machine, id, view, predecessor, present)
		}
	}
	state := machine.State()
	if err := errors.Join(err, machine.Close()); err != nil {
		return Result{}, err
	}

	// Opening the store deletes the id index of the old log. A replica would report that as damage.
	if machine, err = statemachine.Open(disk, options); err != nil {
		return Result{}, err
	}
	if err := machine.Close(); err != nil {
		return Result{}, err
	}

	if err := ResetLog(disk, state.Applied, view); err != nil {
		return Result{}, err
	}
	return Result{Log: state.Applied.Roster.Log, Position: state.Position, Predecessor: state.Settings.Predecessor}, datadir.EndSalvage(disk)
}

// ResetLog leaves an empty write-ahead log after the checkpoint that [BeginLog] made. The old entries do not reach that
// checkpoint, so opening the log discards them. The disk has no history in the new log until that log is founded.
func ResetLog(disk vfs.FS, base vsr.Base, view vsr.View) error {
	log, _, err := wal.Open(disk, base, wal.Options{})
	if err != nil {
		return err
	}
	err = log.Write(vsr.Write{HardState: vsr.HardState{View: view}, Reset: &base.Point})
	return errors.Join(err, log.Close())
}

// relabel makes room for the upgrades of [RaiseVersion], since the label must never be behind the contents.
// It also gives the directory to another cluster, unless that name is empty.
func relabel(disk vfs.FS, cluster string, version vsr.Version) error {
	label, err := datadir.Read(disk)
	if errors.Is(err, datadir.ErrNoLabel) && cluster == "" {
		return nil // the replica's first start writes one
	} else if err != nil || label.Version >= version && cluster == "" {
		return err
	}
	return datadir.RaiseVersion(disk, cmp.Or(cluster, label.Cluster), label.Slot, max(label.Version, version))
}

// repairTables mends the blobs whose tables of chunk hashes are corrupt. No peer could copy such a
// blob, and after a salvage there is no peer to repair it from.
func repairTables(disk vfs.FS) error {
	blobs, err := blob.Open(disk)
	if err != nil {
		return err
	}
	defer blobs.Close()
	return blobs.RepairTables()
}

// executeLog executes every entry after the checkpoint. It returns the highest view on the disk, and
// the last position that is known to be committed. The old log may hold other operations after that
// position: this disk may be that of a deposed primary.
func executeLog(disk vfs.FS, machine *statemachine.Machine) (view vsr.View, shared ledger.Position, err error) {
	log, found, err := wal.Open(disk, machine.State().Applied, wal.Options{})
	if err != nil {
		return 0, 0, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if err := executeThrough(machine, log, found.Base.Index); err != nil {
		return 0, 0, err
	}
	// The position is stored first, because a checkpoint among the later entries would make them
	// look committed to a salvage that is run again.
	stored, err := datadir.KeepSharedPosition(disk, uint64(machine.State().Position))
	if err != nil {
		return 0, 0, err
	}
	return max(found.View, found.Head().View), ledger.Position(stored), executeThrough(machine, log, found.Head().Index)
}

func executeThrough(machine *statemachine.Machine, log *wal.Log, last vsr.Index) error {
	return readEntries(log, machine.State().Applied.Index+1, last, func(entries []*vsr.Entry) error { return Execute(machine, entries) })
}

type entryReader interface {
	Read(from vsr.Index, maxBytes int) ([]*vsr.Entry, error)
}

// readEntries visits a range of entries that the log holds, a few at a time.
func readEntries(log entryReader, first, last vsr.Index, visit func([]*vsr.Entry) error) error {
	const readBytes = 4 << 20
	for next := first; next <= last; {
		entries, err := log.Read(next, readBytes)
		if err != nil {
			return err
		}
		entries = entries[:min(len(entries), int(last-next)+1)]
		if err := visit(entries); err != nil {
			return err
		}
		next += vsr.Index(len(entries))
	}
	return nil
}

// executeNew makes an entry that follows the last one, and executes it. The log's time and age stand
// still, since no quorum of clocks is there to move them. Work on the id index is left to the
// replica, which does it while the other replicas copy its history.
func executeNew(machine *statemachine.Machine, e vsr.Entry, view vsr.View, body []byte) error {
	last := machine.State().Applied
	e.Index, e.View, e.Parent, e.Commit = last.Index+1, view, last.Hash, last.Index
	e.Time, e.Age = last.Time+1, last.Age
	return execute(machine, []*vsr.Entry{e.Seal(body)}, false, nil)
}

// Execute executes entries, and does the work that a replica's lanes would do meanwhile.
func Execute(machine *statemachine.Machine, entries []*vsr.Entry) error {
	return execute(machine, entries, true, nil)
}

// ExecuteForReceipts is [Execute], but leaves the index for later if it can. It returns the receipts of all the entries' operations.
func ExecuteForReceipts(machine *statemachine.Machine, entries []*vsr.Entry) (receipts []ledger.Receipt, _ error) {
	err := execute(machine, entries, false, &receipts)
	return receipts, err
}

// execute flushes everything. Unless it is thorough, it compacts only while execution waits for that.
func execute(machine *statemachine.Machine, entries []*vsr.Entry, thorough bool, receipts *[]ledger.Receipt) error {
	for len(entries) > 0 {
		done, out, err := machine.Apply(entries, receipts != nil)
		if err != nil {
			return fmt.Errorf("execute entry %v: %w", entries[done].Point, err)
		}
		for _, each := range out {
			*receipts = append(*receipts, each...)
		}
		entries = entries[done:]
		if err := finishBackgroundWork(machine, thorough || done == 0); err != nil {
			return err
		}
	}
	return nil
}

func finishBackgroundWork(machine *statemachine.Machine, compact bool) (err error) {
	for err == nil {
		switch state := machine.State(); {
		case state.FlushDue:
			err = machine.Flush()
		case state.CompactDue && compact:
			err = machine.Compact()
		default:
			return nil
		}
	}
	return err
}
