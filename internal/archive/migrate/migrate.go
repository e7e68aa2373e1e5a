// Package migrate makes a data directory that this build can run from one that it cannot, offline.
//
// The old log is executed to its end by the rules of its version, and the version is then raised to [statemachine.OldestLiveVersion].
// The result is what package salvage leaves: a log with a new id that seats nobody, on which `ledgerlog init` founds the cluster.
//
// Start reading at [Source.Run]. choose.go decides which replica's directory to migrate. This file converts format 1, whose
// checkpoint becomes one of cluster version 1. oldversion.go converts the directories of later releases.
package migrate

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/migrate/format1"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Source is a stopped replica's directory. It is only ever read.
type Source struct {
	cluster string
	slot    vsr.Slot
	log     vsr.LogID
	head    vsr.Point   // the log's last entry, whether or not it is known to be committed
	members vsr.SlotSet // the slots that are known to have been members at the log's end
	bytes   int64       // that a migration copies

	converter interface {
		// convert calls [datadir.BeginMigration], and writes all of the new directory.
		convert(ctx context.Context, s *Source, disk vfs.FS, o Options) (Result, error)
	}
}

// Open reads the newest manifest and the log of a directory of format 1.
func Open(files fs.FS) (*Source, error) {
	d, err := format1.Open(files)
	if err != nil {
		return nil, err
	}
	return &Source{cluster: d.Cluster, slot: d.Slot, log: d.Log, head: d.Head, members: d.Seated, bytes: d.Checkpoint.Bytes(), converter: &migration{old: d}}, nil
}

// Cluster returns the name of the directory's cluster.
func (s *Source) Cluster() string { return s.cluster }

// HistoryBytes returns the size of what [Source.Run] copies.
func (s *Source) HistoryBytes() int64 { return s.bytes }

// End returns where the directory's log ends.
func (s *Source) End() End {
	return End{Slot: s.slot, Log: binary.BigEndian.Uint32(s.log[:]), Head: vsr.Point{Index: s.head.Index, View: s.head.View}}
}

// Options describe the cluster that a migration makes.
type Options struct {
	Log        vsr.LogID // must be new at each run
	Membership vsr.Membership
	Certs      fs.FS     // the old directory of certificates, for its list of revocations
	Now        time.Time // the time of day
	Machine    statemachine.Options
	// Progress is called after every small step of each stage.
	Progress func(stage string, done, total int64)
}

// A Result describes the new directory.
type Result struct {
	salvage.Result
	Version     vsr.Version
	Revocations int
}

// Run writes the new directory, which must be empty or hold an interrupted migration. The caller must hold its lock.
// No replica can start on it until Run has returned nil.
func (s *Source) Run(ctx context.Context, disk vfs.FS, o Options) (Result, error) {
	result, err := s.converter.convert(ctx, s, disk, o)
	if err != nil {
		return Result{}, err
	}
	return result, datadir.EndMigration(disk, s.cluster, s.slot, result.Version)
}

// errAheadOfClock refuses a log whose upgrade would close the present. The upgrade to version 5 closes the dates of expired history.
func errAheadOfClock(lead time.Duration) error {
	return fmt.Errorf("the log's time is %v ahead of this machine's clock, so new ids might count as expired: migrate once the clock has caught up", lead.Round(time.Second))
}

// convert keeps the segments that an interrupted call has copied.
func (m *migration) convert(ctx context.Context, _ *Source, disk vfs.FS, o Options) (Result, error) {
	revoked, err := format1.ReadRevocations(o.Certs)
	if err != nil {
		return Result{}, err
	}
	if err := datadir.BeginMigration(disk); err != nil {
		return Result{}, err
	}
	m.Options, m.ctx = o, ctx
	if err := m.copyCheckpoint(disk); err != nil {
		return Result{}, err
	}
	if m.machine, err = statemachine.Open(disk, o.Machine); err != nil {
		return Result{}, err
	}
	err = m.execute(revoked)
	state := m.machine.State()
	if err := errors.Join(err, m.machine.Close()); err != nil {
		return Result{}, err
	}
	if err := salvage.ResetLog(disk, state.Applied, m.old.Head.View); err != nil {
		return Result{}, err
	}
	result := Result{
		Result:  salvage.Result{Log: o.Log, Position: state.Position, Predecessor: state.Settings.Predecessor},
		Version: state.Applied.Roster.Version, Revocations: len(revoked.Cutoffs()),
	}
	return result, nil
}

// A migration converts a directory of format 1.
type migration struct {
	Options
	ctx     context.Context
	old     *format1.Dir
	machine *statemachine.Machine
}

// report shows progress, and returns an error if the migration is to stop.
func (m *migration) report(stage string, done, total int64) error {
	m.Progress(stage, done, total)
	return m.ctx.Err()
}

// copyCheckpoint makes the old checkpoint the only one on the disk.
func (m *migration) copyCheckpoint(disk vfs.FS) error {
	if err := errors.Join(disk.MkdirAll(checkpoint.Dir), checkpoint.Sweep(disk, nil)); err != nil {
		return err
	}
	blobs, err := blob.Open(disk)
	if err != nil {
		return err
	}
	defer blobs.Close()
	manifest := m.convertManifest()
	refs := manifest.State()
	for _, each := range manifest.Segments {
		refs = append(refs, each.Ref)
	}
	copied, total := int64(0), manifest.Bytes()
	for _, ref := range refs {
		if err := m.copyBlob(blobs, ref); err != nil {
			return err
		}
		copied += ref.Size
		if err := m.report("Copying history", copied, total); err != nil {
			return err
		}
	}
	ref, err := blobs.Put(manifest.Encode(), blob.MaxChunkBytes)
	if err != nil {
		return err
	}
	return checkpoint.Mark(disk, checkpoint.Marker{Index: manifest.Base.Index, Manifest: ref})
}

