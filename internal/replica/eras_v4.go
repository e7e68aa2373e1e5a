package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// This file is the host's part in finding a fork before cluster version 5.

func (r *Replica) eras(s *vsr.State) rebuild.Eras {
	var voter vsr.Incarnation
	if s.Voter {
		voter = s.Incarnation
	}
	return rebuild.Eras{
		EraState: s.EraState, CommitTime: r.protocol.CommittedBase().Time, ColdStarts: r.coldStarts, HeadView: s.Head.View,
		Primary: s.Primary, HasPrimary: s.HasPrimary, AwaitsPrimary: s.HasPrimary && s.PrimaryIncarnation == 0,
		Voter: voter, Replaying: (r.protocol.HoldsQuorumWrite() || s.MeetsGenerations) && r.executor.Replaying() && !r.awaitsCheckpoint(),
	}
}

func (h rebuildHost) Compare(donor vsr.Slot, committed *vsr.Entry) {
	h.r.protocol.Compare(donor, committed)
}

// SetsDataAside reports whether a replica that stopped with an error starts again with its data set aside.
// It does so only as a precaution, when nothing shows a fork. With proof of a fork, an operator must choose the branch.
func SetsDataAside(err error) bool { return errors.Is(err, rebuild.ErrUncertainLoss) }

// beginSetAside runs as the replica closes.
func (r *Replica) beginSetAside() error {
	if cause := r.Err(); SetsDataAside(cause) {
		return datadir.BeginSetAside(r.config.FS, cause.Error())
	}
	return nil
}

// keepingReason says why a replica has set its state aside as a precaution.
const keepingReason = "this disk is from before cluster version 5, and retention has left nothing that shows whether the cluster's log continues its own"

// KeepOldState is like discarding the old state for want of space, but the state is moved and not deleted.
// The disk keeps its history, its id and the end of its log.
func (h rebuildHost) KeepOldState() {
	r := h.r
	r.probe("replica keeps its state from before version 5")
	base := r.protocol.CommittedBase()
	r.env.Go(work.Flush, func() func() {
		err := datadir.BeginKeeping(r.config.FS, keepingReason)
		if err == nil {
			err = wal.StoreBase(r.config.FS, base)
		}
		return r.then("set aside the old state", err, func() { r.fail(fmt.Errorf("%w: %s", ErrMakingRoom, keepingReason)) })
	})
}

// finishKeeping runs before the data is opened.
func (r *Replica) finishKeeping() error {
	base, err := wal.StoredBase(r.config.FS)
	if err != nil {
		return err
	}
	markers, err := checkpoint.Markers(r.config.FS)
	if err != nil {
		return err
	}
	superseded := slices.ContainsFunc(markers, func(m checkpoint.Marker) bool { return !m.Copying && m.Index > base.Index })
	dir, err := datadir.FinishKeeping(r.config.FS, base.Index > 0 && !superseded, wal.BaseName)
	if err != nil {
		return fmt.Errorf("set aside the old state: %w", err)
	}
	if dir != "" {
		r.logger.Warn(keepingReason+"; its data is now in this subdirectory, which you may delete only if no snapshot or copy of this cluster has ever been started", "subdirectory", dir)
	}
	return nil
}

// readColdStarts reads what rememberColdStart has stored. The file only helps to notice a loss, so a replica can do without it.
func (s *shared) readColdStarts() {
	stored, _ := vfs.ReadFile(s.config.FS, datadir.ColdStartsName)
	s.coldStarts = rebuild.DecodeColdStarts(stored)
}

// rememberColdStart stores the index and the time of a cold start's opening entry: see [rebuild.ColdStarts].
// Nothing waits for the write, and a full disk must not fail the cold start.
func (s *shared) rememberColdStart(opening *vsr.Entry) {
	list, added := s.coldStarts.With(opening)
	if !added || opening.Roster.Version > 4 {
		return
	}
	s.coldStarts = list
	s.env.Go(work.Flush, func() func() {
		if err := vfs.WriteFileAtomic(s.config.FS, datadir.ColdStartsName, list.Encode()); err != nil {
			s.logger.Warn("could not record a cold start; if it lost writes, this replica may not notice a disk that returns with them", "error", err)
		}
		return nil
	})
}

// erasNotice says what an operator must do about a fork, or is empty.
func (r *Replica) erasNotice() string {
	switch s := &r.state; {
	case s.SecondPrimary != 0:
		return twoBranchesNotice(s.SecondPrimary.Ints())
	case s.Voter && !r.primaryLost(): // the caller of another branch counts as a primary for a while
	case s.Doubted != 0:
		return doubtedNotice(s.Doubted.Ints())
	case s.Disputing != 0:
		return twoBranchesNotice(s.Disputing.Ints())
	case s.Contradicted:
		return twoBranchesNotice([]int{int(s.Primary)})
	}
	return ""
}

func doubtedNotice(others []int) string {
	return fmt.Sprintf("this replica cannot tell whether it is only far behind %s, or the log has two branches: "+
		"keep every data directory, and do not resume or empty a replica until you know which disks took the last writes", status.Name(others))
}
