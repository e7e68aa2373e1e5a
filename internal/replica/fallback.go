package replica

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// A start that falls back on an earlier checkpoint must not shorten the log that the protocol sees. If damage
// leaves no choice, the disk must say that it has forgotten.

// logLeads implements [storage.Options.LogLeads].
func (d *dataDir) logLeads(from vsr.Base, to vsr.Point) (bool, error) {
	scan := wal.Scan(d.config.FS, from)
	defer scan.Discard()
	return scan.Err() == nil && scan.Has(to), scan.Err()
}

// commitThrough moves a log's base up to a checkpoint's entry, which the log must hold.
func commitThrough(disk *vsr.Disk, index vsr.Index) {
	for disk.Base.Index < index {
		disk.Base.Advance(disk.Tail[0])
		disk.Tail = disk.Tail[1:]
	}
}

// disownLostHistory makes the disk count as blank until it is seated again, if its log ends before a checkpoint
// that it had committed. Both copies of that checkpoint's manifest are then damaged.
func (d *dataDir) disownLostHistory(disk *vsr.Disk) error {
	markers, err := checkpoint.Markers(d.config.FS)
	lost := func(m checkpoint.Marker) bool { return !m.Copying && m.Index > disk.Head().Index }
	claimsHistory := disk.HadHistory() || disk.Hole != vsr.Hole{}
	if err != nil || !claimsHistory || !slices.ContainsFunc(markers, lost) {
		return err
	}
	d.probe("disk has lost its newest checkpoint")
	disk.HardState = wal.WithoutHistory(disk.HardState)
	return d.log.Write(vsr.Write{HardState: disk.HardState})
}
