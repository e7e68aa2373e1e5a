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

// A Discarder lets a full replica that must copy a checkpoint catch up wherever a blank one would fit.
// If a copy keeps waiting for space, the replica restarts without its own checkpoints, its id index
// and its committed entries.
//
// The disk does not forget: it keeps its hard state, the last committed entry's point and roster, and every
// entry after that. So its answers to a roll call do not change. It only cannot execute or supply the
// earlier entries, and a quorum of its peers has a later checkpoint.
//
// A state that has lost history to the copy is of no use, and always goes. A whole state could still be
// salvaged. It goes only if the copy ran out of space, and would fit without that state. A disk
// that the log itself has filled keeps its state, since the log would soon fill that disk again.
type Discarder struct {
	host   Host
	tuning vsr.Tuning
	copier Copier
	space  *Space

	waited   time.Duration // for space, since the old state was superseded
	tickedAt time.Duration
	begun    bool
	hadRoom  bool // the disk has not been full throughout the present copy
}

// NewDiscarder returns the Discarder of the disk that space measures.
func NewDiscarder(space *Space, tuning vsr.Tuning) *Discarder {
	return &Discarder{host: space.host, tuning: tuning, copier: space.copier, space: space}
}

// Tick stops the process with [ErrMakingRoom] once a copy has waited too long for space.
func (d *Discarder) Tick() {
	elapsed := min(d.host.Now()-d.tickedAt, d.tuning.Heartbeat)
	d.tickedAt = d.host.Now()
	d.hadRoom = d.copier.Copying() && (d.hadRoom || !d.space.gauge.Full())
	mayGo := d.copier.StateIsUseless() || d.hadRoom && d.copier.StateIsSuperseded()
	switch {
	case !mayGo || d.host.State().Voter || d.host.State().Leading || d.host.Stored().Applied.Index == 0:
		d.waited = 0
	case d.space.gauge.Full() && !d.host.Stored().CollectDue:
		d.waited += elapsed
	}
	if d.waited < discardAfterStalls*d.tuning.Stall || d.begun || !d.space.gauge.Full() || !d.space.hasRoomForSmallFile() {
		return
	}
	if !d.copier.StateIsUseless() && !d.space.gauge.CopyWouldFit(d.copier.MissingBytes(), d.space.log.Bytes()) {
		d.waited = 0
		return
	}
	d.begun = true
	d.host.Probe("full replica discards its old state")
	base := d.space.protocol.CommittedBase()
	d.host.Go(work.Flush, func() func() {
		return d.host.Then("store the base of the log", wal.StoreBase(d.space.config.FS, base), func() { d.host.Fail(errNoRoom) })
	})
}
