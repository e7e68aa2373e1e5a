package rebuild

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	// maxOpenBlobs is how many blobs are fetched at a time.
	maxOpenBlobs = 32
	// maxKeptBlobs is how many of those also stay in memory, and how many more may
	// wait there to be indexed.
	maxKeptBlobs = 2
)

// A claim says that a donor has been asked for something. It lapses by itself,
// so a lost request, a lost reply and a dead donor need no handling.
type claim struct {
	by      vsr.Slot
	request *request // nil if nobody has been asked
	arrived bool     // and is being stored, or waits its turn
}

func (c claim) free(now time.Duration) bool {
	return !c.arrived && (c.request == nil || now >= c.request.deadline)
}

// overdue reports whether another donor has had this for longer than the taker would need.
func (c claim) overdue(now time.Duration, taker vsr.Slot, patience time.Duration) bool {
	return !c.arrived && c.request != nil && c.by != taker && now-c.request.sent >= patience
}

// A piece is a chunk, or the table, that is not yet on the disk.
type piece struct {
	number int
	claim
}

// A wish is a blob to be fetched: first its table, and then whichever chunks the
// disk turns out to lack.
type wish struct {
	ref      blob.Ref
	pieces   []piece                     // in order
	left     int64                       // bytes
	refusals [vsr.MaxSlots]time.Duration // until when each donor is not asked
	dropped  bool
	chunks   [][]byte // by number; those that are in memory

	download *blob.Download // belongs to the Receive lane, but for verifying
}

func newWish(ref blob.Ref) *wish {
	return &wish{ref: ref, pieces: []piece{{number: tablePiece}}, left: ref.Size}
}

func (w *wish) close() {
	if w.download != nil {
		w.download.Close()
	}
}

func (w *wish) opened() bool { return len(w.pieces) == 0 || w.pieces[0].number != tablePiece }

func (w *wish) size(number int) int {
	if number == tablePiece {
		return w.ref.Chunks() * sha256.Size
	}
	_, length := w.ref.Chunk(number)
	return length
}

func (w *wish) piece(number int) *piece {
	if i, ok := slices.BinarySearchFunc(w.pieces, number, func(p piece, n int) int { return p.number - n }); ok {
		return &w.pieces[i]
	}
	return nil
}

// open replaces the table by the chunks that are missing.
func (w *wish) open(missing []int) {
	w.pieces, w.left = make([]piece, len(missing)), 0
	for i, number := range missing {
		w.pieces[i].number = number
		w.left += int64(w.size(number))
	}
}

func (w *wish) stored(number int) {
	w.pieces = slices.DeleteFunc(w.pieces, func(p piece) bool { return p.number == number })
	w.left -= int64(w.size(number))
}

// contents returns the blob, or nil unless all of it is in memory.
func (w *wish) contents() io.Reader {
	readers := make([]io.Reader, len(w.chunks))
	for i, chunk := range w.chunks {
		if chunk == nil {
			return nil
		}
		readers[i] = bytes.NewReader(chunk)
	}
	if len(readers) == 0 {
		return nil
	}
	return io.MultiReader(readers...)
}

// A wishlist is the blobs to be fetched, most urgent first.
type wishlist struct {
	list []*wish
}

// set replaces the list, keeping the progress of blobs that stay on it. It
// returns the wishes whose downloads are to be closed.
func (l *wishlist) set(refs []blob.Ref) (dropped []*wish) {
	old := make(map[blob.Ref]*wish, len(l.list))
	for _, w := range l.list {
		old[w.ref], w.dropped = w, true
	}
	list := make([]*wish, 0, len(refs))
	listed := make(map[blob.Ref]bool, len(refs))
	for _, ref := range refs {
		if listed[ref] {
			continue
		}
		w := old[ref]
		if w == nil || len(list) >= 4*maxOpenBlobs && w.opened() { // bounds the open files
			w = newWish(ref)
		}
		if len(list) >= maxKeptBlobs {
			w.chunks = nil
		}
		list, listed[ref], w.dropped = append(list, w), true, false
	}
	dropped = slices.DeleteFunc(l.list, func(w *wish) bool { return !w.dropped })
	l.list = list
	return dropped
}

// keep holds on to a chunk if its blob is among the next to be finished.
func (l *wishlist) keep(w *wish, number int, chunk []byte) {
	if !slices.Contains(l.list[:min(len(l.list), maxKeptBlobs)], w) {
		return
	}
	if w.chunks == nil {
		w.chunks = make([][]byte, w.ref.Chunks())
	}
	w.chunks[number] = chunk
}

func (l *wishlist) find(ref blob.Ref) *wish {
	if ref == (blob.Ref{}) { // which is asked at every step, of a list that may be very long
		return nil
	}
	if i := slices.IndexFunc(l.list, func(w *wish) bool { return w.ref == ref }); i >= 0 {
		return l.list[i]
	}
	return nil
}

func (l *wishlist) remove(w *wish) {
	if i := slices.Index(l.list, w); i >= 0 {
		l.list = slices.Delete(l.list, i, i+1)
	}
}

func (l *wishlist) left() (bytes int64) {
	for _, w := range l.list {
		bytes += w.left
	}
	return bytes
}

func (w *wish) offeredAt(now time.Duration) func(*peer) bool {
	return func(p *peer) bool { return now >= w.refusals[p.slot] }
}

// current yields the blobs that are being fetched now. One that every peer has
// refused is stuck, and does not keep later ones from their turn.
func (l *wishlist) current(now time.Duration, peers *peers) func(yield func(w *wish, stuck bool) bool) {
	return func(yield func(*wish, bool) bool) {
		open := 0
		for _, w := range l.list {
			stuck := !peers.any(now, w.offeredAt(now))
			if !stuck {
				open++
			}
			if open > maxOpenBlobs || !yield(w, stuck) {
				return
			}
		}
	}
}

// stuck reports whether no peer has one of the blobs that match.
func (l *wishlist) stuck(now time.Duration, peers *peers, match func(blob.Ref) bool) bool {
	if !peers.surveyed(now) || !peers.any(now, func(*peer) bool { return true }) {
		return false
	}
	for w, stuck := range l.current(now, peers) {
		if stuck && match(w.ref) {
			return true
		}
	}
	return false
}

// next picks what to ask of p. Tables come first, so that each blob is ready by
// the time that the one before it is done. When all is asked for, p takes over
// what a slower donor has had for too long.
func (l *wishlist) next(now time.Duration, peers *peers, p *peer) (*wish, *piece) {
	type choice struct {
		wish  *wish
		piece *piece
	}
	var chunk, takeover choice
	patience := p.flow.patience(peers.timeout)
	for w, stuck := range l.current(now, peers) {
		if stuck || chunk.wish != nil && w.opened() || !peers.suits(now, p, w.offeredAt(now)) {
			continue
		}
		for i := range w.pieces {
			c := &w.pieces[i]
			if c.free(now) && !w.opened() {
				return w, c
			} else if c.free(now) {
				chunk = choice{w, c}
				break
			} else if takeover.wish == nil && c.overdue(now, p.slot, patience) {
				takeover = choice{w, c}
			}
		}
	}
	if chunk.wish != nil {
		return chunk.wish, chunk.piece
	}
	return takeover.wish, takeover.piece
}
