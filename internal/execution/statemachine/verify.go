package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Report describes a stopped replica's newest checkpoint. What came after it
// is in the log. With no checkpoint, all but Oldest and Blobs is zero.
type Report struct {
	Checkpoint       storage.Checkpoint
	Hash             uint64 // the running state hash
	Settings         Settings
	Oldest, Position ledger.Position
	Accounts         int64
	OpenHolds        int64
	Segments         []checkpoint.Segment
	RetainedBytes    int64
	Expired          []checkpoint.Segment // that are still held, whole or thinned
	Kept             KeptReceipts
	Copying          vsr.Index // the entry of a peer's checkpoint that was being copied, or 0
	// Released counts the segments that the copy has deleted because the peer's checkpoint has expired
	// them. That is no damage, but the directory is incomplete until the copy ends.
	Released int
	Blobs    int // how many the directory holds, whether or not a checkpoint names them

	// Verify alone sets these.
	Records  int64 // how many were read and found intact
	Replayed bool  // nothing has expired, so all history was executed again and compared
	// CorruptTables lists the blobs whose data is intact but whose tables of chunk hashes are not.
	// No peer can copy those until they are repaired.
	CorruptTables []blob.Ref
	// Repeats describes ids that have run twice. That is no damage to the directory, and so keeps no salvage from using it.
	Repeats []string

	Problems []string
}

// Inspect describes a stopped replica's directory from its newest manifest.
func Inspect(fs vfs.FS) (Report, error) { return report(fs, false) }

// Verify also checks every byte of the newest checkpoint and its segments, that
// money is conserved, that no id has run twice and, if every record is still held, that it leads to the
// recorded outcomes, balances, holds and digests. Damage is a problem in the report, not an error.
func Verify(fs vfs.FS) (Report, error) { return report(fs, true) }

func report(fs vfs.FS, verify bool) (Report, error) {
	r := Report{Oldest: 1}
	markers, err := checkpoint.Markers(fs)
	if err != nil {
		return r, err
	}
	blobs, err := blob.Inspect(fs)
	if err != nil {
		return r, err
	}
	defer blobs.Close()
	r.Blobs = blobs.Count()
	var releasedBefore ledger.Position
	for _, marker := range markers {
		if marker.Copying {
			r.Copying = max(r.Copying, marker.Index)
			if target, err := checkpoint.Read(blobs, marker.Manifest); err == nil {
				releasedBefore = max(releasedBefore, target.Oldest)
			}
			continue
		}
		m, err := checkpoint.Read(blobs, marker.Manifest)
		if storage.IsDamage(err) {
			r.problem("the checkpoint at entry %d: %v", marker.Index, err)
			continue
		} else if err != nil {
			return r, err
		}
		if err := r.describe(marker.Manifest, m, blobs, releasedBefore); err != nil || !verify {
			return r, err
		}
		if err := r.verify(m, blobs); err != nil {
			return r, err
		}
		err = r.verifyTables(marker.Manifest, m, blobs)
		return r, err
	}
	return r, nil
}

func (r *Report) problem(format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
}

func (r *Report) describe(ref blob.Ref, m *checkpoint.Manifest, blobs *blob.Store, releasedBefore ledger.Position) (err error) {
	r.Checkpoint = storage.CheckpointOf(ref, m)
	r.Hash = m.Hash
	r.Accounts = int64(accountsIn(m))
	r.OpenHolds = int64(openHoldsIn(m))
	r.Oldest, r.Position = m.Oldest, m.End()-1
	r.Expired, r.Segments = m.Expired, m.Segments
	refs := append([]blob.Ref{ref}, m.State()...)
	for _, listed := range m.Held() {
		if listed.End() <= releasedBefore && !blobs.Has(listed.Ref) {
			r.Released++
		} else {
			refs = append(refs, listed.Ref)
		}
		if listed.First >= m.Oldest {
			r.RetainedBytes += listed.Size
		}
		r.Kept.Count += int64(listed.Kept.Count())
		r.Kept.Bytes += listed.Kept.Bytes()
	}
	for _, ref := range slices.DeleteFunc(refs, blobs.Has) {
		r.problem("%s is missing", ref.Path())
	}
	if r.Settings, err = DecodeSettings(m.Settings); err == nil {
		_, err = decodeSpentIDs(m.SpentIDs)
	}
	return err
}

