package rebuild

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// maxStoringBytes bounds the chunks that wait for the disk.
const maxStoringBytes = 16 << 20

// isDamage tells bad or absent data, which can be fetched again, from a failing disk.
func isDamage(err error) bool {
	return errors.Is(err, blob.ErrDamaged) || errors.Is(err, blob.ErrMissing) || errors.Is(err, storage.ErrDamaged)
}

// listRepairs keeps the store's damaged blobs on the wishlist.
func (a *Agent) listRepairs() {
	if a.state.Damaged == 0 && len(a.repairs) == 0 && !a.local.Blocked {
		return
	}
	if damaged := a.store.Damaged(); !slices.Equal(damaged, a.repairs) {
		a.reportNewDamage(damaged)
		a.repairs = damaged
		a.listWishes()
	}
}

func (a *Agent) reportNewDamage(damaged []blob.Ref) {
	known := make(map[blob.Ref]bool, len(a.repairs))
	for _, ref := range a.repairs {
		known[ref] = true
	}
	for _, ref := range damaged {
		if !known[ref] {
			a.config.Repairs.Awaiting(ref.Path())
		}
	}
}

// listWishes draws up the wishlist anew.
func (a *Agent) listWishes() {
	refs := slices.Concat(a.copy.wanted(), a.repairs)
	if a.local.DiskFull {
		refs = a.wishesWhileFull()
	} else if a.local.Blocked {
		refs = slices.Concat(a.repairs, refs)
	}
	if dropped := a.wishes.set(slices.DeleteFunc(refs, a.blobs.Has)); len(dropped) > 0 {
		a.host.Go(work.Receive, func() func() {
			for _, w := range dropped {
				w.close()
			}
			return nil
		})
	}
}

// requestPiece asks p for one piece, if there is one to ask of it.
func (a *Agent) requestPiece(p *peer) bool {
	if a.storing >= maxStoringBytes {
		return false
	}
	w, piece := a.wishes.next(a.now, &a.peers, p)
	if w == nil {
		return false
	}
	if !piece.free(a.now) {
		a.host.Probe("rebuild: took a piece from a slow donor")
	}
	a.allowance.spend(w.size(piece.number))
	if !w.opened() {
		a.allowance.askedBytes += w.ref.Size // its file is made at full length, and not every file system has holes
	}
	request := pieceRequest{Blob: w.ref, Piece: piece.number}
	request.ticket, piece.claim = a.ask(p, p.flow.onWire(w.size(piece.number)))
	a.host.Send(p.slot, request.encode(kindPieceRequest))
	return true
}

func (a *Agent) onPiece(p *peer, m pieceReply) {
	p.flow.answered(a.now, m.ticket, len(m.Data), a.config.Timeout)
	p.flow.notePacking(len(m.Data), m.size())
	a.progress.received(a.now, p.slot, m.size())
	w := a.wishes.find(m.Blob)
	if w == nil {
		return
	}
	piece := w.piece(m.Piece)
	if piece == nil || piece.arrived {
		return
	}
	if !m.Held {
		w.refusals[p.slot] = a.peers.retryAt(a.now)
		if piece.by == p.slot {
			piece.claim = claim{}
		}
		return
	}
	piece.arrived = true
	a.storing += m.size()
	done := func(missing []int, whole bool, err error) {
		a.storing -= m.size()
		a.onStored(p, w, m.Piece, missing, whole, err)
		a.request()
	}
	if m.Piece == tablePiece {
		a.write(w, done, func() (err error) { w.download, err = a.blobs.Download(w.ref, m.Data); return err })
		return
	}
	// Hashing takes half as long as writing, so one chunk is checked while another is written.
	a.host.Go(work.Serve, func() func() {
		data := m.unpacked()
		chunk, err := w.download.Verify(m.Piece, data)
		return func() {
			switch {
			case w.dropped: // and its download closed
				a.storing -= m.size()
			case err != nil:
				done(nil, false, err)
			default:
				a.wishes.keep(w, m.Piece, data)
				a.write(w, done, func() error { return w.download.Write(chunk) })
			}
		}
	})
}

// write takes a step of a download on the Receive lane, and commits it if that was the last.
func (a *Agent) write(w *wish, done func(missing []int, whole bool, err error), step func() error) {
	opening := !w.opened()
	a.host.Go(work.Receive, func() func() {
		var missing []int
		err := step()
		whole := err == nil && w.download.Complete()
		if whole {
			err = w.download.Commit()
		} else if err == nil && opening {
			missing = w.download.Missing()
		}
		return func() { done(missing, whole, err) }
	})
}

func (a *Agent) onStored(p *peer, w *wish, number int, missing []int, whole bool, err error) {
	switch {
	case errors.Is(err, blob.ErrDamaged):
		a.host.Probe("rebuild: a donor sent a wrong piece")
		a.peers.distrust(a.now, p)
		w.refusals[p.slot] = a.peers.retryAt(a.now)
		w.piece(number).claim = claim{}
	case err != nil:
		a.host.Fail(err)
	case whole:
		a.wishes.remove(w)
		a.copy.arrived(w)
		if i := slices.Index(a.repairs, w.ref); i >= 0 {
			a.host.Probe("rebuild: repaired a blob")
			a.progress.repaired++
			a.config.Repairs.Record(w.ref.Path(), "fetched its bad chunks from peers")
			a.repairs = slices.Delete(a.repairs, i, i+1)
		}
	case number == tablePiece:
		w.open(missing)
		if w.left < w.ref.Size {
			a.host.Probe("rebuild: kept chunks that were on the disk")
		}
	default:
		w.stored(number)
	}
}
