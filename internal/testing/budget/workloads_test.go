package budget

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

const (
	accounts     = 10_000
	batchOps     = 100     // in each call, unless a workload says otherwise
	historyOps   = 100_000 // before a workload that needs history on disk
	callInterval = time.Millisecond
)

// A workload is a series of like calls. They go to the five replicas in turn, one at a time, so each write is one entry.
type workload struct {
	name       string
	calls, ops int // ops is for each call
	randomIDs  bool
	history    bool
	// Either write makes a write's next operation, or read makes a whole call.
	write func(*load) client.Op
	read  func(*load, *client.Client, func(error))
}

var workloads = []workload{
	{name: "transfers", calls: 500, ops: batchOps, history: true, write: (*load).transfer},
	{name: "random-ids", calls: 500, ops: batchOps, history: true, randomIDs: true, write: (*load).transfer},
	{name: "one-transfer", calls: 500, ops: 1, write: (*load).transfer},
	{name: "holds", calls: 300, ops: batchOps, write: (*load).holdOrPost},
	{name: "transactions", calls: 300, ops: batchOps, write: (*load).transaction},
	{name: "balances", calls: 200, ops: batchOps, read: (*load).balances},
	{name: "look-ups", calls: 200, ops: 10, history: true, randomIDs: true, read: (*load).lookups},
}

// A load makes a workload's calls, and checks their answers.
type load struct {
	workload
	*cluster
	clients []*client.Client
	random  *rand.Rand
	busy    *rand.Zipf // a few accounts take most payments

	callsMade int
	used      []client.ID // of every operation so far
	openHolds []client.ID // oldest first
}

// newLoad opens the accounts, writes any history, and warms up with the workload itself.
func newLoad(c *cluster, w workload) *load {
	l := &load{workload: w, cluster: c, clients: c.connect(), random: rand.New(rand.NewPCG(*seed, 0))}
	l.busy = rand.NewZipf(l.random, 1.1, 10, accounts-1)
	c.runFor(100 * time.Millisecond)
	const bulkOps = 1000
	opened := uint64(0)
	for range accounts / bulkOps {
		l.submit(bulkOps, func(*load) client.Op {
			opened++
			return client.Op{Kind: client.KindOpenAccount, ID: accountID(opened - 1), Currency: client.Currency{'E', 'U', 'R'}, Overdraft: client.Unlimited}
		})
	}
	for w.history && len(l.used) < historyOps {
		l.submit(bulkOps, (*load).transfer)
		c.runFor(bulkOps / batchOps * callInterval)
	}
	l.run(50)
	return l
}

// run makes some calls, and then lets the background work that they cause end.
func (l *load) run(calls int) {
	for range calls {
		if l.write != nil {
			l.submit(l.ops, l.write)
		} else {
			l.call(func(c *client.Client, done func(error)) { l.read(l, c, done) })
		}
	}
	l.runFor(100 * time.Millisecond)
}

// call starts a call on the next client, and runs the cluster for whole intervals until the call has been answered.
func (l *load) call(start func(*client.Client, func(error))) {
	answer := make(chan error, 1)
	start(l.clients[l.callsMade%len(l.clients)], func(err error) { answer <- err })
	l.callsMade++
	for l.runFor(callInterval); len(answer) == 0; {
		l.runFor(callInterval)
	}
	l.must(<-answer)
}

func (l *load) submit(count int, next func(*load) client.Op) {
	ops := make([]client.Op, count)
	for i := range ops {
		ops[i] = next(l)
	}
	l.call(func(c *client.Client, done func(error)) {
		c.SubmitAsync(time.Time{}, ops, func(receipts []client.Receipt, err error) {
			for _, r := range receipts {
				if r.Outcome != client.Applied || r.Duplicate {
					err = fmt.Errorf("an operation has the receipt %+v", r)
				}
			}
			done(err)
		})
	})
}

func accountID(number uint64) (id client.ID) {
	binary.BigEndian.PutUint64(id[:], (number+1)*0x9e3779b97f4a7c15)
	return id
}

// newID returns a UUIDv7, or a UUIDv4 if the workload has random ids.
func (l *load) newID() (id client.ID) {
	high := uint64(time.Now().UnixMilli())<<16 | 7<<12 | l.random.Uint64N(1<<12)
	if l.randomIDs {
		high = l.random.Uint64()&^(15<<12) | 4<<12
	}
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], 1<<63|l.random.Uint64()>>2)
	l.used = append(l.used, id)
	return id
}

func (l *load) leg() client.Leg {
	debit := l.busy.Uint64()
	credit := (debit + 1 + l.random.Uint64N(accounts-1)) % accounts
	return client.Leg{Debit: accountID(debit), Credit: accountID(credit), Amount: 1 + l.random.Int64N(100_000)}
}

func (l *load) transfer() client.Op {
	leg := l.leg()
	return client.Transfer{ID: l.newID(), Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount}.Op()
}

func (l *load) transaction() client.Op {
	return client.Transaction{ID: l.newID(), Legs: []client.Leg{l.leg(), l.leg(), l.leg()}}.Op()
}

// holdOrPost places holds until a thousand are open, and from then on posts the oldest for each new one.
func (l *load) holdOrPost() client.Op {
	id := l.newID()
	if len(l.openHolds) == 1000 {
		hold := l.openHolds[0]
		l.openHolds = l.openHolds[1:]
		return client.Resolve{ID: id, Hold: hold, Action: client.Post}.Op()
	}
	l.openHolds = append(l.openHolds, id)
	return client.Transaction{ID: id, Legs: []client.Leg{l.leg()}, Hold: &client.Hold{Expires: time.Now().Add(time.Hour)}}.Op()
}

func (l *load) balances(c *client.Client, done func(error)) {
	ids := make([]client.ID, l.ops)
	for i := range ids {
		ids[i] = accountID(l.busy.Uint64())
	}
	c.BalancesAsync(time.Time{}, ids, allFound[client.Account](done))
}

func (l *load) lookups(c *client.Client, done func(error)) {
	ids := make([]client.ID, l.ops)
	for i := range ids {
		ids[i] = l.used[l.random.IntN(len(l.used))]
	}
	c.LookupsAsync(time.Time{}, ids, allFound[client.Record](done))
}

func allFound[T any](done func(error)) func([]*T, uint64, error) {
	return func(results []*T, _ uint64, err error) {
		if slices.Contains(results, nil) {
			err = errors.New("a read did not find what was written")
		}
		done(err)
	}
}
