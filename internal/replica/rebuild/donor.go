package rebuild

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

const (
	// cooldownTimeouts is the least time between checkpoints that receivers ask for, in timeouts.
	cooldownTimeouts = 20
	// maxQueuedReads bounds the requests of one receiver that wait for the disk.
	maxQueuedReads = 2 * rate.MaxRequests
	// slowRead is the time in the disk's queue that shows a saturated disk. A receiver asks 40 ms ahead, and
	// those requests wait for the disk only if the disk is the bottleneck. Otherwise their data waits for the pacer.
	slowRead = 20 * time.Millisecond
	// logRatePeriod is the time over which the log's growth is measured.
	logRatePeriod = 500 * time.Millisecond
)

// A Donor is the server side of a rebuild. It answers polls, and reads pieces of blobs and
// ranges of the log for any peer that asks. Each request stands alone, so there is no session.
//
// No copy can fill a donor's disk. A donor keeps back at most one checkpoint (see [lease]) and a little log (see keepLogAfter).
type Donor struct {
	config Config
	host   Host
	store  DonorStore
	blobs  *blob.Store
	log    Log

	// These are as of the latest tick or message.
	now   time.Duration
	local Local

	receivers   [vsr.MaxSlots]receiverState // by slot
	servedBytes int64                       // data sent since the process started

	lease            lease
	mayHaveInherited bool          // the store may still keep the last process's lease
	startedAt        time.Duration // the time of the first tick or message
	tightFreeBytes   int64         // the free space when the disk was last tight

	compressor   compressor
	diskLimit    rate.DiskLimit
	latencyGuard rate.LatencyGuard
	logRate      logRateMeter

	polledUntil   time.Duration // until then some peer counts as fetching
	cooldownUntil time.Duration // until then requests for a checkpoint are ignored

	// These remember the newest checkpoint for the time that a poll is fresh, and for the time that a lease lasts.
	recentCheckpoint, earlierCheckpoint delayedIndex
}

// A delayedIndex remembers what a rising index was between one and two periods ago.
type delayedIndex struct {
	past, next vsr.Index     // the index at the start of the last period, and of this period
	periodAt   time.Duration // when this period began
}

func (x *delayedIndex) observe(now, period time.Duration, index vsr.Index) {
	if now-x.periodAt >= period {
		x.past, x.next, x.periodAt = x.next, index, now
	}
}

// receiverState is what a Donor knows about one peer as a receiver.
type receiverState struct {
	activeUntil     time.Duration   // until then the peer has a share of the donor's maximum rate
	atSpeedUntil    time.Duration   // until then the peer counts as copying at speed
	leaseUntil      time.Duration   // until then the peer holds the lease
	lackedSegments  int             // how many of the leased checkpoint's newest segments include all that the peer lacks
	lackedEntry     vsr.Index       // see [inventoryRequest.LackedEntry]
	lacksEntryUntil time.Duration   // until then lackedEntry counts
	busyAt          time.Duration   // when the peer last requested or awaited data, or was granted the lease
	pace            int64           // bytes a second, as last given to Host.Pace
	queuedReads     []time.Duration // when each of the peer's requests that wait for the disk came, oldest first
}

// A logRateMeter measures how fast the replica's log grows.
type logRateMeter struct {
	bytesPerSecond int64         // in the last period
	periodAt       time.Duration // when this period began
	bytesBefore    int64         // the total appended at periodAt
}

func (m *logRateMeter) observe(now time.Duration, appendedBytes int64) {
	elapsed := now - m.periodAt
	if elapsed < logRatePeriod {
		return
	}
	m.bytesPerSecond = int64(float64(max(appendedBytes-m.bytesBefore, 0)) / elapsed.Seconds())
	m.periodAt = now
	m.bytesBefore = appendedBytes
}

func newDonor(config Config, host Host, store DonorStore, log Log) *Donor {
	return &Donor{config: config, host: host, store: store, blobs: store.Blobs(), log: log, mayHaveInherited: true}
}

func (d *Donor) update(now time.Duration, local Local) {
	d.startedAt = cmp.Or(d.startedAt, now)
	d.now = now
	d.local = local
	if local.DiskTight {
		d.tightFreeBytes = local.DiskFreeBytes
	}
}

