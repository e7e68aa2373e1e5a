package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// A delta lists the balances that have changed between two checkpoints, in order of ordinal. Each of its parts has rows of:
//
//	uvarint(ordinal minus the previous row's ordinal, or minus zero), varint(balance)

const (
	// bucketAccounts makes a bucket's balances fit in the processor's cache, and 500 million accounts need under 500 buckets.
	bucketAccounts = 1 << 20
	chunkChanges   = 512
)

// A changeLog is an in-memory redo log of the balances since the last checkpoint, partitioned by ordinal.
//
// Dirty bits would be smaller. But a few changes touch most pages, so reading the balances later would make
// execution copy all those pages. Appends are also easy to prefetch.
//
// A log with more than two changes for every three accounts overflows, since writing every balance is then as cheap.
// The log depends only on the sequence of postings, so it is the same on every replica, and after a replay.
type changeLog struct {
	buckets    []changeBucket
	count      int // of changes, including those that an overflow has left out
	overflowed bool
	limit      int // a count up to which the log does not overflow
}

// A changeBucket has the changes of one range of ordinals, oldest first.
type changeBucket struct {
	chunks []*changeChunk
	last   *changeChunk // of chunks
	used   uint         // changes in all the chunks
}

type changeChunk [chunkChanges]change

// A change is an account's new balance, in halves so that it needs no padding.
type change struct {
	account   Ordinal
	low, high uint32
}

// addQuickly is the usual case of [Accounts.logChange], and reports whether it applied.
func (l *changeLog) addQuickly(o Ordinal, balance int64) bool {
	if l.count >= l.limit || int(o/bucketAccounts) >= len(l.buckets) {
		return false
	}
	b := &l.buckets[o/bucketAccounts]
	if b.used%Stride == 0 {
		return false
	}
	l.count++
	present(b.last)[b.used%chunkChanges] = change{o, uint32(balance), uint32(balance >> 32)}
	b.used++
	return true
}

func (a *Accounts) logChange(o Ordinal, balance int64) {
	l := &a.changes
	l.count++
	l.overflowed = l.overflowed || 3*l.count > 2*a.directory.count
	if l.overflowed {
		return
	}
	l.limit = 2 * a.directory.count / 3
	for int(o/bucketAccounts) >= len(l.buckets) {
		l.buckets = append(l.buckets, changeBucket{})
	}
	b := &l.buckets[o/bucketAccounts]
	at := b.used % chunkChanges
	if at == 0 {
		b.last = a.newChunk()
		b.chunks = append(b.chunks, b.last)
	}
	if at%Stride == 0 { // a chunk is in no cache, and a store that misses holds up the stores behind it
		cacheline.PrefetchBytesForWrite(bytesOf(b.last[at:min(at+2*Stride, chunkChanges)]))
	}
	b.last[at] = change{o, uint32(balance), uint32(balance >> 32)}
	b.used++
}

func (a *Accounts) newChunk() *changeChunk {
	a.reclaim()
	if n := len(a.spareChunks); n > 0 {
		chunk := a.spareChunks[n-1]
		a.spareChunks = a.spareChunks[:n-1]
		return chunk
	}
	return a.chunkArena.next()
}

// Changes returns how often a balance has changed since the last [Accounts.Checkpoint], and whether a delta can list those balances.
func (a *Accounts) Changes() (count int, listed bool) { return a.changes.count, !a.changes.overflowed }

// A deltaEncoder sorts a [changeLog] a bucket at a time, by ranks in a bitmap, and keeps each account's last change.
// A balance for every ordinal would be simpler, but the page faults of those 8 MB took up to 170 ms.
type deltaEncoder struct {
	loaded   int      // how many buckets have been sorted
	latest   []change // of each account in the last of those
	balances []int64  // of those accounts, in order of ordinal
	next     int      // the first of balances that is yet to be encoded
	changed  []uint64 // a bitmap of the ordinals that are yet to be encoded
	word     int      // changed is zero before this word
	ranks    []uint32 // for each word of changed, how many bits the earlier words had
}

// AppendChanges encodes the next part of the checkpoint's delta, and returns its number of rows. That is
// less than maxRows only at the delta's end.
func (s *Snapshot) AppendChanges(b []byte, maxRows int) (_ []byte, rows int) {
	e := &s.delta
	for previous := 0; rows < maxRows; {
		switch {
		case e.word == len(e.changed) && e.loaded == len(s.changes):
			return b, rows
		case e.word == len(e.changed):
			e.load(s.changes[e.loaded], min(s.count+1, bucketAccounts))
		case e.changed[e.word] == 0:
			e.word++
		default:
			i := 64*e.word + bits.TrailingZeros64(e.changed[e.word])
			e.changed[e.word] &= e.changed[e.word] - 1
			ordinal := (e.loaded-1)*bucketAccounts + i
			b = binary.AppendVarint(binary.AppendUvarint(b, uint64(ordinal-previous)), e.balances[e.next])
			previous = ordinal
			e.next++
			rows++
		}
	}
	return b, rows
}

func (e *deltaEncoder) load(b changeBucket, accounts int) {
	if e.changed == nil {
		e.changed, e.ranks = make([]uint64, (accounts+63)/64), make([]uint32, (accounts+63)/64)
	}
	// If a bit has flipped, no peer will confirm the checkpoint.
	indexOf := func(c *change) uint { return min(uint(c.account%bucketAccounts), uint(accounts-1)) }
	// Under uneven traffic most changes are overwritten. So only this pass reads them all, and it has no branch to mispredict.
	latest, found := slices.Grow(e.latest[:0], min(int(b.used), accounts)+1), 0
	latest = latest[:cap(latest)]
	for chunk := len(b.chunks) - 1; chunk >= 0; chunk-- {
		changes := b.chunks[chunk][:min(int(b.used)-chunk*chunkChanges, chunkChanges)]
		for k := len(changes) - 1; k >= 0; k-- {
			i := indexOf(&changes[k])
			latest[found] = changes[k]
			found += int(^e.changed[i/64] >> (i % 64) & 1)
			e.changed[i/64] |= 1 << (i % 64)
		}
	}
	e.latest = latest[:found]
	count := 0
	for word, set := range e.changed {
		e.ranks[word], count = uint32(count), count+bits.OnesCount64(set)
	}
	e.balances = slices.Grow(e.balances[:0], count+1)[:count+1]
	for k := range e.latest {
		c := &e.latest[k]
		i := indexOf(c)
		e.balances[int(e.ranks[i/64])+bits.OnesCount64(e.changed[i/64]&(1<<(i%64)-1))] = int64(c.high)<<32 | int64(c.low)
	}
	e.loaded++
	e.word, e.next = 0, 0
}
