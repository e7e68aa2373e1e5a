package rebuild

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	// leaseTimeouts is for how many timeouts a lease outlives its last renewal:
	// long enough for its holder to restart.
	leaseTimeouts = 40
	// maxQueuedReads bounds one peer's requests that wait for the disk.
	maxQueuedReads = 2 * maxRequests
	// liveTime is the span over which the log's growth is measured.
	liveTime = 500 * time.Millisecond
)

// A donor is the serving side. It holds back one checkpoint's state and two
// seconds of log at most, and never a segment, so no copy can make its disk grow.
type donor struct {
	borrowers [vsr.MaxSlots]borrower
	leased    storage.Checkpoint
	served    int64

	packer    packer
	reserve   reserve
	strain    strain
	hardUntil time.Duration // somebody is copying hard

	live      int64 // bytes a second
	liveAt    time.Duration
	liveBytes int64

	deafUntil time.Duration // to urges

	probedUntil time.Duration
	recent      [2]vsr.Index // the newest checkpoint at the start of this period, and of the last
	recentAt    time.Duration
}

// A borrower is a peer, seen as a receiver.
type borrower struct {
	activeUntil time.Duration
	leaseUntil  time.Duration
	pace        int64
	reads       int
}

func (a *Agent) tickDonor() {
	d := &a.donor
	d.strain.observe(a.local.CommitLatency, a.CopyingAtSpeed())
	// The least limit lets this donor alone gain on the log, whatever made reads slow.
	reading := slices.ContainsFunc(d.borrowers[:], func(b borrower) bool { return b.reads > 0 })
	d.reserve.observe(a.now, reading && !a.config.Unthrottled, d.served, 2*float64(d.live+a.config.MinRate))
	if elapsed := a.now - d.liveAt; elapsed >= liveTime {
		d.live = int64(float64(max(a.local.LiveBytes-d.liveBytes, 0)) / elapsed.Seconds())
		d.liveAt, d.liveBytes = a.now, a.local.LiveBytes
	}
	if a.now-d.recentAt >= freshTimeouts*a.config.Timeout {
		d.recent, d.recentAt = [2]vsr.Index{a.state.Checkpoint.Base.Index, d.recent[0]}, a.now
	}
	a.releaseLease()
}

// heed calls for a checkpoint if a peer has good reason to want one. Every
// replica then has to write it, so that is not done often. Nor is it done close to one that
// comes anyway, before or after: execution stops for as long as two are unwritten.
func (a *Agent) heed(u urge) {
	d, since, interval := &a.donor, a.state.SinceCheckpoint, a.state.Settings.CheckpointBytes
	worthwhile := !a.state.Checkpointing && since > interval/8 && since < interval-interval/16
	if a.local.Leading && a.now >= d.deafUntil && (u == needed || u == welcome && worthwhile) {
		a.host.Probe("rebuild: called for a checkpoint")
		d.deafUntil = a.now + 20*a.config.Timeout
		a.host.Checkpoint()
	}
}

func (a *Agent) onProbe(from vsr.Slot, m probe) {
	d := &a.donor
	d.probedUntil = a.now + freshTimeouts*a.config.Timeout
	if m.Hard {
		d.hardUntil = a.now + 3*a.config.PollInterval
	}
	if m.Rate > 0 {
		a.setPace(from, m.Rate)
	}
	a.lease(from, m.Lease)
	a.heed(m.Urge)
	first, last := a.servable()
	a.host.Send(from, offer{
		Sent: m.Sent, First: first, Last: last, Checkpoint: a.state.Checkpoint, Leased: d.leased,
		Live: d.live, Ceiling: a.ceilingFor(from),
		Leading: a.local.Leading, Copying: a.copy.active() || a.local.Diverged, Strained: d.strain.strained(), Resting: a.local.CatchUpThrottled,
		Bystander: a.local.OutsideQuorum,
	}.encode())
}

// servable returns the range of entries that may be read for a peer.
func (a *Agent) servable() (first, last vsr.Index) {
	return a.log.First(), min(a.local.Stored, a.log.Last())
}

