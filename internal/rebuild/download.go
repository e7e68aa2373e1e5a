package rebuild

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// isDamage reports whether err is about corrupt or missing data, which can be fetched again.
// Any other error means that the disk is failing.
func isDamage(err error) bool {
	return errors.Is(err, blob.ErrDamaged) || errors.Is(err, blob.ErrMissing) || errors.Is(err, storage.ErrDamaged)
}

// refreshRepairs asks the store which blobs need repair, and queues them for download.
func (r *Receiver) refreshRepairs() {
	if r.local.Store.Damaged == 0 && r.repairs.empty() && !r.local.Blocked {
		return
	}
	changed := r.repairs.replace(r.store.Damaged())
	if changed {
		r.refreshDownloads()
	}
}

// refreshDownloads sets the download queue to the wanted blobs that are not on the disk.
// Repairs come after the copy's blobs, unless execution is blocked.
func (r *Receiver) refreshDownloads() {
	refs := slices.Concat(r.copy.wantedBlobs(), r.repairs.refs)
	if r.local.DiskFull {
		refs = r.blobsForFullDisk()
	} else if r.local.Blocked {
		refs = slices.Concat(r.repairs.refs, refs)
	}
	dropped := r.downloads.replace(slices.DeleteFunc(refs, r.blobs.Has))
	if len(dropped) > 0 {
		r.host.Go(work.Receive, func() func() {
			for _, d := range dropped {
				d.close()
			}
			return nil
		})
	}
}

// requestPiece asks p for one piece. It returns false if there is no piece to ask p for.
func (r *Receiver) requestPiece(p *peer) bool {
	if r.unwrittenBytes() >= maxUnwrittenBytes {
		return false
	}
	d, piece := r.downloads.pick(r.now, r.peers, p, r.credit.left())
	if d == nil {
		return false
	}
	if !piece.free(r.now) {
		r.host.Probe("rebuild: took a piece from a slow donor")
	}
	r.credit.spend(d.pieceSize(piece.number))
	if d.small() {
		r.credit.spentBytes += 2 * vfs.BlockSize // its table, and padding
	} else if !d.opened() {
		// Storing the table creates the file at its full length, and not every file system has sparse files.
		r.credit.spentBytes += d.ref.Size
	}
	request := pieceRequest{Blob: d.ref, Piece: piece.number}
	request.requestHeader, piece.assignment = r.newRequest(p, p.flow.WireBytes(d.pieceSize(piece.number)))
	r.host.Send(p.slot, request.encode(kindPieceRequest))
	return true
}

// onPiece verifies and stores a piece, if the piece is still wanted.
func (r *Receiver) onPiece(p *peer, m pieceReply) {
	p.flow.Answered(r.now, m.RequestID, len(m.Data))
	p.flow.ObserveCompression(len(m.Data), m.size())
	r.progress.received(r.now, p.slot, m.size())
	d := r.downloads.find(m.Blob)
	if d == nil {
		return
	}
	piece := d.piece(m.Piece)
	if piece == nil || piece.arrived {
		return
	}
	if !m.Held {
		d.refusedUntil[p.slot] = r.peers.retryAt(r.now)
		if piece.donor == p.slot {
			piece.assignment = assignment{}
		}
		return
	}
	piece.arrived = true
	r.storingBytes += m.size()
	done := func(missing []int, complete bool, err error) {
		r.storingBytes -= m.size()
		r.onPieceStored(p, d, m.Piece, missing, complete, err)
		r.fillWindows()
	}
	if d.small() {
		r.onSmallBlob(m, func(err error) { done(nil, err == nil, err) })
		return
	}
	if m.Piece == tablePiece {
		r.writePiece(d, done, func() (err error) {
			d.file, err = r.blobs.Download(d.ref, m.Data)
			return err
		})
		return
	}
	// Hashing takes half as long as writing. So a chunk is verified on the Serve lane, while the
	// Receive lane writes an earlier chunk.
	r.host.Go(work.Serve, func() func() {
		data := m.decompressed()
		chunk, err := d.file.Verify(m.Piece, data)
		return func() {
			switch {
			case d.dropped: // its file is being closed
				r.storingBytes -= m.size()
			case err != nil:
				done(nil, false, err)
			default:
				r.downloads.cacheChunk(d, m.Piece, data)
				r.writePiece(d, done, func() error { return d.file.Write(chunk) })
			}
		}
	})
}

// writePiece runs write on the Receive lane, and commits the blob if that completed it. If the
// piece was the table, done is told which chunks the file lacks.
func (r *Receiver) writePiece(d *download, done func(missing []int, complete bool, err error), write func() error) {
	isTable := !d.opened()
	r.host.Go(work.Receive, func() func() {
		var missing []int
		err := write()
		complete := err == nil && d.file.Complete()
		if complete {
			err = d.file.Commit()
		} else if err == nil && isTable {
			missing = d.file.Missing()
		}
		return func() { done(missing, complete, err) }
	})
}

// onPieceStored handles the result of verifying and writing a piece that p sent.
func (r *Receiver) onPieceStored(p *peer, d *download, number int, missing []int, complete bool, err error) {
	switch {
	case errors.Is(err, blob.ErrDamaged):
		r.host.Probe("rebuild: a donor sent a wrong piece")
		p.flow.Distrust(r.now)
		d.refusedUntil[p.slot] = r.peers.retryAt(r.now)
		d.piece(number).assignment = assignment{}
	case err != nil:
		r.host.Fail(err)
	case complete:
		r.downloads.remove(d)
		r.copy.onDownloaded(d)
		if r.repairs.contains(d.ref) {
			r.host.Probe("rebuild: repaired a blob")
			r.repairs.markRepaired(d.ref)
		}
	case number == tablePiece:
		d.onTableStored(missing)
		if d.bytesLeft < d.ref.Size {
			r.host.Probe("rebuild: kept chunks that were on the disk")
		}
	default:
		d.onChunkStored(number)
	}
}
