package rebuild

import (
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A blob of one chunk is small. It is fetched by one request, without its table, and is stored by group
// commit. So history in many small segments costs about as much to copy as the same bytes in a few.

// smallBlobs is the group commit: the small blobs that arrive while one job is storing wait for the next.
type smallBlobs struct {
	storing bool
	waiting []blob.Verified
	done    []func(error) // for each of waiting
}

// onSmallBlob verifies a small blob on the Serve lane, and then has it stored.
func (r *Receiver) onSmallBlob(m pieceReply, done func(error)) {
	r.host.Go(work.Serve, func() func() {
		verified, err := blob.Verify(m.Blob, m.decompressed())
		return func() {
			if err != nil {
				done(err)
				return
			}
			r.small.waiting, r.small.done = append(r.small.waiting, verified), append(r.small.done, done)
			r.storeSmallBlobs()
		}
	})
}

func (r *Receiver) storeSmallBlobs() {
	batch := r.small
	if batch.storing || len(batch.waiting) == 0 {
		return
	}
	r.small = smallBlobs{storing: true}
	r.host.Go(work.Receive, func() func() {
		err := r.blobs.PutAll(batch.waiting, r.config.Scheduler)
		return func() {
			r.small.storing = false
			r.storeSmallBlobs()
			for _, done := range batch.done {
				done(err)
			}
		}
	})
}
