package archive

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A pruning deletes only names that no later snapshot can have. So it needs no lock, and a deletion
// is safe however late it arrives, beside any uploader and any other pruning.
//
// A segment, a file of kept receipts or a manifest never returns once a checkpoint has dropped it. A part of the state
// may, as when balances return to earlier values. So the name of such a part also has the day of the log's age on
// which its snapshot was made. Snapshots of one day share parts, and a pruning deletes only the days before the oldest that it keeps.
const (
	statePrefix = "state-"
	// statePeriod bounds how long parts outlive their snapshots. Each period costs one more copy of the state.
	statePeriod = 24 * time.Hour
)

func statePrefixAt(age time.Duration) string {
	return fmt.Sprintf("%s%06d-", statePrefix, age/statePeriod)
}

// StateAt returns the archive whose blobs are the parts of the state at an age of the log.
func (a Archive) StateAt(age time.Duration) Archive {
	a.blobPrefix = statePrefixAt(age)
	return a
}

// A Blob is a blob and the archive that names it.
type Blob struct {
	In Archive
	blob.Ref
}

// Name returns the name of the blob's object.
func (b Blob) Name() string { return b.In.BlobName(b.Ref) }

// State lists the parts of a snapshot's state.
func (a Archive) State(m *checkpoint.Manifest) (parts []Blob) {
	state := a.StateAt(m.Base.Age)
	for _, ref := range m.State() {
		parts = append(parts, Blob{state, ref})
	}
	return parts
}

// Blobs lists the blobs of some segments.
func (a Archive) Blobs(segments []checkpoint.Segment) (blobs []Blob) {
	for _, s := range segments {
		blobs = append(blobs, Blob{a, s.Ref})
	}
	return blobs
}

// stateBefore lists the parts of all days before that of an age, even those whose snapshots were never published.
func (a Archive) stateBefore(ctx context.Context, age time.Duration) (parts []Blob, _ error) {
	end := statePrefixAt(age)
	for after := statePrefix; ; {
		names, err := a.Bucket.List(ctx, a.Dir(blobsDir), after, maxListed)
		if err != nil {
			return nil, naming(a.Dir(blobsDir), err)
		}
		for _, after = range names {
			part := Blob{In: a}
			part.In.blobPrefix = after[:min(len(end), len(after))]
			if after < end && part.UnmarshalText([]byte(strings.TrimPrefix(after, part.In.blobPrefix))) == nil {
				parts = append(parts, part)
			}
		}
		if len(names) < maxListed || after >= end {
			return parts, nil
		}
	}
}