func (r *Report) verify(m *checkpoint.Manifest, blobs *blob.Store) error {
	for _, ref := range m.State() {
		if _, err := r.readWhole(blobs, ref); err != nil {
			return err
		}
	}
	ids, err := newRepeatFinder(m)
	if err != nil {
		return err
	}
	a := auditor{ids: ids}
	if holdsAll(blobs, m.Loaded()) {
		if a.recorded, a.cuts, err = readAccounts(blobs, m, Options{}); err != nil {
			return err
		}
		if err := a.recorded.Audit(); err != nil {
			r.problem("%v", err)
		}
		if m.FirstRecord() == 1 {
			a.replayed = ledger.NewAccounts()
		}
	}
	for _, listed := range m.Held() {
		data, err := r.readWhole(blobs, listed.Ref)
		if err != nil {
			return err
		}
		if data == nil {
			a.replayed = nil
		} else if err := a.checkSegment(listed, data); errors.Is(err, wire.ErrUnknownFormat) {
			return err
		} else if err != nil {
			r.problem("the segment at position %d: %v", listed.First, err)
			a.replayed = nil
		}
	}
	r.Records, r.Repeats = a.records, a.ids.repeats
	r.Replayed = a.replayed != nil
	if r.Replayed {
		if err := a.recorded.CompareWithReplay(a.replayed); err != nil {
			r.problem("%v", err)
		}
	}
	return nil
}

