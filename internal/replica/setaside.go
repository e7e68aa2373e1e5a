package replica

import (
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// beginSetAside runs as the replica closes. If the cluster has replaced this disk's committed history, it
// has the next start set the data aside.
func (r *Replica) beginSetAside() error {
	if cause := r.Err(); errors.Is(cause, vsr.ErrReplaced) {
		return datadir.BeginSetAside(r.config.FS, cause.Error())
	}
	return nil
}

// finishSetAside runs before the data is opened.
func (r *Replica) finishSetAside() error {
	dir, err := datadir.FinishSetAside(r.config.FS)
	if err != nil {
		return fmt.Errorf("set aside the data that the cluster has replaced: %w", err)
	}
	if dir != "" {
		r.probe("replica sets its data aside")
		r.repairs.Record(dir, "moved this replica's data here, because the cluster has replaced its history")
		r.logger.Error("the cluster has lost acknowledged writes, and this subdirectory of the data directory may hold their only copy; "+
			"keep it until they have been reconciled; this replica now rebuilds from its peers", "subdirectory", dir)
	}
	return nil
}
