// Package gateway takes the writes of one replica's clients, forwards them to the primary, and answers them.
// Every replica has a gateway, and the primary's own forwards to itself.
//
//	gateway.go   the way in; start reading here
//	admit.go     admission control: fair shares and deadlines
//	precheck.go  answers old retries from the local disk, before they reach the log
//	divide.go    lets a write's other calls go on meanwhile
//	sendqueue.go makes a burst wait here, where it delays only its own tenant
//	forward.go   batches requests, sends them, and handles the results
//	recall.go    asks the primary about a batch that may be lost
//	answer.go    finds a batch's receipts among those that this replica has computed
//	messages.go  what gateways and the primary say to each other
//
// A gateway runs on its replica's loop. It is given the time and the protocol's state as
// arguments, and does everything else through a [Host].
package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

const (
	// MaxRequestBytes bounds the encoded operations of one request.
	MaxRequestBytes = 2 << 20
	// BatchBytes is how much of the gateways' batches the primary joins into one entry. A larger request makes an entry by itself.
	BatchBytes = 256 << 10
)

// A Host is what a gateway needs from its replica. No method may block.
type Host interface {
	// Now reads the monotonic clock. It may be later than the "now" of the call in progress.
	Now() time.Duration
	// Forward sends a batch to the primary, with its body in parts. If this replica is the
	// primary, it may call [Gateway.OnResult] before it returns.
	Forward(m Forward, body [][]byte)
	// Report sends this gateway's usage to every other replica.
	Report(m Usage)
	// LookUp searches local history for operations, off the loop. It later calls done on the
	// loop, with a receipt for each operation. A zero receipt means that none is known.
	LookUp(ops []*ledger.Op, done func([]ledger.Receipt))
	// Vouch has two members search history for some claims, and calls done on the loop with their note, or with nil.
	Vouch(claims []ledger.Claim, done func(note []byte))
	// Applied returns the index of the last entry that this replica has executed.
	Applied() vsr.Index
	// DropsReceipts reports whether retain_ids is set, as far as this replica has executed the log.
	DropsReceipts() bool
	// FirstRemembered returns a position from which the cluster is likely to remember every id for a while.
	FirstRemembered() ledger.Position
	// UnexecutedBytes returns the size of the entries in memory that this replica has not executed.
	UnexecutedBytes() int64
	// WorkBytes returns the [ledger.Surcharge.WorkBytes] of all that this process has executed.
	WorkBytes() int64
	// Probe notes that a rare branch was reached.
	Probe(name string)
}

// Config describes a gateway's replica and cluster.
type Config struct {
	ID     uint64 // must differ in every process
	Tuning flow.Tuning
}

// A Gateway is a forwarding proxy with at-least-once delivery. It holds each write until that is
// answered, and sends the write again if the primary or the connection changes, or the write seems lost.
// That is harmless, because each operation's id is an idempotency key.
//
// It calls each write's callback exactly once. It reports a refusal only if no attempt can have
// reached the log, and otherwise [ErrUnknown].
type Gateway struct {
	host   Host
	tuning flow.Tuning
	id     uint64

	serial     uint64   // the last number given to a batch or an attempt
	batches    []*batch // unanswered, oldest first
	unsent     bool     // some batch may need sending
	lastSentAt time.Duration

	committedSentAt time.Duration // the latest time at which a batch that has committed was sent
	committedIn     time.Duration // how long that attempt took
	committedAt     time.Duration // when any batch last committed
	resumedAt       time.Duration // when the last pause ended; see [Gateway.pausedSince]

	sendQueues []*sendQueue
	batched    flow.FairQuota[flow.Tenant] // bytes in the batches that count against their tenants' shares

	admission  flow.Admission
	shares     flow.Shares
	early      earlyRefusals
	shedUntil  time.Duration // see [Gateway.RecentlyShed]
	reportedAt time.Duration // when usage was last due to be reported
	notAloneAt time.Duration // when this gateway last had room, or many others had none

	precheck precheck
	writers  recentWriters

	worstLatency  time.Duration // of any commit since the last tick
	answeredWrite bool          // since the last tick
	counters      status.Counters
}

