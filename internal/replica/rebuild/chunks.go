package rebuild

import "github.com/ledgerlog/ledgerlog/internal/base/work"

// A download passes through a pipeline, in which no stage waits for the next:
//
//	storeTable (Receive lane) → storeChunk (Serve lane, several at once) → commit (Receive lane)
//
// So one blob's sync holds up no chunk of the next.

// storeTable opens a download's file, and finds which chunks the disk lacks.
func (r *Receiver) storeTable(d *download, table []byte, done func(error)) {
	r.host.Go(work.Receive, func() func() {
		var missing []int
		var err error
		if d.file, err = r.blobs.Download(d.ref, table); err == nil {
			missing = d.file.Missing()
		}
		return func() {
			if err == nil {
				d.onTableStored(missing)
				if d.bytesLeft < d.ref.Size {
					r.host.Probe("rebuild: kept chunks that were on the disk")
				}
				r.commitIfComplete(d)
			}
			done(err)
		}
	})
}

// storeChunk verifies and writes one chunk.
func (r *Receiver) storeChunk(d *download, m pieceReply, done func(error)) {
	r.host.Go(work.Serve, func() func() {
		data := m.decompressed()
		verified, err := d.file.Verify(m.Piece, data)
		if err == nil {
			err = d.file.Write(verified)
		}
		return func() {
			if d.dropped { // its file may have been closed first
				err = nil
			} else if err == nil {
				if earlier := d.piece(m.Piece - 1); earlier != nil && earlier.arrived {
					r.host.Probe("rebuild: a chunk is stored while an earlier one is being stored")
				}
				r.downloads.cacheChunk(d, m.Piece, data)
				d.onChunkStored(m.Piece)
				r.commitIfComplete(d)
			}
			done(err)
		}
	})
}

// commitIfComplete makes a blob durable, if all its chunks are written.
func (r *Receiver) commitIfComplete(d *download) {
	if len(d.pieces) > 0 || d.dropped {
		return
	}
	r.host.Go(work.Receive, func() func() {
		err := d.file.Commit()
		return func() {
			if err != nil {
				r.host.Fail(err)
				return
			}
			r.onDownloaded(d)
			r.fillWindows()
		}
	})
}

// onDownloaded takes a blob that is durable off the queue.
func (r *Receiver) onDownloaded(d *download) {
	r.downloads.remove(d)
	r.copy.onDownloaded(d)
	if r.repairs.contains(d.ref) {
		r.host.Probe("rebuild: repaired a blob")
		r.repairs.markRepaired(d.ref)
	}
}
