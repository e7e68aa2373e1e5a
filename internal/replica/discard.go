package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// ErrMakingRoom reports that a replica has stopped only to be opened again, when it will discard its old state.
var ErrMakingRoom = errors.New("the disk has no room for a peer's checkpoint beside this replica's old log, checkpoints and index, which are of no more use")

// discardAfterStalls is for how many times Tuning.Stall a copy waits for space before the old state is
// discarded. Files that were deleted for the copy take a moment to release their space.
const discardAfterStalls = 2

// A discarder lets a full replica that has lost history to retention catch up wherever a blank one would fit.
// If a copy keeps waiting for space, the replica restarts without its own checkpoints, its id index
// and its committed entries.
//
// The disk does not forget: it keeps its hard state, the last committed entry's point and roster, and every
// entry after that. So its answers to a roll call do not change. It only cannot execute or supply the
// earlier entries, which was already so once the copy had deleted expired history.
type discarder struct {
	*shared
	agent *rebuild.Agent
	space *diskSpace

	waited   time.Duration // for space, since the old state became useless
	tickedAt time.Duration
	begun    bool
}

func (d *discarder) tick() {
	elapsed := min(d.now-d.tickedAt, d.tuning.Heartbeat)
	d.tickedAt = d.now
	switch {
	case !d.agent.StateIsUseless() || d.state.Voter || d.state.Leading || d.machineState.Applied.Index == 0:
		d.waited = 0
	case d.space.gauge.Full() && !d.machineState.CollectDue:
		d.waited += elapsed
	}
	if d.waited < discardAfterStalls*d.tuning.Stall || d.begun || !d.space.gauge.Full() || !d.space.hasRoomForSmallFile() {
		return
	}
	d.begun = true
	d.probe("full replica discards its old state")
	base := d.protocol.CommittedBase()
	d.env.Go(work.Flush, func() func() {
		return d.then("store the base of the log", wal.StoreBase(d.config.FS, base), func() { d.fail(ErrMakingRoom) })
	})
}

// finishDiscarding runs before the data is opened. It returns the entry through which the log has no
// checkpoint and no entries, or zero.
func (r *Replica) finishDiscarding() (vsr.Index, error) {
	base, err := wal.StoredBase(r.config.FS)
	if err != nil || base.Index == 0 {
		return 0, err
	}
	superseded, err := storage.DiscardThrough(r.config.FS, base.Index)
	if err != nil {
		return 0, fmt.Errorf("discard the old state: %w", err)
	}
	if superseded {
		return 0, wal.DropBase(r.config.FS)
	}
	return base.Index, nil
}

// awaitsCheckpoint reports whether the replica has discarded its state, and has yet to install a peer's.
func (s *shared) awaitsCheckpoint() bool { return s.applied() < s.discardedThrough }
