package rebuild

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

const (
	// maxActiveDownloads is how many blobs are fetched at a time.
	maxActiveDownloads = 32
	// smallPerDownload is how many small blobs count as one of those.
	smallPerDownload = 4
	// maxOpenDownloads is how far down the queue a download may move and still keep its file open.
	maxOpenDownloads = 4 * maxActiveDownloads
	// maxCachedBlobs is how many downloads also keep their chunks in memory, so that indexing
	// need not read them back. The complete segments for one more indexing job may wait in memory too.
	maxCachedBlobs = 4
)

// A piece is the unit in which a blob is requested: either one chunk, or the blob's table of
// chunk hashes.
type piece struct {
	number int // the chunk's number, or tablePiece
	assignment
}

// A download is one blob that is being fetched. The table comes first. With the table, the
// store can verify whatever part of the blob is already on the disk, so that only the missing or
// corrupt chunks are fetched. Resuming after a crash and repairing a blob both work in this way.
type download struct {
	ref          blob.Ref
	pieces       []piece                        // those that are not yet on the disk, in order
	bytesLeft    int64                          // the size of the chunks that are not yet on the disk
	refusedUntil [archiveSlot + 1]time.Duration // by slot, until when each donor is not asked for this blob; zero if it has not refused
	dropped      bool                           // the download has been taken off the queue unfinished
	cached       [][]byte                       // by number, the chunks that are also in memory

	// file is nil until the table is stored. Only the Receive lane opens, commits and closes it.
	file *blob.Download
}

func newDownload(ref blob.Ref) *download {
	d := &download{ref: ref, pieces: []piece{{number: tablePiece}}, bytesLeft: ref.Size}
	if d.small() {
		d.pieces[0].number = 0
	}
	return d
}

// small reports whether the blob has one chunk. Such a download needs no table and has no file; see small_blobs.go.
func (d *download) small() bool { return d.ref.Chunks() == 1 }

func (d *download) close() {
	if d.file != nil {
		d.file.Close()
	}
}

// opened reports whether the table has been stored.
func (d *download) opened() bool { return len(d.pieces) == 0 || d.pieces[0].number != tablePiece }

// pieceSize returns a piece's size in bytes, before any compression.
func (d *download) pieceSize(number int) int {
	if number == tablePiece {
		return d.ref.Chunks() * sha256.Size
	}
	_, length := d.ref.Chunk(number)
	return length
}

// piece returns the piece with a given number, or nil if that piece is not wanted.
func (d *download) piece(number int) *piece {
	if i, ok := slices.BinarySearchFunc(d.pieces, number, func(p piece, n int) int { return p.number - n }); ok {
		return &d.pieces[i]
	}
	return nil
}

// onTableStored replaces the table, in the list of pieces, by the chunks that are missing.
func (d *download) onTableStored(missing []int) {
	d.pieces = make([]piece, len(missing))
	d.bytesLeft = 0
	for i, number := range missing {
		d.pieces[i].number = number
		d.bytesLeft += int64(d.pieceSize(number))
	}
}

func (d *download) onChunkStored(number int) {
	d.pieces = slices.DeleteFunc(d.pieces, func(p piece) bool { return p.number == number })
	d.bytesLeft -= int64(d.pieceSize(number))
}

