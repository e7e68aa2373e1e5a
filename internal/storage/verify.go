package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// A Report describes a stopped replica's newest checkpoint. What came after it
// is in the log. With no checkpoint, all but Oldest is zero.
type Report struct {
	Checkpoint       Checkpoint
	Hash             uint64 // the running state hash
	Settings         Settings
	Oldest, Position ledger.Position
	Accounts         int64
	Segments         []checkpoint.Segment
	RetainedBytes    int64
	Copying          vsr.Index // a peer's checkpoint that was on its way, or 0

	// Verify alone sets these.
	Records  int64 // that were read and found sound
	Replayed bool  // nothing has expired, so all history was executed again and compared

	Problems []string
}

// Inspect describes a stopped replica's directory from its newest manifest.
func Inspect(fs vfs.FS) (Report, error) { return examine(fs, false) }

// Verify also checks every byte of the newest checkpoint and its segments, that
// money is conserved and, if the whole history is retained, that it leads to the
// recorded outcomes and balances. Damage is a problem in the report, not an error.
func Verify(fs vfs.FS) (Report, error) { return examine(fs, true) }

func examine(fs vfs.FS, verify bool) (Report, error) {
	r := Report{Oldest: 1}
	markers, err := checkpoint.Markers(fs)
	if err != nil || len(markers) == 0 {
		return r, err
	}
	blobs, err := blob.Open(fs)
	if err != nil {
		return r, err
	}
	defer blobs.Close()
	for _, marker := range markers {
		if marker.Copying {
			r.Copying = max(r.Copying, marker.Index)
			continue
		}
		m, err := checkpoint.Read(blobs, marker.Manifest)
		if isDamage(err) {
			r.problem("the checkpoint at entry %d: %v", marker.Index, err)
			continue
		} else if err != nil {
			return r, err
		}
		if err := r.describe(keep(marker.Manifest, m), blobs); err != nil || !verify {
			return r, err
		}
		err = r.verify(m, blobs)
		return r, err
	}
	return r, nil
}

func (r *Report) problem(format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
}

func (r *Report) describe(k *kept, blobs *blob.Store) (err error) {
	m := k.manifest
	r.Checkpoint, r.Hash, r.Accounts = k.Checkpoint, m.Hash, int64(m.Accounts())
	r.Oldest, r.Position, r.Segments = m.Oldest, m.End()-1, m.Segments
	refs := slices.Clone(k.state)
	for _, listed := range m.Segments {
		refs, r.RetainedBytes = append(refs, listed.Ref), r.RetainedBytes+listed.Size
	}
	for _, ref := range slices.DeleteFunc(refs, blobs.Has) {
		r.problem("%s is missing", ref.Path())
	}
	r.Settings, err = DecodeSettings(m.Settings)
	return err
}

func (r *Report) verify(m *checkpoint.Manifest, blobs *blob.Store) error {
	for _, ref := range m.State() {
		if _, err := r.readWhole(blobs, ref); err != nil {
			return err
		}
	}
	var a auditor
	if !slices.ContainsFunc(m.State(), func(ref blob.Ref) bool { return !blobs.Has(ref) }) {
		var err error
		if a.recorded, err = m.ReadAccounts(blobs); err != nil {
			return err
		}
		if err := a.recorded.Audit(); err != nil {
			r.problem("%v", err)
		}
		if m.Oldest == 1 {
			a.replayed = ledger.NewAccounts()
		}
	}
	for _, listed := range m.Segments {
		data, err := r.readWhole(blobs, listed.Ref)
		if err != nil {
			return err
		}
		if data == nil {
			a.replayed = nil
		} else if err := segment.Each(segment.FileOf(listed.Span, data), listed.Span, a.check); errors.Is(err, wire.ErrUnknownFormat) {
			return err
		} else if err != nil {
			r.problem("the segment at position %d: %v", listed.First, err)
			a.replayed = nil
		}
	}
	r.Records, r.Replayed = a.records, a.replayed != nil
	if r.Replayed {
		if err := a.compare(); err != nil {
			r.problem("%v", err)
		}
	}
	return nil
}

// readWhole returns nil for a blob that is missing or damaged.
func (r *Report) readWhole(blobs *blob.Store, ref blob.Ref) ([]byte, error) {
	if !blobs.Has(ref) {
		return nil, nil // describe has said so
	}
	data, err := blobs.ReadAll(ref)
	if isDamage(err) {
		r.problem("%v", err)
		return nil, nil
	}
	return data, err
}

// An auditor checks history against the accounts that it is said to lead to.
type auditor struct {
	recorded *ledger.Accounts // nil if they are damaged
	replayed *ledger.Accounts // nil unless all history so far has been seen
	records  int64
}

func (a *auditor) check(record *segment.Record) error {
	if a.recorded != nil {
		if err := record.Complete(a.recorded.Directory()); err != nil {
			return fmt.Errorf("position %d names an account that does not exist", record.Position)
		}
	}
	// History does not say what the limit on accounts was at the time.
	limited := record.Outcome == ledger.TooManyAccounts && record.Op.Kind == ledger.OpenAccount
	if a.replayed != nil && (!limited || a.replayed.Get(record.Op.ID) != nil) {
		if outcome := a.replayed.Execute(&record.Op, new(ledger.Route)); outcome != record.Outcome {
			return fmt.Errorf("position %d is recorded as %v, but executing it gives %v", record.Position, record.Outcome, outcome)
		}
	}
	a.records++
	return nil
}

func (a *auditor) compare() error {
	directory := a.recorded.Directory()
	if opened := a.replayed.Directory().Len(); opened != directory.Len() {
		return fmt.Errorf("the checkpoint has %d accounts, but history opens %d", directory.Len(), opened)
	}
	for i := range directory.Len() {
		id := directory.ID(ledger.Ordinal(i + 1))
		if recorded, replayed := a.recorded.Get(id), a.replayed.Get(id); replayed == nil || *recorded != *replayed {
			return fmt.Errorf("the checkpoint has account %+v, but history gives %+v", recorded, replayed)
		}
	}
	return nil
}

// Print writes the report for an operator.
func (r Report) Print(w io.Writer) error {
	var b strings.Builder
	if r.Checkpoint == (Checkpoint{}) {
		b.WriteString("checkpoint  none\n")
	} else {
		fmt.Fprintf(&b, "checkpoint  entry %v of log %v, state hash %016x\n", r.Checkpoint.Base.Point, r.Checkpoint.Base.Roster.Log, r.Hash)
		fmt.Fprintf(&b, "accounts    %d\n", r.Accounts)
		fmt.Fprintf(&b, "history     positions %d to %d, in %d segments of %d bytes in all\n", r.Oldest, r.Position, len(r.Segments), r.RetainedBytes)
	}
	if r.Copying != 0 {
		fmt.Fprintf(&b, "copying     a peer's checkpoint at entry %d\n", r.Copying)
	}
	if r.Replayed {
		fmt.Fprintf(&b, "verified    %d records, all executed again\n", r.Records)
	} else if r.Records > 0 {
		fmt.Fprintf(&b, "verified    %d records\n", r.Records)
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(&b, "PROBLEM     %s\n", problem)
	}
	_, err := io.WriteString(w, b.String())
	return err
}
