package rebuild

import (
	"errors"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

const (
	// archiveSlot stands for the archive where a donor's slot is expected.
	archiveSlot = vsr.MaxSlots
	// archiveDoubtTimeouts is how long peers help an archive that has been slow, or has failed, in timeouts.
	// That is long enough for their rates to reach the link's.
	archiveDoubtTimeouts = 40
)

// An archiveDonor is the state of the archive as one more donor of segments. Its pieces are verified and stored as a peer's are.
//
// One rule divides the work. While the archive delivers as fast as rate control allows, no peer is asked for a segment that
// the archive may have. Otherwise peers take any piece, as if there were no archive. So the followers are spared
// wherever the receiver's link, disk or maximum rate is the limit, and a bad bucket costs a copy one timeout now and then.
type archiveDonor struct {
	pending     int           // requests whose jobs have not ended
	keptUpAt    time.Duration // when the receiver last had room for a request, and no request to make
	doubtUntil  time.Duration // until then peers take any piece
	failedUntil time.Duration // until then the archive is not asked
}

// mayBeArchived reports whether the archive is worth asking for a blob.
func (r *Receiver) mayBeArchived(d *download) bool {
	return r.now >= d.refusedUntil[archiveSlot] && (r.copy.plan.hasSegment(d.ref) || r.repairs.contains(d.ref))
}

// leftToArchive reports whether peers should not be asked for a blob. Repairs and the end of a copy are small and urgent, so they never wait.
func (r *Receiver) leftToArchive(d *download) bool {
	trusted := r.local.HasArchive && r.now >= r.archive.doubtUntil && d.refusedUntil[archiveSlot] == 0
	return trusted && !r.copy.pinned && r.copy.plan.hasSegment(d.ref)
}

// askArchive makes as many requests as rate control and the lane allow.
func (r *Receiver) askArchive() {
	a := &r.archive
	if !r.local.HasArchive || r.now < a.failedUntil {
		return
	}
	if a.pending == 0 {
		a.keptUpAt = r.now
	}
	for a.pending < work.Fetch.Width() {
		if !r.requestArchived() {
			a.keptUpAt = r.now
			break
		}
	}
	if r.now-a.keptUpAt > r.config.Timeout || r.archiveIsOverdue() {
		r.doubtArchive()
	}
}

// archiveIsOverdue reports whether any one piece has waited a timeout for the archive, however promptly other pieces come.
func (r *Receiver) archiveIsOverdue() bool {
	for d := range r.downloads.active(r.now, r.peers) {
		for i := range d.pieces {
			if p := &d.pieces[i]; p.donor == archiveSlot && !p.arrived && r.now-p.request.Sent > r.config.Timeout {
				return true
			}
		}
	}
	return false
}

func (r *Receiver) doubtArchive() {
	r.host.Probe("rebuild: peers help the archive")
	r.archive.doubtUntil = r.now + archiveDoubtTimeouts*r.config.Timeout
}

// requestArchived asks the archive for one piece. It returns false if there is none to ask for now.
func (r *Receiver) requestArchived() bool {
	if !r.diskHasRoom() || r.unwrittenBytes() >= maxUnwrittenBytes {
		return false
	}
	patience := archiveDoubtTimeouts * r.config.Timeout // the archive takes no piece from a peer, which has a timeout of its own
	d, piece := r.downloads.pick(r.now, r.peers, archiveSlot, patience, r.credit.left(), r.mayBeArchived)
	if d == nil || !r.scheduler.TakePaced(r.now, d.pieceSize(piece.number)) {
		return false
	}
	r.spendCredit(d, piece)
	piece.assignment = assignment{donor: archiveSlot, request: &rate.Request{RequestID: rate.RequestID{Sent: r.now}, Deadline: r.now + patience}}
	r.archive.pending++
	m := pieceReply{pieceRequest: pieceRequest{Blob: d.ref, Piece: piece.number}}
	r.host.Go(work.Fetch, func() func() {
		var err error
		m.Data, err = r.config.ReadArchived(m.Blob, m.Piece)
		m.Held = err == nil
		return func() { r.onArchived(m, err) }
	})
	return true
}

func (r *Receiver) onArchived(m pieceReply, err error) {
	r.archive.pending--
	if err == nil {
		r.host.Probe("rebuild: the archive sent a piece")
	} else if !errors.Is(err, blob.ErrMissing) {
		r.doubtArchive()
		r.archive.failedUntil = r.peers.retryAt(r.now)
	}
	m.Sent = math.MaxInt64 // the archive takes no turns with the peers, so its refusal prolongs none of theirs
	r.takePiece(archiveSlot, m, r.doubtArchive)
	r.fillWindows()
}