// tick samples the donor's condition, and expires the lease. copyingAtSpeed says whether any
// replica is copying at speed, this one included.
func (d *Donor) tick(copyingAtSpeed bool) {
	d.latencyGuard.Observe(d.local.CommitLatency, copyingAtSpeed)

	// Whatever made reads slow, the disk limit leaves enough for a receiver to gain on the log
	// from this donor alone.
	minLimit := 2 * float64(d.logRate.bytesPerSecond+d.config.MinRate)
	waiting := slices.ContainsFunc(d.receivers[:], func(r receiverState) bool {
		return len(r.queuedReads) > 0 && d.now-r.queuedReads[0] > slowRead
	})
	d.diskLimit.Observe(d.now, waiting && !d.config.Unthrottled, d.servedBytes, minLimit)

	d.logRate.observe(d.now, d.local.AppendedBytes)
	newest := d.local.Store.Checkpoint.Base.Index
	d.recentCheckpoint.observe(d.now, rate.FreshTimeouts*d.config.Timeout, newest)
	d.earlierCheckpoint.observe(d.now, leaseTimeouts*d.config.Timeout, newest)
	d.updateLease()
}

// commitsSlow reports whether copying has slowed this replica's commits.
func (d *Donor) commitsSlow() bool { return d.latencyGuard.Tripped() }

// peerAtSpeed reports whether a peer has recently said that it is copying at speed.
func (d *Donor) peerAtSpeed() bool {
	return slices.ContainsFunc(d.receivers[:], func(r receiverState) bool { return d.now < r.atSpeedUntil })
}

// onPoll acts on a receiver's poll, and answers with an inventory. copying says whether this
// replica is itself copying a checkpoint.
func (d *Donor) onPoll(from vsr.Slot, m inventoryRequest, copying bool) {
	d.polledUntil = d.now + rate.FreshTimeouts*d.config.Timeout
	d.receivers[from].atSpeedUntil = 0
	if m.AtSpeed {
		d.receivers[from].atSpeedUntil = d.now + 3*d.config.PollInterval
	}
	if m.Rate > 0 {
		d.setPace(from, m.Rate)
		d.receivers[from].busyAt = d.now
	}
	d.receivers[from].lackedEntry, d.receivers[from].lacksEntryUntil = m.LackedEntry, 0
	if m.LackedEntry != 0 {
		d.receivers[from].lacksEntryUntil = d.now + leaseTimeouts*d.config.Timeout
	}
	d.renewLease(from, m)
	d.onCheckpointRequest(m.NewCheckpoint)

	first, last := d.servableEntries()
	offer := inventory{
		First: first, Last: last, Checkpoint: d.local.Store.Checkpoint, Membership: d.local.Membership,
		Leased: d.lease.checkpoint, LeaseLacksRoom: d.lease.lacksRoom,
		List:       d.host.Lists().Offer(m.ListedPosition),
		SpareBytes: max(d.local.DiskFreeBytes-d.tightFreeBytes, 0),
		Report: rate.Report{
			Sent:          m.Sent,
			LogRate:       d.logRate.bytesPerSecond,
			MaxRate:       d.maxRateFor(from),
			Leading:       d.local.Leading,
			Copying:       copying || d.local.Diverged,
			CommitsSlow:   d.commitsSlow(),
			OutsideQuorum: d.local.OutsideQuorum,
		},
	}
	d.host.Send(from, encode(offer))
}

// onCheckpointRequest asks the cluster for a checkpoint, if this replica is the primary and a
// receiver has good reason to want one. Every replica has to write that checkpoint, so there is
// a cooldown. A checkpoint that is only wanted is also refused shortly before or after a regular
// one, because execution stops for as long as two checkpoints are unwritten, or a thinning is overdue.
func (d *Donor) onCheckpointRequest(request checkpointRequest) {
	if !d.local.Leading || d.now < d.cooldownUntil {
		return
	}
	store := &d.local.Store
	since, interval := store.SinceCheckpoint, store.CheckpointBytes
	farFromRegular := !store.Checkpointing && since > interval/8 && since < interval-interval/16
	if request == checkpointNeeded || request == checkpointWanted && farFromRegular {
		d.host.Probe("rebuild: called for a checkpoint")
		d.cooldownUntil = d.now + cooldownTimeouts*d.config.Timeout
		d.host.Checkpoint()
	}
}

// servableEntries returns the range of entries that may be read for a peer.
func (d *Donor) servableEntries() (first, last vsr.Index) {
	return d.log.First(), min(d.local.ReadableThrough, d.log.Last())
}

// keepLogAfter returns the last entry that may be trimmed. While a peer is fetching, the donor
// keeps the log after the checkpoint that was its newest a second or two ago. That makes a
// difference only if checkpoints follow each other within a few round trips.
//
// A copy that loses the log after its target must begin that target's work again. So a disk with room
// also keeps the entries that such a copy lacks, for long enough to outlast a burst of writes or a donor's failure.
func (d *Donor) keepLogAfter() vsr.Index {
	after := vsr.Index(math.MaxUint64)
	if d.now < d.polledUntil {
		after = d.recentCheckpoint.past
	}
	for _, r := range d.receivers {
		if d.now < r.lacksEntryUntil && !d.local.DiskTight {
			after = min(after, max(r.lackedEntry-1, d.earlierCheckpoint.past))
		}
	}
	return after
}

