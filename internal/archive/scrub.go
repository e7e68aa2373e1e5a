package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
)

// The scrubber keeps two records in the bucket, so that any replica can continue its work. Any replica overwrites them, and no
// restore reads them. An earlier version of either is still true, so a lost update or a lost record only makes blobs be read again.
const (
	cursorName = "scrub/cursor"
	stampsName = "scrub/stamps"
)

// A ScrubEpoch identifies an unbroken series of the scrubber's passes.
type ScrubEpoch struct {
	Restarts uint64        `json:"restarts"` // see statemachine.Archive.Restarts
	Began    time.Duration `json:"began"`    // the log's age
}

// A ScrubCursor says how far the scrubber has come. Its times are ages of the log, plus Offset.
type ScrubCursor struct {
	ScrubEpoch
	// Offset keeps those times from going back, as an idle log's age does at an election.
	Offset time.Duration `json:"offset"`
	// Every blob whose turn has come by Done has been read. The present pass began at Goal, and ends there.
	Done time.Duration `json:"done"`
	Goal time.Duration `json:"goal"`
	// SettingsVersion is the one at which that pass began. Every backup raises the version.
	SettingsVersion uint64 `json:"settings_version"`
}

// ScrubCursor reads the cursor. If none has some number of restarts, it begins an epoch at an age of the log.
func (a Archive) ScrubCursor(ctx context.Context, fresh ScrubEpoch) (ScrubCursor, error) {
	c, err := readDescriptor[ScrubCursor](ctx, a, a.Dir(cursorName))
	if IsLost(err) || err == nil && c.Restarts != fresh.Restarts {
		c = ScrubCursor{ScrubEpoch: fresh, Done: fresh.Began, Goal: fresh.Began}
		err = a.SaveScrubCursor(ctx, c)
	}
	return c, err
}

// SaveScrubCursor overwrites the cursor.
func (a Archive) SaveScrubCursor(ctx context.Context, c ScrubCursor) error {
	return a.overwrite(ctx, a.Dir(cursorName), c)
}

func (a Archive) overwrite(ctx context.Context, name string, fields any) error {
	text := encodeDescriptor(name, fields)
	return naming(name, a.Bucket.Replace(ctx, name, bytes.NewReader(text), int64(len(text))))
}

// IntactStamps has the stamp that each blob had just before it was last read and found intact. It holds only hashes of both.
type IntactStamps map[uint64]uint64

// IntactStampBytes is about what one blob adds to the stored [IntactStamps].
const IntactStampBytes = 22

func (b Blob) key() uint64 { return xxh3.HashString(b.Name()) }

func hashOf(s bucket.Stamp) uint64 { return xxh3.HashStringSeed(s.Version, uint64(s.Size)) }

// Has reports whether a blob has any stamp.
func (known IntactStamps) Has(b Blob) bool { return known[b.key()] != 0 }

// Add records a blob's stamp.
func (known IntactStamps) Add(b Blob, s bucket.Stamp) { known[b.key()] = hashOf(s) }

// Unchanged returns the entries of those of some blobs that still have the same stamps.
func (known IntactStamps) Unchanged(blobs []Blob, now []bucket.Stamp) IntactStamps {
	same := IntactStamps{}
	for i, b := range blobs {
		if known[b.key()] == hashOf(now[i]) && now[i].Size == objectBytes(b.Ref) {
			same.Add(b, now[i])
		}
	}
	return same
}

type storedStamps struct {
	ScrubEpoch
	Pairs []byte `json:"pairs"` // of little-endian hashes
}

// IntactStamps reads the stamps that were saved in an epoch.
func (a Archive) IntactStamps(ctx context.Context, epoch ScrubEpoch) (IntactStamps, error) {
	known := IntactStamps{}
	stored, err := readDescriptor[storedStamps](ctx, a, a.Dir(stampsName))
	if err != nil && !IsLost(err) {
		return nil, err
	}
	for pairs := stored.Pairs; stored.ScrubEpoch == epoch && len(pairs) >= 16; pairs = pairs[16:] {
		known[binary.LittleEndian.Uint64(pairs)] = binary.LittleEndian.Uint64(pairs[8:])
	}
	return known, nil
}

// SaveIntactStamps overwrites the stamps.
func (a Archive) SaveIntactStamps(ctx context.Context, epoch ScrubEpoch, known IntactStamps) error {
	stored := storedStamps{ScrubEpoch: epoch}
	for _, key := range slices.Sorted(maps.Keys(known)) {
		stored.Pairs = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(stored.Pairs, key), known[key])
	}
	return a.overwrite(ctx, a.Dir(stampsName), stored)
}

// Stamps lists the stamp that each of this log's blobs has now.
func (a Archive) Stamps(ctx context.Context, blobs []Blob) ([]bucket.Stamp, error) {
	indexes, names := make([]int, len(blobs)), make([]string, len(blobs))
	for i, b := range blobs {
		indexes[i], names[i] = i, path.Base(b.Name())
	}
	slices.SortFunc(indexes, func(i, j int) int { return cmp.Compare(names[i], names[j]) })
	slices.Sort(names)
	stamps := make([]bucket.Stamp, len(blobs))
	for len(names) > 0 {
		listed, err := a.Bucket.Stamps(ctx, a.Dir(blobsDir), names)
		if err != nil {
			return nil, naming(a.Dir(blobsDir), err)
		}
		for i, stamp := range listed {
			stamps[indexes[i]] = stamp
		}
		indexes, names = indexes[len(listed):], names[len(listed):]
	}
	return stamps, nil
}
