package ledger

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// A Snapshot is a copy-on-write copy of the accounts. Another goroutine may read it while
// execution goes on. Taking one clears a pointer for every 512 accounts.
//
// A snapshot reads the live rows of a page, until execution is about to change one. Execution then preserves the page's balances for the snapshot.
type Snapshot struct {
	Directory
	rows        []*rowPage
	preserved   []atomic.Pointer[balancePage] // for each page that the snapshot shares; nil while the rows are unchanged
	amendments  vector[amendment]
	assignments vector[assignment]
	holds       holdRows
	holdOrder   holdOrder
	holdHeap    vector[holdEntry] // see [holdHeap]
	released    atomic.Bool
	// replaced are the pages that execution preserved while this was the newest
	// snapshot. They are free once this snapshot and all older ones are released.
	replaced   []*balancePage
	freedCells []slot // likewise, of the holds that have ended

	verification verification
	holdEntries  []holdEntry // working memory

	changes []changeBucket // since the previous checkpoint; see [Accounts.Checkpoint]
	delta   deltaEncoder
}

// A pageSet is a bitmap. Every change of a balance reads one, so it must be small enough to stay in the first-level cache.
type pageSet []uint64

func (s pageSet) has(page uint32) bool { return s[page/64]>>(page%64)&1 != 0 }
func (s pageSet) add(page uint32)      { s[page/64] |= 1 << (page % 64) }
func (s pageSet) remove(page uint32)   { s[page/64] &^= 1 << (page % 64) }

// Snapshot freezes the accounts and the holds. Release it to stop the copying of pages.
func (a *Accounts) Snapshot() *Snapshot { return a.withHolds(a.snapshot(a.newVerification(0, 1))) }

// Checkpoint is a [Accounts.Snapshot] that also takes over the changes since the last call. It freezes only the balances that
// it will verify, and the ranges that rewritten yields as skip and count. No other balance may be read from it.
func (a *Accounts) Checkpoint(rewritten iter.Seq2[int, int]) *Snapshot {
	s := a.withHolds(a.NextShare())
	for skip, count := range rewritten {
		a.share(s, skip, skip+count)
	}
	s.changes, a.changes = a.changes.buckets, changeLog{}
	return s
}

// share gives a snapshot the balances of the accounts in (after, through]. Execution will preserve their pages before it changes them.
func (a *Accounts) share(s *Snapshot, after, through int) {
	for page := after / pageAccounts; page*pageAccounts < through; page++ {
		s.preserved[page] = atomic.Pointer[balancePage]{}
		a.shared.add(uint32(page))
	}
}

func (a *Accounts) snapshot(v verification) *Snapshot {
	a.reclaim()
	list := slices.Grow(a.spareList[:0], len(a.directory.pages))[:len(a.directory.pages)]
	a.spareList = nil
	s := &Snapshot{Directory: a.directory, rows: a.rows, preserved: list, amendments: a.amendments.snapshot()}
	s.verification, s.assignments = v, a.assignments.snapshot()
	a.share(s, v.first, v.end)
	a.snapshots = append(a.snapshots, s)
	return s
}

// withHolds adds the open holds to a new snapshot.
func (a *Accounts) withHolds(s *Snapshot) *Snapshot {
	s.holds, s.holdOrder = a.holds.holdRows, a.holds.list.snapshot()
	if heap := a.holds.heap; heap != nil {
		s.holdHeap = heap.entries.snapshot()
	}
	return s
}

// Release ends the snapshot, which must not be read again.
func (s *Snapshot) Release() {
	s.amendments, s.holds, s.holdOrder, s.holdHeap = vector[amendment]{}, holdRows{}, holdOrder{}, vector[holdEntry]{}
	s.assignments, s.delta, s.holdEntries = vector[assignment]{}, deltaEncoder{}, nil
	s.released.Store(true)
}