// lease keeps c for a peer, or a later checkpoint if c has already gone. If an
// earlier one is kept for another peer, this one copies without a lease, or from
// other donors, until its turn.
func (a *Agent) lease(from vsr.Slot, c storage.Checkpoint) {
	d, b := &a.donor, &a.donor.borrowers[from]
	if c == noCheckpoint || c.Base.Index > d.leased.Base.Index {
		b.leaseUntil = 0
		a.releaseLease()
		if c == noCheckpoint || d.leased != noCheckpoint {
			return
		}
		switch newest := a.state.Checkpoint; {
		case a.store.Pin(c):
			d.leased = c
		case newest.Base.Index > c.Base.Index && a.store.Pin(newest):
			d.leased = newest
		default:
			return
		}
	}
	b.leaseUntil = a.now + leaseTimeouts*a.config.Timeout
}

// KeepLogAfter returns the last entry that may be trimmed. While a peer is
// fetching, that is the checkpoint of a second or two ago, which makes a
// difference only if checkpoints follow each other within a few round trips.
func (a *Agent) KeepLogAfter() vsr.Index {
	if d := &a.donor; a.now < d.probedUntil {
		return d.recent[1]
	}
	return math.MaxUint64
}

// releaseLease lets the leased checkpoint go once nobody holds it.
func (a *Agent) releaseLease() {
	d := &a.donor
	if d.leased == noCheckpoint {
		return
	}
	for _, b := range d.borrowers {
		if a.now < b.leaseUntil {
			return
		}
	}
	a.store.Unpin(d.leased)
	d.leased = noCheckpoint
}

// ceilingFor returns a peer's equal share of the ceiling, or zero for no limit.
func (a *Agent) ceilingFor(to vsr.Slot) int64 {
	sharers := int64(1)
	for slot, b := range a.donor.borrowers {
		if vsr.Slot(slot) != to && a.now < b.activeUntil {
			sharers++
		}
	}
	return (lowest(a.config.MaxRate, int64(a.donor.reserve.limit)) + sharers - 1) / sharers
}

// lowest returns the stricter of two limits, where zero is none.
func lowest(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (a *Agent) setPace(to vsr.Slot, asked int64) {
	pace := lowest(asked, a.ceilingFor(to))
	if b := &a.donor.borrowers[to]; pace != b.pace {
		b.pace = pace
		a.host.Pace(to, pace)
	}
}

// serve answers a request with what read returns, on the Serve lane.
func (a *Agent) serve(to vsr.Slot, t ticket, read func() (header, data []byte, err error)) {
	b := &a.donor.borrowers[to]
	if b.reads >= maxQueuedReads {
		return
	}
	b.reads++
	b.activeUntil = a.now + restTime
	a.setPace(to, t.Rate)
	a.host.Go(work.Serve, func() func() {
		header, data, err := read()
		return func() {
			b.reads--
			switch {
			case err != nil && !isDamage(err) && !errors.Is(err, wal.ErrTrimmed) && !errors.Is(err, wal.ErrDamaged):
				a.host.Fail(err)
			case len(data) == 0:
				a.host.Send(to, header) // a refusal need not wait behind data
			default:
				a.donor.served += int64(len(data))
				a.host.SendBulk(to, header, data)
			}
		}
	})
}

func (a *Agent) onPieceRequest(from vsr.Slot, m pieceRequest) {
	a.serve(from, m.ticket, func() (header, data []byte, err error) {
		packed := false
		if m.Piece == tablePiece {
			data, err = a.blobs.ReadTable(m.Blob)
		} else if data, err = a.blobs.ReadChunk(m.Blob, m.Piece); err == nil {
			data, packed = a.donor.packer.pack(data, m.Rate)
		}
		return pieceReply{pieceRequest: m, Held: err == nil, Packed: packed}.header(), data, err
	})
}

func (a *Agent) onLogRequest(from vsr.Slot, m logRequest) {
	_, last := a.servable()
	last = min(last, m.Last)
	a.serve(from, m.ticket, func() (header, data []byte, err error) {
		data, err = a.readEntries(m.First, last, int(m.Bytes))
		return m.encode(kindLogReply), data, err
	})
}

// readEntries runs on the Serve lane. It returns a prefix of the range, joined.
func (a *Agent) readEntries(first, last vsr.Index, maxBytes int) (joined []byte, err error) {
	if first > last {
		return nil, nil
	}
	entries, err := a.log.Read(first, maxBytes)
	if err != nil {
		return nil, err
	}
	entries = entries[:min(len(entries), int(last-first+1))]
	joined = make([]byte, 0, sizeOf(entries))
	for _, e := range entries {
		joined = append(joined, e.Encoded()...)
	}
	return joined, nil
}