// maxRateFor returns one receiver's equal share of the most that this donor serves in a
// second, or zero for no limit.
func (d *Donor) maxRateFor(to vsr.Slot) int64 {
	sharers := int64(1)
	for slot, receiver := range d.receivers {
		if vsr.Slot(slot) != to && d.now < receiver.activeUntil {
			sharers++
		}
	}
	return (stricter(d.config.MaxRate, int64(d.diskLimit.Limit())) + sharers - 1) / sharers
}

// stricter returns the lower of two limits, where zero means no limit.
func stricter(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// setPace paces the data for a receiver at the rate that it asked for, within the donor's own limit.
func (d *Donor) setPace(to vsr.Slot, asked int64) {
	pace := stricter(asked, d.maxRateFor(to))
	if receiver := &d.receivers[to]; pace != receiver.pace {
		receiver.pace = pace
		d.host.Pace(to, pace)
	}
}

// serve runs read on the Serve lane, and sends the result as the reply to a request. Data that
// is missing, corrupt or trimmed makes the reply a refusal: a header with no data. If the
// receiver has too many reads queued, the request is dropped and will time out.
func (d *Donor) serve(to vsr.Slot, request requestHeader, read func() (header, data []byte, err error)) {
	receiver := &d.receivers[to]
	if len(receiver.queuedReads) >= maxQueuedReads {
		return
	}
	queuedAt := d.now
	receiver.queuedReads = append(receiver.queuedReads, queuedAt)
	receiver.busyAt = d.now
	receiver.activeUntil = d.now + rate.IdleTime
	d.setPace(to, request.Rate)
	gate := d.config.ReadGate
	if d.config.Unthrottled || d.diskLimit.Starved() { // the copy must be able to end
		gate = nil
	}
	d.host.Go(work.Serve, func() func() {
		var header, data []byte
		var err error
		gate.do(func() int {
			header, data, err = read()
			return len(data)
		})
		return func() {
			i := slices.Index(receiver.queuedReads, queuedAt)
			receiver.queuedReads = slices.Delete(receiver.queuedReads, i, i+1)
			switch {
			case err != nil && !isUnavailable(err):
				d.host.Fail(err)
			case len(data) == 0:
				d.host.Send(to, header) // a refusal need not wait behind data
			default:
				d.servedBytes += int64(len(data))
				d.host.SendBulk(to, header, data)
			}
		}
	})
}

// isUnavailable reports whether a read failed only because this donor has no good copy of the data.
func isUnavailable(err error) bool {
	return isDamage(err) || errors.Is(err, wal.ErrTrimmed) || errors.Is(err, wal.ErrDamaged) || errors.Is(err, postings.ErrDamaged)
}

func (d *Donor) onPieceRequest(from vsr.Slot, m pieceRequest) {
	d.serve(from, m.requestHeader, func() (header, data []byte, err error) {
		compressed := false
		if m.Piece == tablePiece {
			data, err = d.blobs.ReadTable(m.Blob)
		} else {
			data, err = d.blobs.ReadChunk(m.Blob, m.Piece)
			if err == nil {
				data, compressed = d.compressor.compress(data, m.Rate)
			}
		}
		return encode(pieceReply{pieceRequest: m, Held: err == nil, Compressed: compressed}), data, err
	})
}

func (d *Donor) onLogRequest(from vsr.Slot, m logRequest) {
	_, last := d.servableEntries()
	last = min(last, m.Last)
	d.serve(from, m.requestHeader, func() (header, data []byte, err error) {
		reply := logReply{logRequest: m}
		entries, err := d.readEntries(m.First, last, int(m.Bytes))
		if len(entries) > 0 {
			reply.LaterEntryBytes = d.laterEntryBytes(entries)
			data = make([]byte, 0, sizeOf(entries))
		}
		for _, e := range entries {
			data = append(data, e.Encoded()...)
		}
		return encode(reply), data, err
	})
}

// readEntries returns a prefix of the range. It runs on the Serve lane.
func (d *Donor) readEntries(first, last vsr.Index, maxBytes int) ([]*vsr.Entry, error) {
	if first > last {
		return nil, nil
	}
	entries, err := d.log.Read(first, maxBytes)
	if err != nil {
		return nil, err
	}
	return entries[:min(len(entries), int(last-first+1))], nil
}

// laterEntryBytes returns the mean size of the entries after those of a reply. It returns zero if
// they are little in all, and would still be little if they were as large as the reply's.
func (d *Donor) laterEntryBytes(reply []*vsr.Entry) int64 {
	const littleBytes = 1 << 20
	count, bytes := d.log.After(reply[len(reply)-1].Index)
	if max(bytes, count*int64(sizeOf(reply)/len(reply))) < littleBytes {
		return 0
	}
	return bytes / count
}
