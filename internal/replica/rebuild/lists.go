package rebuild

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const (
	// listPatienceTimeouts is how long the download of posting lists may make no progress before it rests, in timeouts.
	listPatienceTimeouts = 8
	// listRestTimeouts is the length of that rest, in which the replica makes its lists from the records.
	listRestTimeouts = 120
	// minListOffers is how many peers must offer the same list. A list's name has the digest of its
	// postings, so one wrong replica cannot pass its list on.
	minListOffers = 2
)

// A listCopy downloads the posting lists that the replica lacks, one at a time. Only statements need
// those, so it runs after the replica has its vote, and only while nothing else is being fetched.
type listCopy struct {
	wanted       storage.Position // for which polls ask the peers' list; zero while no list is wanted
	progressedAt time.Duration    // when the wanting began, or a piece was last stored
	restUntil    time.Duration

	download     *postings.Download // or nil
	pieces       []*piece           // those that have been requested and are not yet on the disk, in order
	nextPiece    int                // the first that has never been requested
	refusedUntil [vsr.MaxSlots]time.Duration
	ending       bool // a job that commits or aborts the last download has not ended
}

// advanceLists decides which list is wanted, and begins or gives up its download.
func (r *Receiver) advanceLists() {
	c, lack := &r.lists, r.host.Lists().Lack()
	if c.wanted != 0 && r.now-c.progressedAt > listPatienceTimeouts*r.config.Timeout {
		c.restUntil = r.now + listRestTimeouts*r.config.Timeout
	}
	switch {
	case r.now < c.restUntil || r.local.Leading || r.local.DiskShort:
		c.wanted = 0
		r.endList(false)
	case c.download != nil || c.ending || r.lacksData():
	case lack.Position != c.wanted:
		if c.wanted == 0 {
			c.progressedAt = r.now
		}
		c.wanted = lack.Position
		r.peers.pollSoon(r.now)
	case c.wanted != 0:
		if list := r.peers.agreedList(r.now, c.wanted); list.Last != 0 && list.Bytes() < lack.RoomBytes {
			c.download = r.host.Lists().Download(list)
			r.commitListIfComplete()
		}
	}
}

// agreedList returns a list that covers a position, and that enough peers offer. If there is none, it returns the zero Descriptor.
func (s *peerSet) agreedList(now time.Duration, position storage.Position) postings.Descriptor {
	offers := map[postings.Descriptor]int{}
	for _, p := range s.all {
		if list := p.inventory.List; p.flow.Fresh(now) && list.First <= position && position <= list.Last {
			offers[list]++
			if offers[list] == minListOffers {
				return list
			}
		}
	}
	return postings.Descriptor{}
}

// requestListPiece asks p for one piece of a list. It returns false if there is no piece to ask p for.
func (r *Receiver) requestListPiece(p *peer) bool {
	c := &r.lists
	offers := func(p *peer) bool {
		return p.inventory.List == c.download.Descriptor && r.now >= c.refusedUntil[p.slot]
	}
	if c.download == nil || r.lacksData() || r.unwrittenBytes() >= maxUnwrittenBytes || !r.peers.shouldAsk(r.now, p, offers) {
		return false
	}
	i := slices.IndexFunc(c.pieces, func(each *piece) bool { return each.free(r.now) })
	if i < 0 {
		if c.nextPiece == c.download.Pieces() {
			return false
		}
		i, c.pieces = len(c.pieces), append(c.pieces, &piece{number: c.nextPiece})
		c.nextPiece++
	}
	request := listRequest{List: c.download.Descriptor, Piece: c.pieces[i].number}
	size := request.List.PieceSize(request.Piece)
	r.credit.spend(size)
	request.requestHeader, c.pieces[i].assignment = r.newRequest(p, size)
	r.host.Send(p.slot, encode(request))
	return true
}

// onListPiece verifies and stores a piece, if the piece is still wanted.
func (r *Receiver) onListPiece(p *peer, m listReply) {
	p.flow.Answered(r.now, m.RequestID, len(m.Data))
	c, download := &r.lists, r.lists.download
	i := slices.IndexFunc(c.pieces, func(each *piece) bool { return each.number == m.Piece && !each.arrived })
	if i < 0 || m.List != download.Descriptor {
		return
	}
	arrived := c.pieces[i]
	refuse := func() { c.refusedUntil[p.slot], arrived.assignment = r.peers.retryAt(r.now), assignment{} }
	if len(m.Data) == 0 {
		refuse()
		return
	}
	arrived.arrived = true
	r.storingBytes += len(m.Data)
	r.host.Go(work.Receive, func() func() {
		err := download.Write(m.Piece, m.Data)
		return func() {
			r.storingBytes -= len(m.Data)
			switch {
			case c.download != download:
			case errors.Is(err, postings.ErrDamaged):
				p.flow.Distrust(r.now)
				refuse()
			case err != nil:
				r.onListFailure(err)
			default:
				c.progressedAt = r.now
				c.pieces = slices.DeleteFunc(c.pieces, func(each *piece) bool { return each == arrived })
				r.commitListIfComplete()
			}
			r.fillWindows()
		}
	})
}

func (r *Receiver) commitListIfComplete() {
	if c := &r.lists; len(c.pieces) == 0 && c.nextPiece == c.download.Pieces() {
		r.host.Probe("rebuild: downloaded a posting list")
		r.endList(true)
	}
}

// endList commits or aborts the download, if there is one. The lane runs that after the writes of its pieces.
func (r *Receiver) endList(complete bool) {
	c, download := &r.lists, r.lists.download
	if download == nil {
		return
	}
	c.download, c.pieces, c.nextPiece, c.ending = nil, nil, 0, true
	r.host.Go(work.Receive, func() func() {
		var err error
		if complete {
			err = download.Commit()
		} else {
			download.Abort()
		}
		return func() {
			c.ending = false
			if err != nil {
				r.onListFailure(err)
			}
		}
	})
}

func (r *Receiver) onListFailure(err error) {
	if !vfs.IsNoSpace(err) {
		r.host.Fail(err)
	}
	r.lists.restUntil = r.now + listRestTimeouts*r.config.Timeout
	r.endList(false)
}

func (d *Donor) onListRequest(from vsr.Slot, m listRequest) {
	lists := d.host.Lists()
	d.serve(from, m.requestHeader, func() (header, data []byte, err error) {
		data, err = lists.ReadPiece(m.List, m.Piece)
		return encode(listReply{listRequest: m}), data, err
	})
}