// verifyTables checks the table of every blob whose data has been found intact.
func (r *Report) verifyTables(manifest blob.Ref, m *checkpoint.Manifest, blobs *blob.Store) error {
	refs := append([]blob.Ref{manifest}, m.State()...)
	for _, listed := range m.Held() {
		refs = append(refs, listed.Ref)
	}
	for _, ref := range refs {
		if !blobs.Has(ref) {
			continue
		}
		if _, err := blobs.ReadTable(ref); storage.IsDamage(err) {
			r.CorruptTables = append(r.CorruptTables, ref)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// readWhole returns nil for a blob that is missing or damaged.
func (r *Report) readWhole(blobs *blob.Store, ref blob.Ref) ([]byte, error) {
	if !blobs.Has(ref) {
		return nil, nil // describe has reported it
	}
	data, err := blobs.ReadAll(ref)
	if storage.IsDamage(err) {
		r.problem("%v", err)
		return nil, nil
	}
	return data, err
}

// eachRecord visits every record of a segment, in order.
func eachRecord(file segment.File, visit func(*ledger.StoredRecord) error) error {
	var records recordList
	for from := file.First; from < file.End(); from += ledger.Position(len(records)) {
		records = records[:0]
		if err := file.Read(from, segment.BatchRecords, segment.BatchRecords*segment.MaxRecordBytes, records.decode); err != nil {
			return err
		}
		for i := range records {
			if err := visit(&records[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// An auditor executes history again, to check it against a checkpoint's accounts.
type auditor struct {
	recorded *ledger.Accounts // the checkpoint's; nil if they are damaged
	replayed *ledger.Accounts // nil if some history so far was expired or damaged
	records  int64            // how many have passed the check
	ids      *repeatFinder

	cuts   cuts           // the checkpoint's
	digest *ledger.Digest // of the next cut in the replay; nil until the first
}

func (a *auditor) checkSegment(listed checkpoint.Segment, data []byte) error {
	file := segment.FileOf(listed.Span, data)
	if !listed.Thinned() {
		return eachRecord(file, a.check)
	}
	var found kept.Layout
	var last [len(found)]ledger.Position
	ordered := true
	err := listed.KeptFile(file.Fetch).Scan(func(r *kept.Receipt) {
		a.ids.note(keptID(r), r.Position)
		section := kept.SectionOf(&r.ID)
		ordered = ordered && r.Position > last[section]
		found[section].Count++
		found[section].Bytes, last[section] = listed.Kept[section].Bytes, r.Position
	})
	if err == nil && (!ordered || found != listed.Kept) {
		return errors.New("its kept receipts are out of order, or not as many as the checkpoint says")
	}
	return err
}

func (a *auditor) check(record *ledger.StoredRecord) error {
	if a.recorded != nil && !record.Expand(a.recorded.Directory()) {
		return fmt.Errorf("position %d names an account that does not exist", record.Position)
	}
	if a.replayed != nil {
		if err := cmp.Or(a.replayed.Reexecute(record), a.checkDigest(&record.Record)); err != nil {
			return err
		}
	}
	if !record.Op.Kind.EndsHold() {
		a.ids.note(record.Op.Scoped(), record.Position)
	}
	a.records++
	return nil
}

// checkDigest computes the chain of digests again, and compares it with the cuts that the checkpoint keeps.
func (a *auditor) checkDigest(r *ledger.Record) error {
	if r.Op.Kind != ledger.Cut || r.Outcome != ledger.Applied {
		if a.digest != nil {
			a.digest.AddRecord(r)
		}
		return nil
	}
	digest, source := cmp.Or(a.digest, ledger.NewDigest([32]byte{})), a.replayed.BeginCut(r.Position, r.Op.ID)
	defer source.Release()
	for done := false; !done; {
		done = source.Hash(digest, hashStepRows)
	}
	sum := digest.Sum()
	a.digest = ledger.NewDigest(sum)
	for _, c := range a.cuts.kept {
		if c.position == r.Position && c.digest != sum {
			return fmt.Errorf("the cut at position %d has the digest %x, but history gives %x", c.position, c.digest, sum)
		}
	}
	return nil
}

// Print writes the report for an operator.
func (r Report) Print(w io.Writer) error {
	var b strings.Builder
	if r.Checkpoint == (storage.Checkpoint{}) {
		b.WriteString("checkpoint  none\n")
	} else {
		fmt.Fprintf(&b, "checkpoint  entry %v of log %v, state hash %016x\n", r.Checkpoint.Base.Point, r.Checkpoint.Base.Roster.Log, r.Hash)
		fmt.Fprintf(&b, "accounts    %d\n", r.Accounts)
		fmt.Fprintf(&b, "history     positions %d to %d, in %d segments of %d bytes in all\n", r.Oldest, r.Position, len(r.Segments), r.RetainedBytes)
	}
	if r.OpenHolds > 0 {
		fmt.Fprintf(&b, "holds       %d open\n", r.OpenHolds)
	}
	if r.Kept.Count > 0 {
		fmt.Fprintf(&b, "kept        %d receipts of expired operations, in %d bytes\n", r.Kept.Count, r.Kept.Bytes)
	}
	if r.Copying != 0 {
		fmt.Fprintf(&b, "copying     a peer's checkpoint at entry %d\n", r.Copying)
	}
	if r.Released > 0 {
		fmt.Fprintf(&b, "incomplete  %d expired segments were deleted for that copy, so this directory cannot be salvaged until the copy ends\n", r.Released)
	}
	if r.Replayed {
		fmt.Fprintf(&b, "verified    %d records, all executed again\n", r.Records)
	} else if r.Records > 0 {
		fmt.Fprintf(&b, "verified    %d records\n", r.Records)
	}
	for _, problem := range slices.Concat(r.Problems, r.Repeats) {
		fmt.Fprintf(&b, "PROBLEM     %s\n", problem)
	}
	for _, ref := range r.CorruptTables {
		fmt.Fprintf(&b, "PROBLEM     %s has a corrupt table of chunk hashes; its data is intact, so `ledgerlog salvage` can mend it too\n", ref.Path())
	}
	_, err := io.WriteString(w, b.String())
	return err
}