// A Write is a client's request to commit operations.
type Write struct {
	Ops   []byte // valid operations, encoded one after another; the gateway keeps the slice
	Count int    // of operations
	// Starts is where the operations are in Ops, if they have been parsed.
	Starts ledger.Starts
	// Checksum is that of Ops, from as early as it is known. The primary refuses a write that no longer matches it.
	Checksum ledger.Checksum
	// Since, unless it is zero, lets the write run only while the cluster remembers every id from that position on.
	// Otherwise the write is refused with [ErrStale]. Without Since, an id that may be forgotten gets [ledger.IDInDoubt].
	Since ledger.Position
	// SinceCheck is the check word of Since. The primary refuses a write whose Since no longer matches it.
	SinceCheck ledger.PositionCheck
	// Unproven says that Since may be untrue of some operations. It can then refuse the write, but proves no id new.
	Unproven bool
	Tenant   flow.Tenant
	Writer   ledger.Writer // the replica adds it to Ops
	// More says that other calls follow at once, and then a flush. They can then share one turn of the loop, and one batch.
	More bool
	// Timeout is how long the caller will still wait. Zero means [flow.Tuning.BatchLifetime].
	Timeout time.Duration

	// Calls and Partial are optional, and let the calls that need no disk commit ahead of the others. Partial may then
	// be given their receipts before the write's answer, with zeros for the rest. An error concerns only that rest.
	Calls   ledger.Calls
	Partial func(Ticket, []ledger.Receipt)
	Ticket  Ticket
}

// Request returns the write's operations, and parses them unless the caller has.
func (w *Write) Request() ledger.Request {
	if len(w.Starts)+1 != w.Count {
		request := ledger.RequestOf(w.Ops, w.Checksum)
		request.Party = w.Writer.Party
		return request
	}
	return ledger.Request{Ops: w.Ops, Checksum: w.Checksum, Starts: w.Starts, Party: w.Writer.Party}
}

// A Ticket is the caller's own name for a write. It lets all writes share one [Write.Partial].
type Ticket [2]uint64

// SetSince changes Since and its check word. If the old value was corrupt, the write still fails its check.
func (w *Write) SetSince(since ledger.Position) {
	w.Since, w.SinceCheck = since, ledger.CheckOf(since)^w.SinceCheck.Syndrome(w.Since)
}

// A PreparedWrite is a write for which the work that needs no loop has been done.
type PreparedWrite struct {
	Write // with Ops in the log's short form
	// ArrivedAt is the time from which the write's timeout runs. It was read before Ops were shortened.
	ArrivedAt time.Duration
	// PossibleDuplicates are the operations that may be retries of old operations, in order.
	PossibleDuplicates []statemachine.PossibleDuplicate
	// MayRepeatImported has the places of a party's operations that the replica must look up in imported history, before it submits the write.
	MayRepeatImported []int
	// Answered, if set, has a receipt for each operation. One that is not zero is final, and its operation stays out of the log.
	Answered []ledger.Receipt
	// Surcharge is what the operations may cost beyond their size.
	Surcharge ledger.Surcharge
	// HasPost says that one of the operations posts a hold.
	HasPost bool
	// PostsBy is the earliest deadline of the open holds that the write posts, in Unix nanoseconds. Zero means unknown.
	PostsBy int64
}

// A request is a write, or the body of another kind of entry, on its way through the gateway.
type request struct {
	ops        []byte
	checksum   ledger.Checksum  // of ops
	count      int              // of operations
	surcharge  ledger.Surcharge // a part of a request keeps that of the whole
	tenant     flow.Tenant
	arrivedAt  time.Duration
	queuedFor  time.Duration   // in its tenant's send queue
	deadline   time.Duration   // after which no attempt may be proposed
	since      ledger.Position // see [Write.Since]
	sinceCheck ledger.PositionCheck
	unproven   bool // see [Write.Unproven]
	hasPost    bool
	postsBy    int64    // see [PreparedWrite.PostsBy]
	whole      *request // if only the pre-check's receipts have set since: the client's request, of which this is the rest
	done       func([]ledger.Receipt, error)
}

// weight returns the bytes that the request counts for in flow control.
func (r *request) weight() int { return len(r.ops) + r.surcharge.WorkBytes }

// without returns the rest of a request, given a receipt for each operation, which is zero unless that operation has its answer.
// The rest's receipts fill those zeros.
func (r request) without(answered []ledger.Receipt) request {
	isOpen := func(place int) bool { return answered[place] == ledger.Receipt{} }
	rest := r.filter(isOpen)
	rest.done = func(receipts []ledger.Receipt, err error) {
		if err != nil {
			r.done(nil, err)
			return
		}
		for place := range answered {
			if isOpen(place) {
				answered[place], receipts = receipts[0], receipts[1:]
			}
		}
		r.done(answered, nil)
	}
	return rest
}

