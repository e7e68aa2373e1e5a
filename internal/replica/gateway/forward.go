package gateway

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/stagetrace"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// A batch is requests that arrived close together, and that are sent and answered as one.
type batch struct {
	flow.Batch // its weight, and when its latest attempt was sent

	id        uint64
	kind      vsr.Kind
	requests  []request
	parts     [][]byte        // the requests' bodies
	checksum  ledger.Checksum // of the parts together
	count     int             // of operations
	surcharge ledger.Surcharge
	arrivedAt time.Duration
	expiresAt time.Duration   // when the gateway gives up: a lifetime after the batch began, or its latest request arrived, whichever is sooner
	queuedFor time.Duration   // the longest that any of its requests waited in a send queue
	since     ledger.Position // the earliest that any of its requests has, or zero; see [Write.Since]
	deadline  time.Duration   // the latest of its requests' deadlines
	charged   bool            // it counts against its tenants' shares
	closed    bool            // no more requests may join

	serial   uint64   // of the latest attempt; zero before the first
	view     vsr.View // of the latest attempt; zero if the batch must be sent in any view
	inFlight bool     // the latest attempt has had no answer
	inDoubt  bool     // an earlier attempt had no answer, and may yet commit

	lostSentAt time.Duration // when the first attempt that seemed lost in this view was sent; zero if none has
	recalledAt time.Duration // when the latest attempt was last recalled; zero if it has not been

	placement    Placement // of the last attempt that was proposed, if any
	placedSerial uint64    // of that attempt

	sinceCheck ledger.PositionCheck // of since

	queueBytes int // unanswered in the whole cluster when the latest attempt was sent
}

// maxJoinedBytes bounds a batch of several requests. The primary cannot divide a batch, and proposes one whatever its window. At 256 KiB,
// one batch deposed each very slow primary in turn (journal/bugs/stall-overload-deposes-every-slow-primary.md).
const maxJoinedBytes = 32 << 10

// isOpen reports whether more writes may join the batch, as far as they fit.
func (b *batch) isOpen() bool { return b.kind == vsr.KindOperations && b.serial == 0 && !b.closed }

// batchFor returns the batch that a request joins, which may be a new one.
// Writes with posts have batches of their own, because those wait at the primary for the members' clocks.
// Other writes may pass them, but a post passes no write, which might be its hold.
func (g *Gateway) batchFor(kind vsr.Kind, req *request) *batch {
	for _, b := range slices.Backward(g.batches) {
		if kind != vsr.KindOperations || !b.isOpen() {
			break
		}
		if b.HasPost == req.hasPost && b.Bytes+req.weight() <= maxJoinedBytes {
			return b
		}
		if passesPosts := b.HasPost && !req.hasPost; !passesPosts {
			break
		}
	}
	g.serial++
	b := &batch{Batch: flow.Batch{HasPost: req.hasPost}, id: g.serial, kind: kind, arrivedAt: g.host.Now(), charged: true}
	g.batches = append(g.batches, b)
	return b
}

// enqueue adds a request to a batch.
func (g *Gateway) enqueue(kind vsr.Kind, req request) {
	b := g.batchFor(kind, &req)
	b.requests = append(b.requests, req)
	b.parts = append(b.parts, req.ops)
	b.checksum = b.checksum.Extend(req.ops) ^ req.checksum.Syndrome(req.ops)
	b.Bytes += req.weight()
	b.surcharge = b.surcharge.Plus(req.surcharge)
	b.count += req.count
	b.lowerSince(&req)
	b.deadline = max(b.deadline, req.deadline)
	b.expiresAt = max(b.expiresAt, min(b.arrivedAt, req.arrivedAt)+g.tuning.BatchLifetime)
	b.queuedFor = max(b.queuedFor, req.queuedFor)
	g.shares.Add(req.tenant, req.weight())
	g.batched.Add(req.tenant, req.weight())
	g.unsent = true
}

// SendDue sends every batch that the current primary has not been sent, unless its callers have given up.
//
// A follower spaces its batches, so that they grow with load. But if piggyback is set, another
// frame is leaving anyway and sending costs next to nothing, so the batches go at once.
func (g *Gateway) SendDue(now time.Duration, state *vsr.State, piggyback bool) {
	if len(g.sendQueues) > 0 {
		g.releaseQueued(now)
	}
	if !g.unsent || !state.InTouch {
		return
	}
	free := state.Leading || piggyback
	if !free && now < g.NextForwardAt() {
		return
	}
	g.unsent = false
	g.lastSentAt = now

	g.abandon(ErrDeadline, func(b *batch) bool { return b.view != state.View && now >= b.deadline })

	// On the primary, sending can finish a batch at once, and so change g.batches.
	var due []*batch
	for _, b := range g.batches {
		if b.view != state.View {
			due = append(due, b)
		}
	}
	for _, b := range due {
		g.serial++
		b.inDoubt = b.inDoubt || b.inFlight
		b.inFlight = true
		b.serial = g.serial
		b.view = state.View
		g.charge(b, true)
		b.SentAt, b.recalledAt = now, 0
		b.queueBytes = g.shares.ClusterBytes()
		b.LogBytes = g.log(state).Bytes
		m := Forward{
			Attempt: Attempt{g.id, b.id, b.serial}, To: state.PrimaryIncarnation, View: b.view,
			Since: b.since, TimeLeft: b.deadline - now, Kind: b.kind, Count: b.count, Basis: basis(state),
			Checksum: b.checksumWithSince(), HasPost: b.HasPost, PostsBy: b.postsBy(), Surcharge: b.surcharge,
		}
		b.addAfters(&m)
		g.host.Forward(m, b.parts)
	}
}

