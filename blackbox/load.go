package main

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

const (
	roamers   = 16  // clients that fail over, besides two that stay with each endpoint
	lanes     = 8   // groups of accounts in use at a time
	groupSize = 3   // accounts, which trade only with each other
	groupOps  = 200 // before a lane moves to a new group
	overdraft = 100 // and the largest amount, so that outcomes depend on order
	patience  = time.Second
	pause     = 20 * time.Millisecond // after a failed attempt
)

// A load is a running workload.
type load struct {
	*Record
	endpoints []endpoint
	inUse     atomic.Pointer[[]int] // the endpoints at which there may be a process
	run       string                // begins the name of each of this run's accounts
	seed      maphash.Seed
	first     uint64
	lanes     [lanes]atomic.Int64
	batches   atomic.Uint64
	recent    atomic.Pointer[Op]
	fresh     atomic.Int64  // when the latest write that has been acknowledged was first sent
	noSpace   atomic.Int64  // when a write was last refused for lack of space
	highest   atomic.Uint64 // a position that an answer gave a moment ago
	lull      atomic.Bool   // only the command line sends writes
	ctx       context.Context
	stop      context.CancelFunc
	running   sync.WaitGroup
	tails     [2]reader
}

func startLoad(r *Record, endpoints []endpoint, inUse []int) (*load, error) {
	l := &load{Record: r, endpoints: endpoints, run: fmt.Sprintf("%05x.", rand.N(1<<20)), seed: maphash.MakeSeed()}
	l.use(inUse...)
	first := l.mark("first")
	if first.Answer != answered {
		return nil, fmt.Errorf("the cluster takes no writes: %s", first.Error)
	}
	l.first = first.Position
	l.recent.Store(&first.Op)

	l.ctx, l.stop = context.WithCancel(context.Background())
	for i := range roamers + 2*len(endpoints) {
		l.running.Go(func() { l.client(i%len(endpoints), i < roamers) })
	}
	l.running.Go(l.reconcile)
	l.running.Go(func() { r.watchClock(l.ctx) })
	for i := range l.tails {
		l.tails[i] = reader{Log: Log{Name: fmt.Sprint("tail ", i)}, next: l.first, from: l.anywhere}
		l.running.Go(func() { _ = l.read(l.ctx, &l.tails[i], ^uint64(0)) }) // finish reads on, and reports what is missing
	}
	for at, e := range endpoints {
		l.running.Go(func() {
			for was := "silent"; l.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				if at > twin && !slices.Contains(*l.inUse.Load(), at) {
					continue
				}
				if is := e.standing().Role; is != was {
					l.note(role, "process %d is %s", at, is)
					was = is
				}
			}
		})
	}
	return l, nil
}

func (l *load) use(endpoints ...int) { l.inUse.Store(new(slices.Clone(endpoints))) }

func (l *load) anywhere() int { return pick(*l.inUse.Load()...) }

func pick[T any](choices ...T) T { return choices[rand.N(len(choices))] }

func newID() string {
	return fmt.Sprintf("%08x-%04x-4%03x-8%03x-%012x", rand.Uint32(), rand.N(1<<16), rand.N(1<<12), rand.N(1<<12), rand.N[int64](1<<48))
}

// finish stops the clients, and reads every balance and the whole log at every replica.
func (l *load) finish(limit time.Duration) {
	l.stop()
	l.running.Wait()
	l.note(able, "the load has ended")
	l.mark("last")
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	replicas := *l.inUse.Load()
	l.Replicas = len(replicas)
	for _, at := range replicas {
		for lane := range lanes {
			l.running.Go(func() {
				for group := range l.lanes[lane].Load()/groupOps + 1 {
					for l.attempt(request{calls: l.balances(lane, group)}, viaStream, at)[0].Answer != answered {
						if ctx.Err() != nil {
							l.note(broken, "replica %d gave no balance for %s", at, l.account(lane, group, 0))
							return
						}
					}
				}
			})
		}
	}
	l.running.Wait()
	var last uint64
	for _, c := range l.Calls {
		last = max(last, c.Position)
	}
	ctx, cancel = context.WithTimeout(context.Background(), limit)
	defer cancel()
	readers := slices.Clone(l.tails[:])
	for _, at := range replicas {
		readers = append(readers, reader{Log: Log{Name: fmt.Sprint("replica ", at), Final: true, Began: l.now()}, next: l.first, from: func() int { return at }})
	}
	for _, r := range readers {
		l.running.Go(func() {
			if err := l.read(ctx, &r, last); r.next <= last {
				r.Faults = append(r.Faults, fmt.Sprintf("it gave nothing from position %d to %d: %v", r.next, last, err))
			}
			add(l.Record, &l.Logs, r.Log)
		})
	}
	l.running.Wait()
}

func (l *load) mark(name string) Call {
	ctx, cancel := context.WithTimeout(context.Background(), resumeLimit)
	defer cancel()
	return l.persist(ctx, single(write, Op{ID: l.run + name}), new(l.anywhere()))[0]
}