func (m *migration) copyBlob(blobs *blob.Store, ref blob.Ref) error {
	if blobs.Has(ref) {
		return nil
	}
	data, err := m.old.ReadBlob(ref)
	if err != nil {
		return err
	}
	_, err = blobs.Put(data, int(ref.ChunkBytes))
	return err
}

// convertManifest returns the old checkpoint as one of the new log, whose age is zero at the old log's first time.
func (m *migration) convertManifest() checkpoint.Manifest {
	manifest := m.old.Checkpoint
	manifest.Segments = slices.Clone(manifest.Segments)
	for i := range manifest.Segments {
		manifest.Segments[i].LastAge -= time.Duration(m.old.FirstTime)
	}
	base := &manifest.Base
	base.Index, base.View, base.Time = max(base.Index, 1), m.old.Head.View, max(base.Time, m.old.FirstTime)
	base.Age, base.RosterAt = time.Duration(base.Time-m.old.FirstTime), base.Point
	base.Roster = vsr.Roster{Log: m.Log, Members: m.Membership.Members, Standbys: m.Membership.Standbys, Version: vsr.FirstVersion}
	settings := withoutSchedule(m.old.Settings)
	settings.Version = 1
	manifest.Settings = settings.Encode()
	return manifest
}

// withoutSchedule returns settings under which the size of the log brings no checkpoint. The new entries have other
// sizes than the old, so the old schedule says where checkpoints fall.
func withoutSchedule(s statemachine.Settings) statemachine.Settings {
	s.CheckpointBytes = 1 << 40
	return s
}

// execute takes the machine from the old checkpoint to the beginning of the new log.
func (m *migration) execute(revoked statemachine.Revocations) error {
	if err := m.index(); err != nil {
		return err
	}
	settings, err := m.replay()
	if err != nil {
		return err
	}
	// Each upgrade is a checkpoint. Before the newest version, whatever expired there would leave no receipt.
	unlimited := settings
	unlimited.RetainBytes, unlimited.RetainAge = 0, 0
	now := m.machine.State().Applied.Time
	if err := m.set(unlimited, now); err != nil {
		return err
	}
	if lead := time.Unix(0, now).Sub(m.Now); lead > 0 && m.machine.State().Oldest > 1 {
		return errAheadOfClock(lead)
	}
	if err := salvage.RaiseVersion(m.machine, m.old.Head.View, statemachine.OldestLiveVersion); err != nil {
		return err
	}
	settings.Revoked = revoked
	if err := m.set(settings, m.machine.State().Applied.Time); err != nil {
		return err
	}
	migrated := m.machine.State()
	predecessor := statemachine.Predecessor{Log: m.old.Log, Position: migrated.Position}
	return salvage.BeginLog(m.machine, m.Log, m.old.Head.View, predecessor, salvage.PresentOf(migrated.Applied.Roster, migrated.Settings))
}

// index builds the id index, which also checks that every record can be decoded.
func (m *migration) index() error {
	segments, last := m.old.Checkpoint.Segments, uint64(m.machine.Last())
	for !m.machine.Indexed() {
		if damaged := m.machine.Storage().Damaged(); len(damaged) > 0 {
			return fmt.Errorf("the new copy of %s cannot be read: delete it, and check the disk", damaged[0].Path())
		}
		if err := m.machine.Compact(); err != nil {
			return err
		}
		// The newest segments are indexed first.
		left := sort.Search(len(segments), func(i int) bool { return m.machine.Storage().Index().Covers(uint64(segments[i].First), last) })
		if err := m.report("Indexing ids", int64(len(segments)-left), int64(len(segments))); err != nil {
			return err
		}
	}
	return nil
}

// replay executes the entries after the old checkpoint, and returns the settings after the last. It includes the entries
// that are not known to be committed: they may have been acknowledged, and a view change would have kept them too.
func (m *migration) replay() (statemachine.Settings, error) {
	settings, done := m.old.Settings, int64(0)
	err := m.old.Replay(func(step format1.Step) error {
		err := m.append(vsr.Entry{Kind: vsr.KindOperations, Time: step.Time}, step.Operations)
		if err == nil && step.Settings != settings {
			settings = step.Settings
			err = m.set(withoutSchedule(settings), step.Time)
		}
		if err == nil && step.Checkpoint {
			err = m.append(vsr.Entry{Kind: vsr.KindCheckpoint, Time: step.Time}, nil)
		}
		if err != nil {
			return err
		}
		done++
		return m.report("Executing the log", done, int64(m.old.Head.Index-m.old.Checkpoint.Base.Index))
	})
	return settings, err
}

// set executes a change of the settings.
func (m *migration) set(settings statemachine.Settings, at int64) error {
	settings.Version = m.machine.State().Settings.Version + 1
	return m.append(vsr.Entry{Kind: vsr.KindSettings, Time: at}, settings.Encode())
}

// append executes an entry, which must have its time, after the last one. Format 1 measured retention by the time, so the age follows the time.
func (m *migration) append(e vsr.Entry, body []byte) error {
	last := m.machine.State().Applied
	e.Index, e.View, e.Parent, e.Commit = last.Index+1, last.View, last.Hash, last.Index
	e.Age = time.Duration(e.Time - m.old.FirstTime)
	return salvage.Execute(m.machine, []*vsr.Entry{e.Seal(body)})
}