// NextForwardAt returns the time before which a follower holds new batches back, unless they can join another frame.
func (g *Gateway) NextForwardAt() time.Duration {
	earlier := len(g.batches)
	if g.unsent {
		earlier--
	}
	return g.lastSentAt + flow.Spacing(earlier, g.tuning.ForwardSpacing)
}

// basis returns the [Forward.Basis]. A log that has an entry of the current view is a prefix of the primary's.
func basis(state *vsr.State) vsr.Point {
	if state.Head.View == state.View {
		return vsr.Point{}
	}
	return state.Commit
}

// OnNewView makes the next [Gateway.SendDue] send every unanswered batch to the new primary.
func (g *Gateway) OnNewView() {
	g.unsent = true
	for _, b := range g.batches {
		b.lostSentAt = 0
	}
}

// OnReconnect makes the next [Gateway.SendDue] send again what the old connection to the primary may
// have lost. A request for a checkpoint has no id to deduplicate it by, so it waits for a new view.
func (g *Gateway) OnReconnect() {
	for _, b := range g.batches {
		if b.inFlight && b.kind != vsr.KindCheckpoint {
			b.view = 0
			g.unsent = true
		}
	}
}

// resendOvertaken is fast retransmit. If a batch that was sent well after another has committed, the
// earlier batch or its answer may be lost. But answers also overtake each other on a full link, which a
// copy would load further. So the batch must have waited three times as long as the later one did.
func (g *Gateway) resendOvertaken(now time.Duration) {
	for _, b := range g.batches {
		overtaken := g.committedSentAt-b.SentAt > g.reorderWindow()
		seemsLost := b.inFlight && overtaken && now-b.SentAt > 3*g.committedIn
		if seemsLost && b.kind == vsr.KindOperations {
			g.host.Probe("overtaken batch is sent again")
			g.resendLost(b)
		}
	}
}

// OnResult takes in the primary's answer to an attempt.
func (g *Gateway) OnResult(now time.Duration, state *vsr.State, m Result) {
	i := slices.IndexFunc(g.batches, func(b *batch) bool { return b.id == m.Batch })
	if m.GatewayID != g.id || i < 0 {
		return
	}
	b := g.batches[i]

	superseded := m.Serial != b.serial
	mayBeForgotten := func(receipt ledger.Receipt) bool {
		isOld := receipt.Duplicate || receipt.Outcome == ledger.IDConflict // settings that this replica has yet to execute may drop it
		unguarded := receipt.Position < b.since || b.since == 0 && (isOld || g.host.DropsReceipts())
		return unguarded && receipt.Outcome != ledger.IDExpired
	}
	switch {
	case m.Verdict == Proposed:
		g.onProposed(b, m)
	case superseded && slices.ContainsFunc(m.Receipts, mayBeForgotten):
		// That id may be forgotten before the later attempt runs, which would then run it anew.
		g.host.Probe("answer that a later attempt may overturn is dropped")
	case m.Verdict == Committed && len(m.Receipts) == b.count:
		g.remove(i)
		g.complete(now, state, b, m.Receipts)
	case m.Verdict == Committed:
		// The number of receipts is wrong, so ignore the answer. The batch waits for a new view or its lifetime's end.
	case superseded:
		// A refusal of an earlier attempt says nothing about the latest, so the batch goes on waiting.
	case m.Verdict == NotPrimary && b.recalledAt != 0:
		g.host.Probe("recalled batch is sent again")
		b.inFlight = false
		g.resendLost(b)
	case m.Verdict == NotPrimary:
		b.inFlight = false // the batch waits for the next view
	case m.Latest != 0 && !b.inDoubt:
		g.refusePosts(i, m.Latest)
	case m.Verdict == NoSpace && b.surcharge.DiskBytes > 0 && len(b.requests) > 1 && !b.inDoubt:
		g.separateSurcharges(i)
	case m.Verdict == Stale && !b.inDoubt:
		g.remove(i)
		g.refuseStale(now, b)
	case m.Verdict == Stale:
		// An earlier attempt may have committed, so this refusal is not the whole truth.
		g.remove(i)
		g.fail(b, ErrUnknown)
	default:
		b.inFlight = false
		g.remove(i)
		g.fail(b, m.refusal())
	}
}