func single(kind string, op Op) request { return request{calls: []Call{{Kind: kind, Op: op}}} }

func (l *load) account(lane int, group int64, member int) string {
	return fmt.Sprintf("%s%x.%d", l.run, group*lanes+int64(lane), member)
}

func (l *load) balances(lane int, group int64) (calls []Call) {
	for member := range groupSize {
		calls = append(calls, Call{Kind: balance, Op: Op{ID: l.account(lane, group, member)}})
	}
	return calls
}

// transfer makes up a transfer in a lane's present group. The first few steps in a group open its accounts.
func (l *load) transfer(lane int) (op Op, group int64) {
	n := l.lanes[lane].Add(1) - 1
	group, step, member := n/groupOps, int(n%groupOps), rand.N(groupSize)
	if step < groupSize {
		l.persist(l.ctx, single(write, Op{ID: l.account(lane, group, step), Amount: overdraft}), new(l.anywhere()))
	}
	return Op{newID(), l.account(lane, group, member), l.account(lane, group, (member+1+rand.N(groupSize-1))%groupSize), 1 + rand.N[int64](overdraft)}, group
}

// client makes calls at one replica. If it roams, it sends most writes until it has a receipt; if not, it gives up.
func (l *load) client(at int, roams bool) {
	var acknowledged []Op
	var sentAt []time.Duration
	for ; l.ctx.Err() == nil; time.Sleep(rand.N(2 * pause)) {
		began := l.now()
		for l.Retention > 0 && len(sentAt) > 0 && sentAt[0] < began-l.Retention/3 { // a frozen replica may delay a retry further
			acknowledged, sentAt = acknowledged[1:], sentAt[1:]
		}
		if l.lull.Load() {
			continue
		}
		inUse := slices.Contains(*l.inUse.Load(), at)
		if roams && (!inUse || rand.N(200) == 0) {
			at = l.anywhere()
		} else if !inUse {
			continue
		}
		lane := rand.N(lanes)
		op, group := l.transfer(lane)
		old := *l.recent.Load()
		if len(acknowledged) > 0 {
			old = pick(acknowledged...)
		}

		var calls []Call
		switch draw := rand.N(100); {
		case draw < 22:
			calls = l.attempt(single(balance, Op{ID: op.Debit}), "", at)
		case draw < 24:
			calls = l.attempt(request{calls: l.balances(lane, group)}, pick(viaStream, viaUpgrade), at)
		case draw < 32:
			calls = l.attempt(single(lookup, Op{ID: pick(l.recent.Load().ID, old.ID)}), "", at)
		case draw < 34:
			both := []Call{{Kind: lookup, Op: Op{ID: l.recent.Load().ID}}, {Kind: lookup, Op: Op{ID: old.ID}}}
			calls = l.attempt(request{calls: both}, pick(viaStream, viaUpgrade), at)
		case draw < 40 && len(acknowledged) > 0:
			calls = l.attempt(single(write, old), "", at)
		case draw < 41 && len(acknowledged) > 0:
			old.Amount++
			l.attempt(single(conflict, old), "", at)
			continue
		case draw == 41 || draw == 42:
			other, _ := l.transfer(lane)
			r := request{calls: []Call{{Kind: spoilt, Op: op}, {Kind: spoilt, Op: other}}, invalid: draw == 41, foreign: draw == 42}
			l.attempt(r, "", at)
			continue
		default:
			l.recent.Store(&op)
			r := single(write, op)
			if rand.N(6) == 0 {
				r = l.batch(op, lane, acknowledged)
			} else if rand.N(3) == 0 {
				r.after = new(l.highest.Load())
			}
			if rand.N(15) == 0 { // the same request, at two replicas at once
				l.running.Go(func() { l.attempt(r, "", l.anywhere()) })
			}
			if hurried := r; rand.N(4) == 0 { // sent once, so that a refusal is the last word
				hurried.deadline = time.Millisecond << rand.N(10)
				calls = l.attempt(hurried, "", at)
			} else if roams {
				calls = l.persist(l.ctx, r, &at)
			} else {
				calls = l.attempt(r, "", at)
			}
			if calls[0].Answer == answered {
				acknowledged, sentAt = append(acknowledged, op), append(sentAt, began)
			}
		}
		if roams && calls[0].Answer != answered {
			at = l.anywhere()
		}
	}
}

// batch begins with a new transfer. Among further new ones it has repeats, old retries and conflicts.
func (l *load) batch(first Op, lane int, acknowledged []Op) request {
	number := l.batches.Add(1)
	calls := []Call{{Kind: write, Op: first, Batch: number}}
	for i := range 1 + rand.N(6) {
		switch draw := rand.N(10); {
		case draw == 0:
			calls = append(calls, Call{Kind: write, Op: first})
		case draw == 1 && len(acknowledged) > 0:
			calls = append(calls, Call{Kind: write, Op: pick(acknowledged...)})
		case draw == 2 && len(acknowledged) > 0:
			changed := pick(acknowledged...)
			changed.Amount++
			calls = append(calls, Call{Kind: conflict, Op: changed})
		default:
			op, _ := l.transfer(pick(lane, rand.N(lanes)))
			calls = append(calls, Call{Kind: write, Op: op, Batch: number, Index: i + 1})
		}
	}
	return request{calls: calls}
}

