package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	iofs "io/fs"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// scrubFile holds the scrubber's place, so that a restart does not begin the round again.
const scrubFile = "scrub"

// A Scrubber finds latent corruption, by reading a store's files in rounds.
type Scrubber struct {
	store       *Store
	scrubCursor // used only on the lane of [Scrubber.Scrub]
}

// A scrubCursor is a place in a round over the last two checkpoints, then the segments, and then the
// index. All three change during a round, so the cursor holds no lists.
//
// The segments are read from the newest to the oldest. So a round covers only the history that
// existed when it began, and ends however fast the log grows. No time goes to segments that are about to expire.
type scrubCursor struct {
	part   int      // index of the checkpoints' next blob
	before Position // the next segment starts before this; zero while the round is in the checkpoint
	index  bool     // the round has reached the id index

	blob        blob.Ref // the blob that is being read
	chunk       int      // index of its next chunk
	creditBytes int64    // what is left of the budgets so far; negative after a chunk that exceeded them
}

// Scrubber returns the store's only scrubber.
func (s *Store) Scrubber() *Scrubber { return &s.scrubber }

// ScrubRoundBytes returns about how much one round of Scrub reads. It errs on the high side.
func (c *Scrubber) ScrubRoundBytes() int64 {
	h := c.store.history.Load()
	return max(c.store.Status().Checkpoint.Bytes, h.Bytes()) + idindex.DiskBytes(int64(h.End()-h.FirstRecord())+int64(h.kept.Count()))
}

// Scrub reads budgetBytes from the disk, on average, and verifies them. It reports whether it has
// finished a round. The corruption that it finds appears in [Store.Damaged].
func (c *Scrubber) Scrub(budgetBytes int64) (wrapped bool, err error) {
	s := c.store
	for c.creditBytes += budgetBytes; !c.index; {
		if c.chunk >= c.blob.Chunks() || !s.blobs.Has(c.blob) {
			c.index = !c.nextToScrub()
			continue
		}
		if c.creditBytes <= 0 {
			return false, nil
		}
		_, length := c.blob.Chunk(c.chunk)
		if err := c.scrubChunk(c.blob, c.chunk); errors.Is(err, blob.ErrDamaged) {
			s.options.Probe("store: the scrubber found corruption")
		} else if err != nil && !IsDamage(err) {
			return false, err
		}
		c.chunk++
		c.creditBytes -= int64(length)
	}
	c.creditBytes = 0
	wrapped = true
	if index := s.Index(); index != nil {
		wrapped, err = index.Scrub(budgetBytes) // Compact rebuilds any file that this drops
	}
	if wrapped {
		c.scrubCursor = scrubCursor{}
	}
	return wrapped, err
}

func (c *Scrubber) scrubChunk(ref blob.Ref, chunk int) error {
	if chunk == 0 {
		if err := c.store.blobs.Reopen(ref); err != nil {
			return err
		}
	}
	_, err := c.store.blobs.ReadChunk(ref, chunk)
	return err
}

// ScrubMarker writes the newest checkpoint's marker or manifest again if it is missing or corrupt.
// It excludes commits and garbage collection, and so belongs on the lane of [Store.WriteHistory].
func (c *Scrubber) ScrubMarker() error {
	s := c.store
	s.writing.Lock()
	defer s.writing.Unlock()
	newest := s.Newest()
	markers, err := checkpoint.Markers(s.fs)
	if err != nil || newest == nil {
		return err
	}
	if marker := newest.marker(false); !slices.Contains(markers, marker) {
		if err := s.blobs.Reopen(newest.Manifest); err != nil {
			return nil //nolint:nilerr // the whole directory may have been emptied, and must stay so
		}
		if err := errors.Join(s.fs.MkdirAll(checkpoint.Dir), checkpoint.Mark(s.fs, marker)); err != nil {
			return err
		}
		s.options.Repairs.Record(marker.Path(), "made this marker again")
	}
	return s.repairManifest(newest)
}

// fallbackBlobs lists the blobs that only the checkpoint before the newest has.
func (c *Scrubber) fallbackBlobs() []blob.Ref {
	s := c.store
	s.mu.Lock()
	newest, previous := s.checkpoints.newest, s.checkpoints.previous
	s.mu.Unlock()
	if previous == nil {
		return nil
	}
	shared := make(map[blob.Ref]bool, len(newest.StateBlobs))
	for _, ref := range newest.StateBlobs {
		shared[ref] = true
	}
	return slices.DeleteFunc(slices.Clone(previous.StateBlobs), func(ref blob.Ref) bool { return shared[ref] })
}

// DamagedFallback lists the blobs that are known to be corrupt or missing, and that only the checkpoint before the newest has.
// Peers need not have them, so they are not repaired. The next checkpoint makes them needless.
func (c *Scrubber) DamagedFallback() []blob.Ref {
	marks := c.store.blobs.Marks()
	return slices.DeleteFunc(c.fallbackBlobs(), func(ref blob.Ref) bool { return !marks.Has(ref) })
}

// nextToScrub moves the scrubber to the next blob, and reports false if there is none.
func (c *Scrubber) nextToScrub() bool {
	if newest := c.store.Newest(); c.before == 0 && newest != nil {
		if parts := slices.Concat(newest.StateBlobs, c.fallbackBlobs()); c.part < len(parts) {
			c.blob, c.chunk = parts[c.part], 0
			c.part++
			return true
		}
	}
	h := c.store.history.Load()
	count := len(onDisk(h.held))
	if c.before != 0 {
		count = min(count, countBefore(h.held, c.before))
	}
	if count == 0 {
		return false
	}
	next := h.held[count-1]
	c.blob, c.chunk, c.before = *next.ref.Load(), 0, next.First
	return true
}

// SaveScrub stores the scrubber's place, and when its last round ended. It belongs on Scrub's lane.
func (c *Scrubber) SaveScrub(roundEndedAt time.Time) error {
	b := binary.AppendUvarint(nil, uint64(c.before))
	b = binary.AppendVarint(b, roundEndedAt.Unix())
	if index := c.store.Index(); index != nil {
		b = index.AppendScrubPlace(b)
	}
	return vfs.WriteFileAtomic(c.store.fs, scrubFile, binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// ResumeScrub returns the scrubber to the place that was saved last, and returns the time that was saved
// with it. If the file is missing or corrupt, the round starts afresh, and the time is zero.
func (c *Scrubber) ResumeScrub() (roundEndedAt time.Time, err error) {
	b, err := vfs.ReadFile(c.store.fs, scrubFile)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return time.Time{}, err
	}
	size := len(b) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(b[:size]) != binary.LittleEndian.Uint32(b[size:]) {
		return time.Time{}, nil
	}
	r := wire.NewReader(b[:size])
	before, seconds := Position(r.Uvarint()), r.Varint()
	if before != 0 {
		c.before = before + 1 // the segment that was being read is read again
	}
	if index := c.store.Index(); index != nil {
		index.ResumeScrub(r)
	}
	return time.Unix(seconds, 0), nil
}