// separateSurcharges replaces batch i, which did not fit the disks and has certainly not run. Each request with a
// surcharge for the disk is sent again alone, so that no request is refused for another's. The requests keep their order.
func (g *Gateway) separateSurcharges(i int) {
	g.host.Probe("batch that does not fit is divided")
	g.replace(i, func(b *batch) {
		for n, req := range b.requests {
			if n > 0 && (req.surcharge.DiskBytes > 0 || b.requests[n-1].surcharge.DiskBytes > 0) {
				g.batches[len(g.batches)-1].closed = true
			}
			g.enqueue(b.kind, req)
		}
	})
}

// replace removes batch i, and puts in its place the batches that enqueueRest makes of its requests. Nothing joins those later.
func (g *Gateway) replace(i int, enqueueRest func(*batch)) {
	b := g.batches[i]
	g.remove(i)
	others := g.batches
	g.batches = nil
	enqueueRest(b)
	for _, rest := range g.batches {
		rest.closed = true
	}
	g.batches = slices.Insert(others, i, g.batches...)
}

// refuseStale deals with a stale batch that has certainly not run. It refuses the requests that
// made the batch stale, and sends the others again.
func (g *Gateway) refuseStale(now time.Duration, b *batch) {
	for _, req := range b.requests {
		switch {
		case req.since == b.since && req.whole != nil:
			g.host.Probe("request goes again, without the pre-check's receipts")
			g.enqueue(b.kind, *req.whole)
		case req.since == b.since:
			g.CountRefused(now, req.count, ErrStale)
			req.done(nil, ErrStale)
		default:
			g.enqueue(b.kind, req)
		}
	}
}

func (m *Result) refusal() error {
	if m.RevokesQuorum {
		return ErrRevokesQuorum
	}
	return refusals[m.Verdict]
}

// refusals gives the error for each verdict that ends a batch.
var refusals = map[Verdict]error{Overloaded: errPrimaryFull, NoSpace: ErrNoSpace, Late: ErrDeadline}

func (g *Gateway) remove(i int) {
	g.charge(g.batches[i], false)
	g.batches = slices.Delete(g.batches, i, i+1)
}

// complete hands out the receipts of a batch that has committed.
func (g *Gateway) complete(now time.Duration, state *vsr.State, b *batch, receipts []ledger.Receipt) {
	latency := b.queuedFor + now - b.arrivedAt
	g.admission.Answered(now, b.Batch, g.log(state))
	if b.SentAt >= g.committedSentAt {
		g.committedSentAt, g.committedIn = b.SentAt, now-b.SentAt
	}
	if g.pausedSince(now, b.SentAt) {
		g.resumedAt = now
	}
	g.committedAt = now
	g.worstLatency = max(g.worstLatency, latency)
	g.answeredWrite = g.answeredWrite || b.kind == vsr.KindOperations
	g.counters.Committed += int64(b.count)
	g.counters.CommitLatency.Observe(latency, b.count)
	for i := range receipts {
		if r := &receipts[i]; r.Outcome != ledger.Applied && int(r.Outcome) < len(g.counters.Declined) {
			g.counters.Declined[r.Outcome]++
		}
	}
	for _, req := range b.requests {
		if stagetrace.On && req.count > 0 && len(receipts) > 0 && !receipts[0].Duplicate {
			stagetrace.Put(stagetrace.Event{
				Kind: stagetrace.Request, Began: stagetrace.Ago(g.host.Now() - req.arrivedAt),
				Entry: uint64(b.placement.Entry.Index), Position: uint64(receipts[0].Position), Count: int32(req.count),
			})
		}
		req.done(receipts[:req.count:req.count], nil)
		receipts = receipts[req.count:]
	}
}

// fail ends a batch with a refusal, or with [ErrUnknown] if some attempt may have reached the log.
func (g *Gateway) fail(b *batch, refusal error) {
	if b.inFlight || b.inDoubt {
		refusal = ErrUnknown
		g.counters.Unknown += int64(b.count)
	} else {
		g.countRefused(b.count, refusal)
	}
	for _, req := range b.requests {
		req.done(nil, refusal)
	}
}

// abandon removes and fails the batches that match.
func (g *Gateway) abandon(refusal error, matches func(*batch) bool) {
	var failed []*batch
	g.batches = slices.DeleteFunc(g.batches, func(b *batch) bool {
		if matches(b) {
			failed = append(failed, b)
			return true
		}
		return false
	})
	for _, b := range failed {
		g.charge(b, false)
		g.fail(b, refusal)
	}
}
