package statemachine

import (
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// manifestItemBytes bounds what a manifest takes for each segment that it lists.
const manifestItemBytes = 128

// A Footprint is the disk space that a machine may still need for the entries that it has
// executed, even if it is given no more operations.
type Footprint struct {
	// UnwrittenBytes are history and ids that are only in memory so far, and the receipts of a thinning under way.
	UnwrittenBytes int64
	// CheckpointBytes is what one more checkpoint adds, apart from SparseBytes. Nothing expires without one.
	CheckpointBytes int64
	// SparseBytes bounds the open holds and the other sparse tables. A checkpoint may write them all again, but shares what is unchanged.
	SparseBytes int64
	// CutBytes bounds the copies of those tables that executed cuts have yet to store.
	CutBytes int64
	// SegmentBytes is what a restart writes again before it finds that it has that segment.
	SegmentBytes int64
	// CompactionBytes is what compactions of the id index may need for a while.
	CompactionBytes int64
	// SurchargePerByte bounds the [ledger.Surcharge.DiskBytes] for each byte of the entries to come, by the holds so far.
	SurchargePerByte int64

	// KeptBytes is what kept receipts take now, with their part of the id index. FutureKeptBytes is about what
	// the records that are held will add to that. Both are zero unless retention has a limit.
	KeptBytes, FutureKeptBytes int64
}

// Footprint returns the space that the machine may still need. It never waits for the disk.
func (m *Machine) Footprint() Footprint {
	disk := m.store.Status()
	unwritten := disk.UnwrittenBytes + m.store.InstallBytes()
	newest := m.store.Newest()
	snap := m.snapshot.Load()
	accounts := int64(snap.accounts.Len())
	sharedAccounts := int64(0) // whose attributes the next checkpoint shares with the newest
	if newest != nil {
		attributes := newest.Contents.Table(checkpoint.AttributesTable)
		accounts, sharedAccounts = max(accounts, int64(attributes.Rows())), int64(attributes.SharedRows())
	}
	stateBytes := accounts*ledger.MaxBalanceBytes + (accounts-sharedAccounts)*ledger.MaxAttributesBytes
	f := Footprint{
		UnwrittenBytes:  unwritten + snap.history.ThinningBytes(),
		CheckpointBytes: stateBytes + int64(snap.history.HeldCount())*manifestItemBytes,
		SparseBytes:     max(snap.sparseBytes, disk.NextStateBytes-disk.FrozenBytes), // holds may have ended since that checkpoint's entry
		CutBytes:        disk.FrozenBytes,
		SegmentBytes:    min(snap.settings.SegmentBytes, snap.history.Bytes()),

		SurchargePerByte: int64(ledger.MaxDiskPerByte(int(m.costs.widestHold.Load()))),
	}
	if index := m.store.Index(); index != nil {
		ids := index.Footprint()
		f.UnwrittenBytes += ids.UnwrittenBytes
		f.CompactionBytes = ids.CompactionBytes
		if receipts := snap.history.Kept(); snap.settings.RetainBytes != 0 || snap.settings.RetainAge != 0 {
			f.KeptBytes = int64(receipts.Count()) * KeptReceiptBytes
			dropping := snap.settings.RetainIDs != 0 && snap.spent.forgetsIDs()
			if !dropping { // or else old receipts make way for the new
				undated := max(ids.RandomIDs-int64(receipts[kept.Undated].Count), 0)
				dated := snap.datedKeptShare() * float64(snap.history.End()-snap.history.FirstRecord())
				f.FutureKeptBytes = (undated + int64(dated)) * KeptReceiptBytes
			}
		}
	}
	return f
}

// LimitCompactions says how many more bytes compactions of the id index may write. A negative limit
// abandons the merges under way, which frees what they have written.
func (m *Machine) LimitCompactions(bytes int64) {
	if index := m.store.Index(); index != nil {
		index.LimitCompactions(bytes)
	}
}
