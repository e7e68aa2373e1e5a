package upkeep

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// ErrMakingRoom reports that a replica has stopped only to be opened again, when it will discard its old state.
var ErrMakingRoom = errors.New("the replica must start again without its old state")

var errNoRoom = fmt.Errorf("%w: the disk has no room for a peer's checkpoint beside this replica's old log, checkpoints and index, which are of no more use", ErrMakingRoom)

// discardAfterStalls is for how many times Tuning.Stall a copy waits for space before the old state is
// discarded. Files that were deleted for the copy take a moment to release their space.
const discardAfterStalls = 2

// A Discarder lets a full replica that has lost history to retention catch up wherever a blank one would fit.
// If a copy keeps waiting for space, the replica restarts without its own checkpoints, its id index
// and its committed entries.
//
// The disk does not forget: it keeps its hard state, the last committed entry's point and roster, and every
// entry after that. So its answers to a roll call do not change. It only cannot execute or supply the
// earlier entries, which was already so once the copy had deleted expired history.
type Discarder struct {
	host   Host
	tuning vsr.Tuning
	copier Copier
	space  *Space

	waited   time.Duration // for space, since the old state became useless
	tickedAt time.Duration
	begun    bool
}

// NewDiscarder returns the Discarder of the disk that space measures.
func NewDiscarder(space *Space, tuning vsr.Tuning) *Discarder {
	return &Discarder{host: space.host, tuning: tuning, copier: space.copier, space: space}
}

// Tick stops the process with [ErrMakingRoom] once a copy has waited too long for space.
func (d *Discarder) Tick() {
	elapsed := min(d.host.Now()-d.tickedAt, d.tuning.Heartbeat)
	d.tickedAt = d.host.Now()
	switch {
	case !d.copier.StateIsUseless() || d.host.State().Voter || d.host.State().Leading || d.host.Stored().Applied.Index == 0:
		d.waited = 0
	case d.space.gauge.Full() && !d.host.Stored().CollectDue:
		d.waited += elapsed
	}
	if d.waited < discardAfterStalls*d.tuning.Stall || d.begun || !d.space.gauge.Full() || !d.space.hasRoomForSmallFile() {
		return
	}
	d.begun = true
	d.host.Probe("full replica discards its old state")
	base := d.space.protocol.CommittedBase()
	d.host.Go(work.Flush, func() func() {
		return d.host.Then("store the base of the log", wal.StoreBase(d.space.config.FS, base), func() { d.host.Fail(errNoRoom) })
	})
}