// preserve makes a page's rows safe to write. It gives a copy of their balances to each snapshot that has none yet.
func (a *Accounts) preserve(page uint32) {
	a.shared.remove(page)
	a.reclaim()
	if len(a.snapshots) == 0 {
		return
	}
	if len(a.spare) == 0 {
		a.spare = append(a.spare, a.balanceArena.next())
	}
	copied, newest := a.spare[len(a.spare)-1], a.snapshots[len(a.snapshots)-1]
	a.spare = a.spare[:len(a.spare)-1]
	rows := rowsOf(a.rows, int(page))
	for i := range rows {
		copied[i] = rows[i].balance
	}
	for _, s := range a.snapshots {
		if int(page) < len(s.preserved) {
			s.preserved[page].CompareAndSwap(nil, copied)
		}
	}
	newest.replaced = append(newest.replaced, copied)
}

// rowsOf returns the rows that a page of balances stands for.
func rowsOf(rows []*rowPage, page int) *[pageAccounts]accountRow {
	first := page * pageAccounts
	return (*[pageAccounts]accountRow)(rows[first/rowPageAccounts][first%rowPageAccounts:])
}

// balances yields the balances of count accounts, after skipping some.
func (s *Snapshot) balances(skip, count int) iter.Seq2[Ordinal, int64] {
	return func(yield func(Ordinal, int64) bool) {
		var buffer balancePage
		for i, end := skip, skip+count; i < end; {
			page := s.readPage(i/pageAccounts, &buffer)
			for pageEnd := min(end, (i/pageAccounts+1)*pageAccounts); i < pageEnd; i++ {
				if !yield(Ordinal(i+1), page[i%pageAccounts]) {
					return
				}
			}
		}
	}
}

// readPage returns a page's balances, perhaps in a buffer. It is an optimistic read, as of a seqlock: execution preserves
// a page before it writes, so the rows were unchanged if the page has still not been preserved afterwards.
func (s *Snapshot) readPage(page int, buffer *balancePage) *balancePage {
	if s.preserved[page].Load() == nil {
		copyLiveBalances(buffer, rowsOf(s.rows, page))
	}
	// A swap, unlike a load, also keeps the processor from moving the copy's loads after it.
	if s.preserved[page].CompareAndSwap(nil, nil) {
		return buffer
	}
	return s.preserved[page].Load()
}

// copyLiveBalances may race with execution. [Snapshot.readPage] then discards the result.
//
//go:norace
//go:noinline
func copyLiveBalances(to *balancePage, rows *[pageAccounts]accountRow) {
	for i := range rows {
		to[i] = rows[i].balance
	}
}

// reclaim frees the pages that only released snapshots were using.
func (a *Accounts) reclaim() {
	for len(a.snapshots) > 0 && a.snapshots[0].released.Load() {
		a.spare = append(a.spare, a.snapshots[0].replaced...)
		a.holds.cells.free = append(a.holds.cells.free, a.snapshots[0].freedCells...)
		if a.snapshots[0].preserved != nil {
			a.spareList, a.snapshots[0].preserved = a.snapshots[0].preserved, nil
		}
		for _, bucket := range a.snapshots[0].changes {
			a.spareChunks = append(a.spareChunks, bucket.chunks...)
		}
		a.snapshots = slices.Delete(a.snapshots, 0, 1)
		if len(a.snapshots) > 0 {
			continue
		}
		a.amendments.onSnapshotsReleased()
		a.assignments.onSnapshotsReleased()
		if heap := a.holds.heap; heap != nil {
			heap.entries.onSnapshotsReleased()
		}
	}
}

// freedCells returns the list for the cells of a hold that ends now.
func (a *Accounts) freedCells() *[]slot {
	a.reclaim()
	if n := len(a.snapshots); n > 0 {
		return &a.snapshots[n-1].freedCells
	}
	return &a.holds.cells.free
}

// These bound what AppendAttributes and AppendBalances take for one account.
const (
	MaxAttributesBytes = 16 + 3 + binary.MaxVarintLen64
	MaxBalanceBytes    = binary.MaxVarintLen64
)

// AppendAttributes encodes the id, currency and overdraft of each of count accounts,
// after skipping some. These bytes never change.
func (s *Snapshot) AppendAttributes(b []byte, skip, count int) []byte {
	for i := range count {
		t := s.attributes(Ordinal(skip + i + 1))
		b = binary.AppendUvarint(append(append(b, t.id[:]...), t.currency[:]...), uint64(s.overdraft(t))+1)
	}
	return b
}

