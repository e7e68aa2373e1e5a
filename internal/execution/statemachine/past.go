package statemachine

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A Past is a snapshot of retained history, for a reader that decodes blocks itself.
// A read of a position that has expired, even since the snapshot, fails with [*storage.ExpiredError].
type Past struct {
	m      *Machine
	snap   *snapshot
	oldest ledger.Position
}

// Past returns history as it is now.
func (m *Machine) Past() Past {
	snap := m.snapshot.Load()
	return Past{m, snap, snap.history.Oldest()}
}

// Oldest returns the first retained position.
func (p Past) Oldest() ledger.Position { return p.oldest }

// Last returns the last position that was assigned.
func (p Past) Last() ledger.Position { return p.snap.history.Last() }

// Time returns the time of the last entry, in Unix nanoseconds. No record is later.
func (p Past) Time() int64 { return p.snap.applied.Time }

// ExpiredBefore reports whether all the records that have expired are known to be earlier than a time in Unix nanoseconds.
func (p Past) ExpiredBefore(time int64) (bool, error) {
	bound, err := p.TimeBound(p.Oldest() - 1)
	return bound != 0 && bound < time, err
}

// TimeBound returns a time in Unix nanoseconds that is not before the record at a position, or zero if it knows of none.
// It is that record's own time, unless a later record has been thinned.
func (p Past) TimeBound(position ledger.Position) (int64, error) {
	for snap := p.snap; ; snap = p.m.snapshot.Load() {
		switch thinned := snap.spent.lastThinned; {
		case position < snap.history.FirstRecord() && thinned.position >= position:
			return thinned.time, nil
		case position < snap.history.FirstRecord():
			return 0, nil
		case position > snap.history.Last():
			return 0, storage.ErrDamaged // a repair has taken the state back
		}
		time, err := p.m.timeAt(snap, position)
		if err == nil || !p.m.expiredSince(snap, err) {
			return time, err
		}
	}
}

// Archive returns the archive's settings, which the caller must not change.
func (p Past) Archive() *Archive { return &p.snap.settings.Archive }

// ForgetsIDs reports whether [Settings.RetainIDs] has dropped any kept receipt.
func (p Past) ForgetsIDs() bool { return p.snap.spent.forgetsIDs() }

// Closes reports whether an id is a UUIDv7 that will never run from now on.
func (p Past) Closes(id ledger.ID) bool { return p.snap.spent.closes(id) }

// DateOf returns the date of a UUIDv7.
func DateOf(id ledger.ID) time.Time { return time.UnixMilli(millisOf(id)) }

// ClosedAfter bounds where an id in a closed second can have run without leaving a kept receipt: only
// in a segment that has a record later than the time returned. See [sieve].
func ClosedAfter(id ledger.ID) time.Time {
	return time.Unix(secondOf(id), 0).Add(-maxIDLead - time.Nanosecond)
}

// Directory returns the accounts that exist.
func (p Past) Directory() *ledger.Directory { return &p.snap.accounts }

// Check returns [storage.ErrDamaged] unless the directory is loaded, and all that has been read from memory so far is sound.
func (p Past) Check() error {
	if p.snap.unloaded != nil || p.snap.corruption() != nil {
		return storage.ErrDamaged
	}
	return nil
}

// Expand returns about maxBytes of records, and at least one, with their accounts' ids and their writers.
func (p Past) Expand(stored []ledger.StoredRecord, maxBytes int) ([]ledger.Record, error) {
	return expandRecords(stored, p.snap, maxBytes)
}

// ExpandInPlace is [Past.Expand] without the copy. It returns how many of the records it has expanded.
func (p Past) ExpandInPlace(stored []ledger.StoredRecord, maxBytes int) (int, error) {
	return expandInPlace(stored, p.snap, maxBytes)
}

// Scan is [storage.Store.Scan].
func (p Past) Scan(from ledger.Position, limit int, background bool, decode segment.Decoder) error {
	return p.read(from, from, func() error { return p.m.store.Scan(&p.snap.history, from, limit, background, decode) })
}

// pastReadDepth is how many records' reads overlap. From the disk, 1,000 records took 40 ms at 16, 23 ms at 64,
// and 17 ms at 256. A sync of the log may wait behind these reads, which are about half a megabyte.
const pastReadDepth = 64

// ReadEach passes decode the blocks of some positions, which must be in order. The reads of the disk overlap.
// A block's data is valid only until decode returns.
func (p Past) ReadEach(positions []ledger.Position, decode segment.Decoder) error {
	if len(positions) == 0 {
		return nil
	}
	return p.read(positions[0], positions[len(positions)-1], func() (err error) {
		history, onDisk := &p.snap.history, 0
		for onDisk < len(positions) && history.OnlyOnDisk(positions[onDisk], 0) {
			onDisk++
		}
		read := func(i int) {
			if err == nil {
				err = p.m.store.ReadRecord(history, positions[i], decode)
			}
		}
		p.m.store.ReadEach(history, onDisk, pastReadDepth, func(i int) ledger.Position { return positions[i] }, read)
		for i := onDisk; i < len(positions); i++ {
			read(i)
		}
		return err
	})
}

func (p Past) read(first, last ledger.Position, read func() error) error {
	switch {
	case first < p.Oldest():
		return &storage.ExpiredError{Oldest: p.Oldest()}
	case last > p.Last():
		return storage.ErrDamaged // a repair has taken the state back
	}
	err := read()
	if err == nil {
		return nil
	}
	now := p.m.Past()
	if first < p.snap.history.Oldest() {
		now = now.RetainingFrom(first) // the record had already expired, and only a thinning takes it away
	}
	if first < now.Oldest() {
		return &storage.ExpiredError{Oldest: now.Oldest()}
	}
	return err
}
