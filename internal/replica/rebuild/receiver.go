package rebuild

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// maxUnwrittenBytes bounds the received data that waits in memory for the disk.
// At 10 Gbit/s that allows for a stall of 50 ms. The copy backs off at a quarter of it.
const maxUnwrittenBytes = 64 << 20

// A Receiver is the client side of a rebuild. It works out what the replica lacks, and fetches
// that from donors.
//
// A Receiver is a reconciliation loop. At every tick and after every reply, advance compares what
// the replica holds with what the peers hold, and takes whichever steps are possible. So a lost
// message, or a donor that has died, needs no handling of its own: the request times out, and
// a later pass sends it again.
type Receiver struct {
	config Config // as at the start; scheduler.Limits has the rate limits that are in force
	host   Host
	store  ReceiverStore
	blobs  *blob.Store

	// These are as of the latest tick or message.
	now   time.Duration
	local Local

	spaceChangedAt time.Duration // when local.DiskFull last changed

	scheduler *rate.Scheduler // how fast to fetch from each peer
	peers     *peerSet        // what each peer holds
	archive   archiveDonor

	copy    checkpointCopy // the checkpoint that is being copied, if any
	repairs repairList     // the replica's own blobs that are corrupt or missing
	pull    logPull        // the entries that are being fetched
	lists   listCopy       // the posting list that is being fetched, if any

	downloads    downloadQueue // the blobs that the copy and the repairs still need
	small        smallBlobs    // the small blobs that have arrived, and are not yet on the disk
	storingBytes int           // the size of the pieces that have arrived, and are not yet on the disk
	credit       diskCredit    // how much more may be requested before the disk is measured again

	progress   progress
	maxLogRate int64 // bytes a second to which the primary is asked to slow the log; zero for no limit
}

func newReceiver(config Config, host Host, store ReceiverStore) *Receiver {
	limits := rate.Limits{MinRate: config.MinRate, MaxRate: config.MaxRate, Unthrottled: config.Unthrottled}
	scheduler := rate.NewScheduler(limits, config.Timeout)
	peers := newPeerSet(config, scheduler)
	blobs := store.Blobs()
	return &Receiver{
		config: config, host: host, store: store, blobs: blobs,
		scheduler: scheduler,
		peers:     peers,
		repairs:   repairList{recorder: config.Repairs},
		pull:      newLogPull(config, host, blobs, peers),
	}
}

// update takes in the time and the replica's condition.
func (r *Receiver) update(now time.Duration, local Local) {
	spaceChanged := r.local.DiskFull != local.DiskFull
	r.now = now
	r.local = local
	if spaceChanged {
		r.spaceChangedAt = now
		r.refreshDownloads()
	}
}

// tick does the periodic work. commitsSlow says whether copying has slowed this replica's commits.
func (r *Receiver) tick(commitsSlow bool) {
	r.refreshRepairs()
	r.advance()
	r.maxLogRate = r.neededLogRate()
	r.progress.throughput.SetSlowed(r.maxLogRate > 0)
	if r.peers.polling {
		backlogged := r.unwrittenBytes() > maxUnwrittenBytes/4 || r.copy.indexer.backlogged()
		r.peers.tick(r.now)
		paused := r.scheduler.Paused(r.now)
		r.scheduler.Tick(r.now, commitsSlow, backlogged)
		if !paused && r.scheduler.Paused(r.now) {
			r.host.Probe("rebuild: paused to test an alarm")
			r.peers.pollSoon(r.now) // the polls tell the guards
		}
		r.sendPolls()
	}
	donorsTooSlow := r.progress.throughput.Tick(r.now, r.scheduler, r.progress.rebuilding)
	if donorsTooSlow {
		r.host.Probe("rebuild: asked the primary, as the followers were too slow")
		r.scheduler.FallBackOnPrimary(r.now)
	}
}

// onReply handles a donor's answer to a poll or to a request.
func (r *Receiver) onReply(from *peer, sender vsr.Sender, m any) {
	switch m := m.(type) {
	case inventory:
		if !r.host.RelyOn(sender) {
			m = m.withoutHistory() // blobs are asked for by their hashes, so any peer may serve those
		}
		r.peers.onInventory(r.now, from, m)
		if m.Leading && m.Sent <= r.now {
			r.scheduler.Paced.Observe(r.now, r.now-m.Sent)
		}
	case pieceReply:
		r.onPiece(from, m)
	case listReply:
		r.onListPiece(from, m)
	case logReply:
		if !r.host.RelyOn(sender) {
			return
		}
		r.progress.received(r.now, from.slot, len(m.Entries))
		r.pull.onEntries(r.now, from, m)
	}
	r.advance()
}

// advance takes every step that the present state allows.
func (r *Receiver) advance() {
	r.advanceLists()
	r.scheduler.FollowsLog = r.lists.wanted != 0 && !r.lacksData()
	r.peers.setPolling(r.now, (r.lacksData() || r.lists.wanted != 0) && r.local.Log != vsr.LogID{})
	r.advanceCopy()
	r.pull.advance(r.now, &r.local, r.checkpointToStageAfter(), r.storingBytes)
	r.progress.setPhase(r.now, r.reportedPhase())
	r.fillWindows()
}

// learned returns the index through which the replica holds everything, in its log or in a checkpoint.
func (r *Receiver) learned() vsr.Index { return r.pull.learned(&r.local) }

// checkpointToStageAfter returns the index of the copy's target, if the log that follows the
// target should be pulled now. Otherwise it returns zero.
func (r *Receiver) checkpointToStageAfter() vsr.Index {
	if index := r.copy.target.Base.Index; r.copy.final() && index > r.learned() {
		return index
	}
	return 0
}

