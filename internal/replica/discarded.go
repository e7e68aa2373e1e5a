package replica

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/upkeep"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// ErrMakingRoom reports that a replica has stopped only to be opened again, when it will discard its old state.
var ErrMakingRoom = upkeep.ErrMakingRoom

// finishDiscarding runs before the data is opened. It returns the entry through which the log has no
// checkpoint and no entries, or zero. If a checkpoint has superseded the stored base, the caller must drop that base.
func (d *dataDir) finishDiscarding() (_ vsr.Index, superseded bool, _ error) {
	base, err := wal.StoredBase(d.config.FS)
	if err != nil || base.Index == 0 {
		return 0, false, err
	}
	superseded, err = storage.DiscardThrough(d.config.FS, base.Index)
	if err != nil {
		return 0, false, fmt.Errorf("discard the old state: %w", err)
	}
	if superseded {
		return 0, true, nil
	}
	return base.Index, false, nil
}

// awaitsCheckpoint reports whether the replica has discarded its state, and has yet to install a peer's.
func (s *shared) awaitsCheckpoint() bool { return s.applied() < s.discardedThrough }

// dropBase drops the superseded base, and returns a scan of the log without it. The given scan has
// continued that base if the store could not load the checkpoint that superseded it.
func (d *dataDir) dropBase(scan *wal.ScanResult) (*wal.ScanResult, error) {
	if err := wal.DropBase(d.config.FS); err != nil {
		scan.Discard()
		return nil, err
	}
	if loaded := d.machine.State().Applied; scan.Disk().Base.Index != loaded.Index {
		scan.Discard()
		return wal.Scan(d.config.FS, loaded), nil
	}
	return scan, nil
}
