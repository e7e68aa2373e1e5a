package api

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// probeTimeout is how long a bucket has to answer before it is refused as an archive.
const probeTimeout = 5 * time.Second

var errNoArchive = errors.New("this cluster has no archive: choose one with `ledgerlog set archive`")

func (s adminService) SetArchive(ctx context.Context, r *connect.Request[pb.SetArchiveRequest]) (*connect.Response[pb.SetArchiveResponse], error) {
	url := r.Msg.GetUrl()
	if err := bucket.CheckURL(url); err != nil && url != "" {
		return nil, invalid(err)
	}
	err := s.changeSettings(ctx, r.Msg.GetSettingsVersion(), fmt.Sprintf("archive at %q", url), func(next *statemachine.Settings) error {
		before := next.Archive.URL
		if url == before {
			return nil
		}
		if err := s.prepareRestart(ctx, &next.Archive, url); err != nil {
			return invalid(fmt.Errorf("replica %d cannot use that bucket: %w", s.backend.Status().Slot, err))
		}
		next.Archive.URL, next.Archive.SkipThrough = url, 0
		if before == "" || r.Msg.GetConfirm() {
			return nil
		}
		return unconfirmed(fmt.Sprintf("the cluster will neither add to the archive at %s nor read it any more; nothing there is deleted", before))
	})
	return respond(&pb.SetArchiveResponse{}, err)
}

// prepareRestart runs before the log forgets its progress, and begins afresh with the archive at a URL.
func (s adminService) prepareRestart(ctx context.Context, current *statemachine.Archive, url string) error {
	if url == "" {
		return nil
	}
	b, err := bucket.Open(url)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := archive.Probe(ctx, b); err != nil {
		return err
	}
	a := archive.Archive{Bucket: b, Log: s.backend.LogID()}
	verified, err := a.VerifiedBy(ctx, *current)
	if err != nil {
		return err
	}
	var reached ledger.Position
	if url == current.URL {
		reached = current.Progress.Through
	}
	err = a.CheckAdoptable(ctx, max(reached, verified), s.backend.Position())
	if errors.Is(err, archive.ErrForked) && verified == 0 { // before cluster version 6, a log forgets an archive that it leaves
		lookUp := func(ids []ledger.ScopedID) ([]*ledger.Record, ledger.Position, error) {
			return s.lookUpScoped(ctx, callerOf(ctx).memory.tenant, ids)
		}
		owned, unknown := a.OwnedThrough(ctx, ledger.Position(s.backend.Status().Oldest), s.backend.Records, lookUp)
		err = errors.Join(a.CheckAdoptable(ctx, owned, s.backend.Position()), unknown)
	}
	if err != nil {
		return err
	}
	return a.RecordEnd(ctx, reached)
}

// changeArchive is changeSettings for a cluster that must have an archive.
func (s adminService) changeArchive(ctx context.Context, base uint64, description string, edit func(*statemachine.Archive) error) error {
	return s.changeSettings(ctx, base, description, func(next *statemachine.Settings) error {
		if next.Archive.URL == "" {
			return invalid(errNoArchive)
		}
		return edit(&next.Archive)
	})
}

// Backup changes only the version of the settings. Every change makes a checkpoint, and makes a snapshot due.
func (s adminService) Backup(ctx context.Context, r *connect.Request[pb.BackupRequest]) (*connect.Response[pb.BackupResponse], error) {
	err := s.changeArchive(ctx, r.Msg.GetSettingsVersion(), "back up", func(*statemachine.Archive) error {
		s.awaitCheckpoint()
		return nil
	})
	return respond(&pb.BackupResponse{}, err)
}

// awaitCheckpoint waits a short while for a checkpoint that is being written, because execution stalls while two are.
func (s adminService) awaitCheckpoint() {
	const statusAge, attempts = 60 * time.Millisecond, 30
	for range attempts {
		time.Sleep(statusAge)
		if a := s.backend.Status().Archive; a == nil || !a.Checkpointing {
			return
		}
	}
}

func (s adminService) RepairArchive(ctx context.Context, r *connect.Request[pb.RepairArchiveRequest]) (*connect.Response[pb.RepairArchiveResponse], error) {
	err := s.changeArchive(ctx, r.Msg.GetSettingsVersion(), "repair the archive", func(a *statemachine.Archive) error {
		a.Restarts, a.SkipThrough = a.Restarts+1, 0
		if err := s.prepareRestart(ctx, a, a.URL); err != nil {
			return invalid(fmt.Errorf("replica %d cannot use the bucket: %w", s.backend.Status().Slot, err))
		}
		return nil
	})
	return respond(&pb.RepairArchiveResponse{}, err)
}

func (s adminService) SkipArchive(ctx context.Context, r *connect.Request[pb.SkipArchiveRequest]) (*connect.Response[pb.SkipArchiveResponse], error) {
	err := s.changeArchive(ctx, r.Msg.GetSettingsVersion(), "let history expire unarchived", func(a *statemachine.Archive) error {
		last := max(a.SkipThrough, s.backend.Position())
		impacts := s.skipImpacts(a, last)
		a.SkipThrough = last
		if len(impacts) == 0 || r.Msg.GetConfirm() {
			return nil
		}
		return unconfirmed(strings.Join(impacts, "; "))
	})
	return respond(&pb.SkipArchiveResponse{}, err)
}

// skipImpacts describes the history that only a skip through a position would let expire.
func (s adminService) skipImpacts(a *statemachine.Archive, last ledger.Position) (impacts []string) {
	if first := a.KeepFrom(); first <= last {
		impacts = append(impacts, fmt.Sprintf("positions %d to %d, and any that are written until you confirm, may then expire without being archived; "+
			"no old read or restore can reach those that do, and no statement or past balance can then begin before them", first, last))
	}
	unread := max(a.Released()+1, a.SkipThrough+1, ledger.Position(s.backend.Status().Oldest))
	if unread <= a.Progress.Through {
		impacts = append(impacts, fmt.Sprintf("the archived positions %d to %d may then expire without being read back, "+
			"so they are lost if the bucket cannot return them", unread, a.Progress.Through))
	}
	return impacts
}

func archiveMessage(a statemachine.Archive) *pb.Archive {
	if a.URL == "" {
		return nil
	}
	return &pb.Archive{
		Url: a.URL, Through: uint64(a.Progress.Through), SkipThrough: uint64(a.SkipThrough),
		SnapshotPosition: uint64(a.Progress.Snapshot.Position), SnapshotSettingsVersion: a.Progress.Snapshot.SettingsVersion,
	}
}