// AppendBalances encodes the balances of count accounts, after skipping some.
func (s *Snapshot) AppendBalances(b []byte, skip, count int) []byte {
	for _, balance := range s.balances(skip, count) {
		b = binary.AppendVarint(b, balance)
	}
	return b
}

// SparseBytes bounds what AppendWriters, AppendAmendments, AppendAssignments, AppendHoldPositions and AppendHolds would take for all their rows.
func (a *Accounts) SparseBytes() int64 {
	const maxWriterBytes, maxAmendmentBytes = binary.MaxVarintLen64 + MaxWriterTagBytes, binary.MaxVarintLen32 + 2*binary.MaxVarintLen64 + 1
	return int64(a.directory.Writers())*maxWriterBytes + int64(a.amendments.length)*maxAmendmentBytes +
		int64(a.assignments.length)*maxAssignmentBytes + int64(a.OpenHolds())*binary.MaxVarintLen64 + a.holdBytes
}

// AppendWriters encodes count writers, after skipping some. These bytes never change.
func (s *Snapshot) AppendWriters(b []byte, skip, count int) []byte {
	for i := range count {
		b = s.writers.rows[skip+i].append(b)
	}
	return b
}

// Amended returns the number of accounts that have been amended.
func (s *Snapshot) Amended() int { return s.amendments.length }

// AppendAmendments encodes the controls of count amended accounts, after skipping some.
func (s *Snapshot) AppendAmendments(b []byte, skip, count int) []byte {
	for i := range count {
		row := s.amendments.at(skip + i)
		b = row.append(binary.AppendUvarint(b, uint64(row.account)))
	}
	return b
}

// OpenHolds returns the number of open holds.
func (s *Snapshot) OpenHolds() int { return s.holdOrder.count }

// HoldPosition returns the position of the open hold that has some open holds before it.
func (s *Snapshot) HoldPosition(skip int) uint64 {
	var entry [1]holdEntry
	s.holdOrder.appendRange(entry[:0], skip, 1)
	return uint64(entry[0].position)
}

// AppendHoldPositions encodes the positions of count open holds, after skipping some. Each is a uvarint of its distance from the one before.
func (s *Snapshot) AppendHoldPositions(b []byte, skip, count int) []byte {
	previous := Position(0)
	for _, e := range s.holdRange(skip, count) {
		b, previous = binary.AppendUvarint(b, uint64(e.position-previous)), e.position
	}
	return b
}

// AppendHolds encodes count open holds in the order of their positions, after skipping some. What they reserve is not stored, since it follows from their legs.
func (s *Snapshot) AppendHolds(b []byte, skip, count int) []byte {
	return s.appendHoldRows(b, s.holdRange(skip, count))
}

// holdRange returns the entries of count open holds, after skipping some. The next call reuses the memory.
func (s *Snapshot) holdRange(skip, count int) []holdEntry {
	s.holdEntries = s.holdOrder.appendRange(slices.Grow(s.holdEntries[:0], count), skip, count)
	if len(s.holdEntries) < count {
		s.reportCorruption()
	}
	return s.holdEntries[:count]
}

// appendHoldRows is a software pipeline: it loads a row's first cell two strides ahead, and its second cell one stride ahead.
func (s *Snapshot) appendHoldRows(b []byte, entries []holdEntry) []byte {
	const stride = 16
	within := func(from int) []holdEntry {
		return entries[min(max(from, 0), len(entries)):min(max(from+stride, 0), len(entries))]
	}
	for at := -2 * stride; at < len(entries); at += stride {
		lines := make([]cacheline.Address, 0, 4*stride)
		for _, e := range within(at + 2*stride) {
			lines = s.holds.appendLines(lines, e.first)
		}
		for _, e := range within(at + stride) {
			if s.holds.cells.has(e.first) {
				lines = s.holds.appendLines(lines, s.holds.cells.at(e.first).more)
			}
		}
		cacheline.Prefetch(lines)
		for _, e := range within(at) {
			start := len(b)
			b = s.holds.appendRow(b, e.first)
			if h := (openHold{row: b[start:]}); !h.intact() {
				s.reportCorruption()
			}
		}
	}
	return b
}
