package rebuild

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	// chunkWorkers is how many chunks are verified and written at once. One worker needs about
	// 2 s for a gigabyte, half to hash and half to write (journal/store-chunks-in-parallel.md).
	chunkWorkers = 4
	// maxBatchChunks keeps a job short, so that room for new requests comes back steadily.
	maxBatchChunks = 32
)

// A chunkQueue holds the chunks that have arrived, and wait to be stored. Like a group commit, each
// job takes whatever arrived during the job before it. So a slow copy stores one chunk at a time,
// and only a copy that one worker can't keep up with uses more.
type chunkQueue struct {
	storing bool // a job is under way
	waiting []*arrivedChunk
}

// An arrivedChunk is one chunk of a download, on its way to the disk.
type arrivedChunk struct {
	from     *peer
	download *download
	reply    pieceReply

	// The job sets these.
	data      []byte // after decompression
	completed bool   // the blob has been committed, and this was its last chunk
	err       error
}

// store verifies and writes the chunk. It may run beside the same call for other chunks.
func (c *arrivedChunk) store() {
	c.data = c.reply.decompressed()
	var verified blob.Chunk
	verified, c.err = c.download.file.Verify(c.reply.Piece, c.data)
	if c.err == nil {
		c.err = c.download.file.Write(verified)
	}
}

// storeChunks starts a job on the Receive lane, if chunks are waiting and no job is under way.
func (r *Receiver) storeChunks() {
	q := &r.chunks
	if q.storing || len(q.waiting) == 0 {
		return
	}
	var batch []*arrivedChunk
	for len(q.waiting) > 0 && len(batch) < maxBatchChunks {
		next := q.waiting[0]
		q.waiting = slices.Delete(q.waiting, 0, 1)
		if next.download.dropped { // its file is being closed
			r.storingBytes -= next.reply.size()
		} else {
			batch = append(batch, next)
		}
	}
	q.storing = true
	r.host.Go(work.Receive, func() func() {
		r.config.Scheduler.Parallel("storing of copied chunks", chunkWorkers, len(batch), func(_, i int) { batch[i].store() })
		commitCompleted(batch)
		return func() { r.onChunksStored(batch) }
	})
}

// commitCompleted commits each blob that a batch has completed.
func commitCompleted(batch []*arrivedChunk) {
	for i, c := range batch {
		isLast := !slices.ContainsFunc(batch[i+1:], func(later *arrivedChunk) bool { return later.download == c.download })
		if isLast && c.err == nil && c.download.file.Complete() {
			c.completed = true
			c.err = c.download.file.Commit()
		}
	}
}

func (r *Receiver) onChunksStored(batch []*arrivedChunk) {
	for _, c := range batch {
		r.storingBytes -= c.reply.size()
		if c.err == nil {
			r.downloads.cacheChunk(c.download, c.reply.Piece, c.data)
		}
		r.onPieceStored(c.from, c.download, c.reply.Piece, nil, c.completed, c.err)
	}
	r.chunks.storing = false
	r.storeChunks()
	r.fillWindows()
}
