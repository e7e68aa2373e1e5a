package replica

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func (r *Replica) openDisk() (disk vsr.Disk, err error) {
	if r.claim, err = datadir.Claim(r.config.FS, r.config.Cluster, r.config.Slot, r.repairs); err != nil {
		return disk, err
	}
	finding, err := r.openStore()
	if err != nil {
		return disk, fmt.Errorf("open the store: %w", err)
	}
	if r.log, disk, err = finding.Open(r.config.Log); err != nil {
		return disk, fmt.Errorf("open the log: %w", err)
	}
	if lost := r.log.Stranded(); lost > 0 {
		r.repairs.Record("wal", fmt.Sprintf("the log is torn or damaged; the %d entries after the damage will be fetched from peers", lost))
	}
	// Execution can run ahead of this disk's log, but a restart must not.
	if err := r.store.SkipToBookmark(func(p vsr.Point) bool { return p.Index <= disk.Base.Index && r.log.Has(p) }); err != nil {
		return disk, fmt.Errorf("open the store: %w", err)
	}
	return disk, nil
}

// openStore loads a checkpoint, which keeps processors busy, and meanwhile reads the
// log after it, which keeps the disk busy.
func (r *Replica) openStore() (finding *wal.ScanResult, err error) {
	var guess vsr.Base
	options := r.config.Store
	options.Probe, options.AwaitConfirmation = r.probe, true
	options.OnCheckpointChosen = func(base vsr.Base) error {
		guess, finding = base, wal.Scan(r.config.FS, base)
		return finding.Err()
	}
	r.store, err = statemachine.Open(r.config.FS, options)
	if finding != nil && (err != nil || r.store.State().Applied != guess) {
		finding.Discard()
		finding = nil
	}
	if finding == nil && err == nil {
		finding = wal.Scan(r.config.FS, r.store.State().Applied)
	}
	return finding, err
}