func (g *Gateway) newRequest(w PreparedWrite, done func([]ledger.Receipt, error)) request {
	return request{
		ops:        w.Ops,
		checksum:   w.Checksum,
		count:      w.Count,
		surcharge:  w.Surcharge,
		tenant:     w.Tenant,
		arrivedAt:  w.ArrivedAt,
		deadline:   w.ArrivedAt + min(cmp.Or(w.Timeout, g.tuning.BatchLifetime), g.tuning.BatchLifetime),
		since:      w.Since,
		sinceCheck: w.SinceCheck,
		unproven:   w.Unproven,
		hasPost:    w.HasPost,
		postsBy:    w.PostsBy,
		done:       done,
	}
}

// New returns an empty gateway.
func New(config Config, host Host) *Gateway {
	g := &Gateway{
		host:      host,
		tuning:    config.Tuning,
		id:        config.ID,
		admission: flow.NewAdmission(config.Tuning),
		shares:    flow.NewShares(config.Tuning),
	}
	g.early.full.Store(new([]flow.Tenant))
	g.shares.Tick(0, g.admission.Limit())
	g.shares.SetWindow(g.admission.Window())
	return g
}

// Submit admits a write or refuses it as overloaded. It calls done with a receipt for each
// operation, or an error.
func (g *Gateway) Submit(now time.Duration, w PreparedWrite, done func([]ledger.Receipt, error)) {
	req := g.newRequest(w, done)
	if req.count > 0 {
		g.writers.add(req.tenant)
	}
	switch refusal := g.admit(now, &req); {
	case refusal != nil:
		g.refuse(now, req, refusal)
	case w.Answered != nil:
		g.enqueueWrite(req.without(w.Answered))
	case len(w.PossibleDuplicates) == 0:
		g.enqueueWrite(req)
	default:
		g.submitToPrecheck(now, req, &w)
	}
}

// SubmitEntry commits a change of settings, the empty write after one, or a request for a checkpoint.
// Those are small and rare, so admission control does not apply.
func (g *Gateway) SubmitEntry(kind vsr.Kind, body []byte, done func(error)) {
	w := PreparedWrite{Write: Write{Ops: body}, ArrivedAt: g.host.Now()}
	g.enqueue(kind, g.newRequest(w, func(_ []ledger.Receipt, err error) { done(err) }))
}

// RecentlyShed reports whether this replica has lately refused a write of its own accord, for overload.
func (g *Gateway) RecentlyShed(now time.Duration) bool { return now < g.shedUntil }

// ShedUntil returns the time until which [Gateway.RecentlyShed] holds.
func (g *Gateway) ShedUntil() time.Duration { return g.shedUntil }

// AnyBusy reports whether this gateway or another has lately refused a write as overloaded, or seen a standing queue.
func (g *Gateway) AnyBusy(now time.Duration) bool {
	return g.RecentlyShed(now) || g.admission.Saturated(now) || g.shares.AnyPeerBusy()
}

// Floods reports whether most of a cluster's other gateways are busy, and a tenant holds more than any other.
func (g *Gateway) Floods(t flow.Tenant, replicas int) bool {
	return t == g.shares.Largest() && !g.shares.MostPeersHaveRoom(replicas)
}

// UnansweredBytes returns the size of the writes that this gateway has admitted and not answered.
func (g *Gateway) UnansweredBytes() int { return g.shares.LocalBytes() }

// Idle reports whether every write has been answered.
func (g *Gateway) Idle() bool {
	return len(g.precheck.queue) == 0 && len(g.sendQueues) == 0 && len(g.batches) == 0
}

// Holds reports whether a batch of some kind is waiting for its answer.
func (g *Gateway) Holds(kind func(vsr.Kind) bool) bool {
	return slices.ContainsFunc(g.batches, func(b *batch) bool { return kind(b.kind) })
}

// Admission returns the admission controller, to which the replica reports its disk's latency.
func (g *Gateway) Admission() *flow.Admission { return &g.admission }

// WorstLatency returns the longest that any commit took since the last tick, or zero if there was none.
func (g *Gateway) WorstLatency() time.Duration { return g.worstLatency }

// AnsweredWrite reports whether a write has had its receipts since the last tick. Other entries do not count, since
// they are answered without a peer's confirmation.
func (g *Gateway) AnsweredWrite() bool { return g.answeredWrite }

// Counters returns the counters of writes. The other counters are zero.
func (g *Gateway) Counters() status.Counters { return g.counters }

// CountCommitted counts retries that the replica answered without the gateway.
func (g *Gateway) CountCommitted(count int) { g.counters.Committed += int64(count) }

