package upkeep

import (
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/headroom"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A MeasuredStore is the part of [statemachine.Machine] that knows what the store needs of the disk.
type MeasuredStore interface {
	GrowingStore
	State() statemachine.State
	Footprint() statemachine.Footprint
	LimitCompactions(bytes int64)
	Reclaimable() statemachine.Reclaimable
}

// A spaceMeter measures a disk and adjusts its ballast. It runs off the loop.
type spaceMeter struct {
	fs           vfs.FS
	store        MeasuredStore
	logFileBytes int64
	marginBytes  int64
}

// A measurement is what a [spaceMeter] found.
type measurement struct {
	vfs.Space
	needs      headroom.Needs
	through    vsr.Index // the last entry that had been executed
	ballastErr error     // not fatal, since a replica can run without ballast
}

// measure measures the disk and resizes the ballast. It leaves pendingBytes free for entries that the
// replica has accepted and not yet executed. falling says whether free space has lately been falling.
func (m spaceMeter) measure(pendingBytes int64, falling bool) (got measurement, err error) {
	// The store is asked before the disk. So whatever is executed or written meanwhile is
	// counted twice, and nothing is missed.
	state := m.store.State()
	got.through = state.Applied.Index
	got.needs = headroom.Needs{
		Footprint: m.store.Footprint(), LogBytes: min(state.Settings.CheckpointBytes, state.RetainedBytes),
		LogFileBytes: m.logFileBytes, MarginBytes: m.marginBytes, History: m.store.Growth(),
	}
	if got.Space, err = m.fs.Space(); err != nil {
		return got, err
	}
	pendingBytes += got.needs.CutBytes
	m.store.LimitCompactions(got.needs.CompactionLimit(got.Space, pendingBytes))
	expected := got.Space
	expected.FreeBytes -= pendingBytes
	if ballast := got.needs.Ballast(expected, falling); ballast != got.BallastBytes {
		got.ballastErr = m.fs.SetBallast(ballast)
		got.Space, err = m.fs.Space()
	}
	return got, err
}