// contents returns the blob's bytes, or nil unless every chunk is in memory.
func (d *download) contents() io.Reader {
	readers := make([]io.Reader, len(d.cached))
	for i, chunk := range d.cached {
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

// mayHave returns a test of whether a peer may have the blob. Inventories don't list blobs, so
// a peer is assumed to have every blob that it has not recently refused.
func (d *download) mayHave(now time.Duration) func(*peer) bool {
	return func(p *peer) bool { return now >= d.refusedUntil[p.slot] }
}

// noteRefusal records a donor's refusal of a request, and prolongs the refusals that were in force when that request was sent.
// Donors are asked in turn. From far away the first refusal would otherwise end before the last donor's turn, which would never come.
func (d *download) noteRefusal(donor vsr.Slot, sentAt, retryAt time.Duration) {
	for slot, until := range d.refusedUntil[:archiveSlot] {
		if until > sentAt {
			d.refusedUntil[slot] = retryAt
		}
	}
	d.refusedUntil[donor] = retryAt
}

// A downloadQueue is a work queue of the blobs to be fetched. Each donor takes pieces from it
// as fast as that donor's window allows, and steals from slower donors when no piece is free.
// No blob is in the queue twice.
type downloadQueue struct {
	list []*download // most urgent first
}

// replace sets the queue to the given blobs, keeping the progress of those that were already
// in it. It returns the downloads that it dropped, whose files the caller must close.
func (q *downloadQueue) replace(refs []blob.Ref) (dropped []*download) {
	old := make(map[blob.Ref]*download, len(q.list))
	for _, d := range q.list {
		old[d.ref] = d
		d.dropped = true
	}
	list := make([]*download, 0, len(refs))
	listed := make(map[blob.Ref]bool, len(refs))
	for _, ref := range refs {
		if listed[ref] {
			continue
		}
		listed[ref] = true
		d := old[ref]
		if d == nil || len(list) >= maxOpenDownloads && d.opened() && !d.small() {
			d = newDownload(ref)
		}
		if len(list) >= maxCachedBlobs {
			d.cached = nil
		}
		d.dropped = false
		list = append(list, d)
	}
	dropped = slices.DeleteFunc(q.list, func(d *download) bool { return !d.dropped })
	q.list = list
	return dropped
}

// cacheChunk keeps a chunk in memory, if its download is among the next to finish.
func (q *downloadQueue) cacheChunk(d *download, number int, chunk []byte) {
	if !slices.Contains(q.list[:min(len(q.list), maxCachedBlobs)], d) {
		return
	}
	if d.cached == nil {
		d.cached = make([][]byte, d.ref.Chunks())
	}
	d.cached[number] = chunk
}

// find returns the download of a blob, or nil if the blob is not in the queue.
func (q *downloadQueue) find(ref blob.Ref) *download {
	if ref == (blob.Ref{}) {
		return nil
	}
	if i := slices.IndexFunc(q.list, func(d *download) bool { return d.ref == ref }); i >= 0 {
		return q.list[i]
	}
	return nil
}

func (q *downloadQueue) remove(d *download) {
	if i := slices.Index(q.list, d); i >= 0 {
		q.list = slices.Delete(q.list, i, i+1)
	}
}

func (q *downloadQueue) bytesLeft() (bytes int64) {
	for _, d := range q.list {
		bytes += d.bytesLeft
	}
	return bytes
}

// active yields the downloads at the head of the queue, which are those being fetched now.
// A download is stuck if every peer has refused it. A stuck download is yielded too, but doesn't
// count toward maxActiveDownloads, so it can't hold up the downloads behind it.
func (q *downloadQueue) active(now time.Duration, peers *peerSet) func(yield func(d *download, stuck bool) bool) {
	return func(yield func(*download, bool) bool) {
		count := 0
		for _, d := range q.list {
			stuck := !peers.any(now, d.mayHave(now))
			switch {
			case stuck:
			case d.small():
				count++
			default:
				count += smallPerDownload
			}
			if count > smallPerDownload*maxActiveDownloads || !yield(d, stuck) {
				return
			}
		}
	}
}

// anyStuck reports whether every peer that delivers has refused some blob that matches. It is false
// until all the peers have been polled, and while no peer is answering.
//
// A refusal counts until that peer sends a piece of the blob, and not only until the peer is asked
// again. Peers are asked in turn, so from far away they might never all have refused at one moment.
func (q *downloadQueue) anyStuck(now time.Duration, peers *peerSet, match func(blob.Ref) bool) bool {
	if !peers.allPolled(now) || !peers.any(now, func(*peer) bool { return true }) {
		return false
	}
	for d := range q.active(now, peers) {
		hasNotRefused := func(p *peer) bool { return d.refusedUntil[p.slot] == 0 }
		if !peers.anyDelivers(now, hasNotRefused) && match(d.ref) {
			return true
		}
	}
	return false
}

// pick chooses the piece to request from a donor, among the downloads that suit the donor, or returns nil if there is none. It prefers, in order:
//
//  1. a table, so that each blob is ready for its chunks by the time that the blob before it is done;
//  2. the first free chunk, which is taken at once if it is a whole small blob;
//  3. a piece that a slower donor has had for too long.
//
// A table begins a blob. pick begins no further blob unless roomBytes of disk space would finish it
// and those before it. A small disk would otherwise fill with partial files, and none be finished.
func (q *downloadQueue) pick(now time.Duration, peers *peerSet, donor vsr.Slot, replyTimeout time.Duration, roomBytes int64, suits func(*download) bool) (*download, *piece) {
	type choice struct {
		download *download
		piece    *piece
	}
	var chunk, stolen choice
	var earlierBytes int64 // still to be fetched for the blobs before d
	for d, stuck := range q.active(now, peers) {
		if stuck && !suits(d) {
			continue
		}
		noRoomToBegin := !d.opened() && earlierBytes > 0 && earlierBytes+d.bytesLeft > roomBytes
		onlyLaterChunks := chunk.download != nil && d.opened()
		earlierBytes += d.bytesLeft
		if noRoomToBegin || onlyLaterChunks || !suits(d) {
			continue
		}
		for i := range d.pieces {
			candidate := &d.pieces[i]
			if candidate.free(now) {
				if !d.opened() || d.small() {
					return d, candidate
				}
				chunk = choice{d, candidate}
				break
			}
			if stolen.download == nil && candidate.stealable(now, donor, replyTimeout) {
				stolen = choice{d, candidate}
			}
		}
	}
	if chunk.download != nil {
		return chunk.download, chunk.piece
	}
	return stolen.download, stolen.piece
}