// A Route is the state of the way from a gateway to a quorum.
type Route struct {
	Heartbeat time.Duration // the interval between the primary's heartbeats

	// Lost says that no primary has been heard for an election timeout.
	Lost bool
	// LeastRTT and LatestRTT are the network's part in a commit, if Measured is set.
	// See [flow.Admission.ObserveRoundTrip].
	Measured            bool
	LeastRTT, LatestRTT time.Duration
}

// Tick runs the gateway's timers.
func (g *Gateway) Tick(now time.Duration, state *vsr.State, route Route) {
	g.worstLatency, g.answeredWrite = 0, false
	g.tickPrecheck(now)
	if state.InTouch {
		g.tickAdmission(now, state, route)
	}
	g.abandon(ErrNotReady, func(b *batch) bool { return route.Lost || now > b.expiresAt })
	g.tickSendQueues(now, route.Lost)
	g.resendOvertaken(now)
	g.recallUnplaced(now, state, route)
	g.discountOverdue(now, state)
	g.tickShares(now, state.Membership.Members.Len())
}

func (g *Gateway) tickAdmission(now time.Duration, state *vsr.State, route Route) {
	if route.Measured {
		g.admission.ObserveRoundTrip(route.LeastRTT, route.LatestRTT, g.RecentlyShed(now))
	}
	log := g.log(state)
	if len(g.batches) > 0 && g.batches[0].view == state.View {
		g.admission.Unanswered(now, g.batches[0].Batch, log)
	}
	if len(g.batches) == 0 && !state.MustPull {
		g.admission.Idle(now, log)
	}
	g.admission.Tick(log.Bytes, !state.MustPull)
}

// discountOverdue deals with batches that have gone unanswered for much longer than the cluster's
// queue explains, though the primary is in touch.
//
// Such a batch may be in a queue on this replica's own link, so it is not sent again, and the admission
// limit drops to its minimum. But the batch may have been lost, and only the answer to a later batch can
// show that. So its bytes stop counting against the limit, which lets a few more writes through.
//
// A batch that awaits a quorum is neither on that link nor lost. If nothing commits, it has met a pause, and so have all later batches.
func (g *Gateway) discountOverdue(now time.Duration, state *vsr.State) {
	paused := now-g.admission.ProgressedAt() >= g.tuning.BatchOverdue
	for _, b := range g.batches {
		if !state.InTouch || b.view != state.View || paused && b.awaitsQuorum(state) {
			break
		}
		if b.charged && now-b.SentAt <= g.overdueAfter(now, b) {
			break
		}
		g.admission.Reset()
		g.charge(b, false)
	}
}

// awaitsQuorum reports whether the batch's latest attempt has reached this replica's log, and has not committed.
func (b *batch) awaitsQuorum(state *vsr.State) bool {
	index := b.placement.Entry.Index
	return b.placedSerial == b.serial && state.Commit.Index < index && index <= state.Head.Index
}

// overdueAfter returns the longest wait of a batch that the cluster's queue explains. While a long
// queue drains, what counts is the queue that the batch joined, and not what is left of it.
func (g *Gateway) overdueAfter(now time.Duration, b *batch) time.Duration {
	if now-g.admission.ProgressedAt() >= g.tuning.BatchOverdue {
		return g.tuning.BatchOverdue
	}
	return max(g.tuning.BatchOverdue, 2*g.admission.TimeToCommit(max(b.queueBytes, g.shares.ClusterBytes())))
}

// log describes this replica's log to admission control, which counts work as it does in a request's weight.
func (g *Gateway) log(state *vsr.State) flow.Log {
	notReady := max(state.UncommittedBytes, state.UnwrittenBytes) // these wait for an earlier stage
	return flow.Log{Bytes: replicatedBytes(state) + g.host.WorkBytes(), UnexecutedBytes: max(g.host.UnexecutedBytes()-notReady, 0)}
}

// replicatedBytes returns the length of the log that is known to have reached followers' disks.
// Entries go on arriving while disks pause, and counting those would make the pause look like a queue.
func replicatedBytes(state *vsr.State) int64 {
	if state.Leading {
		return state.AppendedBytes - state.UncommittedBytes
	}
	return state.AppendedBytes - state.UnwrittenBytes
}

// FailAll fails every unanswered write.
func (g *Gateway) FailAll() {
	for _, q := range g.leavePrecheck(anyRequest) {
		g.enqueueUnanswered(q)
	}
	g.refuseQueued(g.host.Now(), ErrNotReady, func(*request) bool { return true })
	g.abandon(ErrNotReady, func(*batch) bool { return true })
}
