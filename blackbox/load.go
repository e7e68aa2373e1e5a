package main

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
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

	paddedFactor = 3 // a padded write's patience is this many times the usual: longer than a replica may hold a write
)

// A load is a running workload.
type load struct {
	*Record
	endpoints   []endpoint
	admins      []endpoint            // the same, with the admin role; nil if the checker has no such certificate
	inUse       atomic.Pointer[[]int] // the endpoints at which there may be a process
	frontsInUse atomic.Pointer[[]int] // further endpoints, or nil
	run         string                // begins the name of each of this run's accounts
	seed        maphash.Seed
	first       uint64
	lanes       [lanes]atomic.Int64
	batches     atomic.Uint64
	recent      atomic.Pointer[Op]
	fresh       atomic.Int64  // when the latest write that has been acknowledged was first sent
	noSpace     atomic.Int64  // when a write was last refused for lack of space
	highest     atomic.Uint64 // a position that an answer gave a moment ago
	lull        atomic.Bool   // only the command line sends writes
	ownIDs      sync.Map      // of the operations that may name none of this run's accounts
	spans       sync.Map      // by the position of the cut that ends each
	ctx         context.Context
	stop        context.CancelFunc
	running     sync.WaitGroup
	tails       [3]reader // two by Tail, and one by ReadLog
}

func startLoad(r *Record, endpoints, admins []endpoint, inUse []int, alone bool) (*load, error) {
	l := &load{Record: r, endpoints: endpoints, admins: admins, run: fmt.Sprintf("%05x.", rand.N(1<<20)), seed: maphash.MakeSeed()}
	r.Shared = !alone
	l.use(inUse...)
	first := l.mark("first")
	if first.Answer != answered {
		return nil, fmt.Errorf("the cluster takes no writes: %s", first.Error)
	}
	l.first = first.Position
	l.recent.Store(&first.Op)

	l.ctx, l.stop = context.WithCancel(context.Background())
	for i := range roamers + 2*len(endpoints) {
		l.running.Go((&caller{load: l, at: i % len(endpoints), roams: i < roamers}).callAgainAndAgain)
	}
	l.running.Go(l.reconcile)
	l.running.Go(l.vary)
	l.running.Go(l.pay)
	l.running.Go(l.holdForLong)
	l.running.Go(l.audit)
	l.running.Go(l.askAboutThePast)
	l.running.Go(func() { r.watchClock(l.ctx) })
	for i := range l.tails {
		l.tails[i] = reader{Log: Log{Name: fmt.Sprint("tail ", i)}, next: l.first, from: l.anywhere, polls: i == 2, span: given(i == 0, span{})}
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

// entrances returns the endpoints at which calls may be made: replicas, and any fronts.
func (l *load) entrances() []int {
	return slices.Concat(*l.inUse.Load(), *cmp.Or(l.frontsInUse.Load(), new([]int)))
}

func (l *load) anywhere() int   { return pick(l.entrances()...) }
func (l *load) anyReplica() int { return pick(*l.inUse.Load()...) }

func pick[T any](choices ...T) T { return choices[rand.N(len(choices))] }

// finish stops the clients, and reads every balance and the whole log at every replica.
func (l *load) finish(limit time.Duration) {
	l.stop()
	l.running.Wait()
	l.note(able, "the load has ended")
	watch, endWatch := context.WithCancel(context.Background())
	l.running.Go(func() { l.watchClock(watch) })
	l.mark("last")
	l.expireWhileIdle()
	endWatch()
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
	readers := slices.Clone(l.tails[:])
	for _, at := range replicas {
		readers = append(readers, reader{Log: Log{Name: fmt.Sprint("replica ", at), Final: true, Began: l.now()}, next: l.first, from: func() int { return at }})
	}
	for _, r := range readers {
		l.running.Go(func() {
			if err := l.readOn(&r, last, limit); r.next <= last {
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
	return l.persist(ctx, single(write, opening(l.run+name, 0)), new(l.anywhere()))[0]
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
		l.persist(l.ctx, single(write, opening(l.account(lane, group, step), overdraft)), new(l.anywhere()))
	}
	return transferOf(l.account(lane, group, member), l.account(lane, group, (member+1+rand.N(groupSize-1))%groupSize), 1+rand.N[int64](overdraft)), group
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
					op := transferOf(fmt.Sprintf("%ss%x.0", l.run, number/64), fmt.Sprintf("%ss%x.1", l.run, number/64), 1)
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
		if calls[0].Answer == answered || calls[0].expired() || calls[0].Error == pb.Reason_REASON_NO_SPACE.String() || ctx.Err() != nil {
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
		wait *= paddedFactor
	}
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	if r.foreign {
		via = pick(viaStream, viaUpgrade)
	} else if via == "" {
		via = pick(viaGRPC, pick(viaGRPC, viaWeb), viaJSON, viaStream, viaUpgrade)
	}
	r.calls = slices.Clone(r.calls)
	start := l.now()
	e.send(ctx, via, &r)
	end, name := l.now(), fmt.Sprint(via, at)
	for i := range r.calls {
		c := &r.calls[i]
		c.Caller = e.caller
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