// surge adds clients with another certificate, until stop is called. Each sends a padded batch in every period, once,
// and has deadlines if it is hurried. The record has the first and the last transfer of each batch.
func (l *load) surge(from []endpoint, clients, kilobytes int, period time.Duration, hurried bool) (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	for range clients {
		l.running.Go(func() {
			for time.Sleep(rand.N(period)); ctx.Err() == nil; {
				if l.lull.Load() {
					time.Sleep(period)
					continue
				}
				next, number := time.Now().Add(period), l.batches.Add(1)
				r := request{padding: kilobytes}
				for i := range 2 { // between accounts that are never opened
					op := Op{newID(), fmt.Sprintf("%ss%x.0", l.run, number/64), fmt.Sprintf("%ss%x.1", l.run, number/64), 1}
					r.calls = append(r.calls, Call{Kind: write, Op: op, Batch: number, Index: i})
				}
				if hurried {
					r.deadline = 25 * time.Millisecond << rand.N(7)
				}
				at := l.anywhere()
				l.attemptAt(from[at], r, "", at)
				time.Sleep(time.Until(next))
			}
		})
	}
	return cancel
}

func (l *load) persist(ctx context.Context, r request, at *int) []Call {
	for sent := l.now(); ; *at = l.anywhere() {
		calls := l.attempt(r, "", *at)
		if calls[0].Answer == answered {
			l.fresh.Store(max(l.fresh.Load(), int64(sent)))
		}
		if calls[0].Answer == answered || calls[0].Error == pb.Reason_REASON_NO_SPACE.String() || ctx.Err() != nil {
			return calls
		}
	}
}

func (l *load) attempt(r request, via string, at int) []Call {
	calls := l.attemptAt(l.endpoints[at], r, via, at)
	if calls[0].Answer != answered {
		time.Sleep(pause)
	}
	return calls
}

// attemptAt sends a request once, in any way if via is empty, and records its calls.
func (l *load) attemptAt(e endpoint, r request, via string, at int) []Call {
	calls := l.exchange(e, r, via, at)
	add(l.Record, &l.Calls, calls...)
	return calls
}

// exchange is attemptAt without the record.
func (l *load) exchange(e endpoint, r request, via string, at int) []Call {
	wait := cmp.Or(r.patience, patience)
	if r.padding > 0 {
		wait *= 3 // longer than a replica may hold a write
	}
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	if r.foreign {
		via = pick(viaStream, viaUpgrade)
	} else if via == "" {
		via = pick(viaGRPC, viaGRPC, viaJSON, viaStream, viaUpgrade)
	}
	r.calls = slices.Clone(r.calls)
	start := l.now()
	e.send(ctx, via, &r)
	end, name := l.now(), fmt.Sprint(via, at)
	for i := range r.calls {
		c := &r.calls[i]
		c.Via, c.Start, c.End, c.Deadline = name, start, end, r.deadline
	}
	if r.calls[0].Error == pb.Reason_REASON_NO_SPACE.String() {
		l.noSpace.Store(int64(end))
	}
	if c := r.calls[0]; c.Answer == answered && c.Position > l.highest.Load() {
		l.highest.Store(c.Position)
	}
	return r.calls
}

// A reader tails the log, and resumes at the endpoint that from gives every few seconds.
type reader struct {
	Log
	from         func() int
	next, digest uint64
	logID        string
}

// read goes on up to last. A replica's final log begins again where the replica says that its history does.
func (l *load) read(ctx context.Context, r *reader, last uint64) (err error) {
	for ; r.next <= last && ctx.Err() == nil; time.Sleep(pause) {
		turn, cancel := context.WithTimeout(ctx, 3*time.Second)
		var stream pb.LedgerService_TailClient
		stream, err = l.endpoints[r.from()].grpc.Tail(turn, &pb.TailRequest{From: r.next, LogId: r.logID})
		for err == nil && r.next <= last {
			var page *pb.TailResponse
			page, err = stream.Recv()
			for _, record := range page.GetRecords() {
				r.logID = page.LogId
				if r.next > last {
					break
				}
				if record.Position != r.next {
					r.Faults = append(r.Faults, fmt.Sprintf("position %d came in place of %d", record.Position, r.next))
				}
				entry := entryOf(record)
				r.next, r.digest = entry.Position+1, r.digest*31+maphash.Comparable(l.seed, entry)
				if strings.HasPrefix(entry.Op.account(), l.run) {
					r.Entries, r.Digests, r.digest = append(r.Entries, entry), append(r.Digests, r.digest), 0
				}
			}
		}
		cancel()
		if r.Final && failureOf(err).GetReason() == pb.Reason_REASON_EXPIRED {
			r.Oldest, r.Began, r.Entries, r.Digests = failureOf(err).Oldest, l.now(), nil, nil
			r.next = r.Oldest
		}
	}
	return err
}