// lacksData reports whether there is anything to fetch, other than posting lists.
func (r *Receiver) lacksData() bool {
	return r.local.MustPull || r.local.Blocked || r.copy.active() || !r.repairs.empty()
}

// sendPolls polls each peer that is due. A donor with requests outstanding is polled at every
// tick, because its congestion controller needs the round-trip times.
func (r *Receiver) sendPolls() {
	m := inventoryRequest{Sent: r.now, AtSpeed: r.atSpeed(), Lease: r.copy.lease(), ListedPosition: r.lists.wanted}
	m.NewCheckpoint = r.requestCheckpoint()
	// A copy that has stopped, as on a hung disk, must not keep expired segments on the donors.
	if r.copy.final() && r.now-r.progress.receivedAt < leaseTimeouts*r.config.Timeout {
		m.LackedSegments = r.copy.plan.lackedSegments()
	}
	if r.pull.stagedAfter != 0 || r.pull.active && r.pull.installed != 0 {
		m.LackedEntry = r.pull.ranges.first()
	}
	for _, p := range r.peers.all {
		measured := p.flow.Busy() || p.inventory.Leading && r.scheduler.Paced.Rate() > 0
		if !measured && r.now < p.pollAt {
			continue
		}
		p.pollAt = r.now + r.config.PollInterval
		m.Rate = 0
		if p.flow.Busy() {
			m.Rate = r.scheduler.Pace(p.flow)
		}
		r.host.Send(p.slot, encode(m))
	}
}

// fillWindows sends each donor as many requests as its window allows. The donors take turns,
// nearest first, so that each has its share of the rate before another's window is filled.
func (r *Receiver) fillWindows() {
	if !r.peers.polling || r.scheduler.Paused(r.now) {
		return
	}
	first, second := r.requestEntries, r.requestPiece
	if r.blobsGoFirst() {
		first, second = second, first
	}
	for asked := true; asked; {
		asked = false
		for _, p := range r.peers.all {
			mayAsk := p.flow.Fresh(r.now) && p.flow.HasRoom() && r.diskHasRoom()
			asked = mayAsk && (first(p) || second(p) || r.requestListPiece(p)) || asked
		}
	}
	r.askArchive()
}

// blobsGoFirst reports whether pieces of blobs should be requested before entries.
//
// Entries that are being staged usually go first, because donors will trim them. But if no donor
// has a checkpoint past those entries yet, and the link is far faster than the log grows, the
// state goes first. Installing the state then overlaps with pulling the log.
func (r *Receiver) blobsGoFirst() bool {
	if !r.pull.awaitsInstall(&r.local) {
		return r.local.Blocked
	}
	next := r.pull.ranges.first()
	mayBeTrimmed := r.peers.any(r.now, func(p *peer) bool { return p.inventory.Checkpoint.Base.Index >= next })
	return !mayBeTrimmed && r.progress.throughput.Rate() > 4*r.scheduler.LogRate(r.now)
}

// requestEntries asks p for one range of entries. It returns false if there is no range to ask p for.
func (r *Receiver) requestEntries(p *peer) bool {
	if !r.pull.active || r.local.DiskFull {
		return false
	}
	next := r.pull.ranges.pick(r.now, r.peers, p)
	if next == nil {
		return false
	}
	request := logRequest{First: next.first, Last: next.last, Bytes: int64(min(next.bytes*3/2, 2*maxRangeBytes))}
	r.credit.spend(int(request.Bytes))
	request.requestHeader, next.assignment = r.newRequest(p, next.bytes)
	r.host.Send(p.slot, encode(request))
	return true
}

// newRequest adds a request for about size bytes to p's window. It returns the header to send,
// and the assignment to record on the piece or range that is requested.
func (r *Receiver) newRequest(p *peer, size int) (requestHeader, assignment) {
	request := r.scheduler.Request(r.now, p.flow, size)
	header := requestHeader{RequestID: request.RequestID, Rate: r.scheduler.Pace(p.flow)}
	return header, assignment{donor: p.slot, request: request}
}

// atSpeed reports whether this replica is copying at well above its minimum rate.
func (r *Receiver) atSpeed() bool { return r.peers.polling && r.scheduler.AtSpeed(r.now) }

// unwrittenBytes returns how much received data is waiting to be written to the disk.
func (r *Receiver) unwrittenBytes() int { return r.storingBytes + r.pull.staging.spillingBytes }

func (r *Receiver) close() {
	if r.lists.download != nil {
		r.lists.download.Abort()
	}
	for _, d := range r.downloads.list {
		d.close()
	}
	for _, file := range r.pull.staging.files {
		file.close()
	}
}

// An assignment records which donor has been asked for a piece or a range. It expires with its
// request, after which any donor may be asked again.
type assignment struct {
	donor   vsr.Slot
	request *rate.Request // nil if no donor has been asked
	arrived bool          // the data has come, and is being stored or waits for its turn
}

// free reports whether the data still has to be requested.
func (a assignment) free(now time.Duration) bool {
	return !a.arrived && (a.request == nil || now >= a.request.Deadline)
}

// stealable reports whether the donor thief should take the work over, because another donor
// has already had it for longer than the thief would need.
func (a assignment) stealable(now time.Duration, thief vsr.Slot, thiefNeeds time.Duration) bool {
	outstanding := !a.arrived && a.request != nil
	return outstanding && a.donor != thief && now-a.request.Sent >= thiefNeeds
}
