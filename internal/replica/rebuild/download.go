package rebuild

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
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
	marks := r.blobs.Marks() // first, since a blob that arrives meanwhile loses its mark
	changed := r.repairs.replace(r.store.Damaged(), marks)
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
	d, piece := r.downloads.pick(r.now, r.peers, p.slot, p.flow.ReplyTimeout(), r.credit.left(), func(d *download) bool {
		return !r.leftToArchive(d) && r.peers.shouldAsk(r.now, p, d.mayHave(r.now))
	})
	if d == nil {
		return false
	}
	if !piece.free(r.now) {
		r.host.Probe("rebuild: took a piece from a slow donor")
	}
	r.spendCredit(d, piece)
	request := pieceRequest{Blob: d.ref, Piece: piece.number}
	request.requestHeader, piece.assignment = r.newRequest(p, p.flow.WireBytes(d.pieceSize(piece.number)))
	r.host.Send(p.slot, encode(request))
	return true
}

// spendCredit accounts for the disk space of a piece that is about to be requested.
func (r *Receiver) spendCredit(d *download, piece *piece) {
	r.credit.spend(d.pieceSize(piece.number))
	if d.small() {
		r.credit.spentBytes += 2 * vfs.BlockSize // its table, and padding
	} else if !d.opened() {
		// Storing the table creates the file at its full length, and not every file system has sparse files.
		r.credit.spentBytes += d.ref.Size
	}
}

func (r *Receiver) onPiece(p *peer, m pieceReply) {
	p.flow.Answered(r.now, m.RequestID, len(m.Data))
	p.flow.ObserveCompression(len(m.Data), m.size())
	r.takePiece(p.slot, m, func() { p.flow.Distrust(r.now) })
}

// takePiece verifies and stores a piece, if the piece is still wanted. It calls distrust if the piece is wrong.
func (r *Receiver) takePiece(donor vsr.Slot, m pieceReply, distrust func()) {
	r.progress.received(r.now, donor, m.size())
	d := r.downloads.find(m.Blob)
	if d == nil {
		return
	}
	piece := d.piece(m.Piece)
	if piece == nil || piece.arrived {
		return
	}
	if !m.Held {
		d.noteRefusal(donor, m.Sent, r.peers.retryAt(r.now))
		if piece.donor == donor {
			piece.assignment = assignment{}
		}
		return
	}
	if r.now >= d.refusedUntil[donor] {
		d.refusedUntil[donor] = 0
	}
	piece.arrived = true
	r.storingBytes += m.size()
	done := func(err error) {
		r.storingBytes -= m.size()
		switch {
		case errors.Is(err, blob.ErrDamaged):
			r.host.Probe("rebuild: a donor sent a wrong piece")
			distrust()
			d.refusedUntil[donor] = r.peers.retryAt(r.now)
			d.piece(m.Piece).assignment = assignment{}
		case err != nil:
			r.host.Fail(err)
		case d.small():
			r.onDownloaded(d)
		}
		r.fillWindows()
	}
	switch {
	case d.small():
		r.onSmallBlob(m, done)
	case m.Piece == tablePiece:
		r.storeTable(d, m.Data, done)
	default:
		r.storeChunk(d, m, done)
	}
}
