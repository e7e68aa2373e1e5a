package blackbox

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

const (
	goClients    = 4
	accountCount = 40     // few, so that transfers depend on each other
	registerBank = "bank" // pays the deposits into registers, and nothing else
)

// A load makes calls on a cluster, and records them. It is safe for concurrent use.
type load struct {
	began    time.Time
	deadline time.Duration // for an ordinary call

	goAPIs    []goAPI
	stock     [][]stockAPI // by slot
	intruders []stockAPI   // these have no right to write
	admin     *client.Client

	mutex  sync.Mutex
	record Record
	sent   []Op // the operations that may be retried, oldest first
}

// newLoad connects to replicas with the certificates that `ledgerlog certs` made.
// The foreign certificates are of another authority, for a cluster of the same name.
func newLoad(addresses []string, certs, foreignCerts string, deadline time.Duration) (*load, error) {
	writer, err1 := client.LoadTLS(certs, "write")
	reader, err2 := client.LoadTLS(certs, "read")
	admin, err3 := client.LoadTLS(certs, "admin")
	foreigner, err4 := client.LoadTLS(foreignCerts, "admin")
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		return nil, err
	}
	foreigner.VerifyConnection = nil // an intruder does not care whom it talks to
	anonymous := &tls.Config{InsecureSkipVerify: true}

	l := &load{deadline: deadline}
	for slot, address := range addresses {
		l.stock = append(l.stock, stockAPIs(slot, address, writer))
		for _, credentials := range []*tls.Config{reader, foreigner, anonymous, nil} {
			l.intruders = append(l.intruders, stockAPIs(slot, address, credentials)...)
		}
	}
	for range goClients {
		c, err := client.New(client.Options{Addresses: addresses, TLS: writer, MaxPending: 1 << 20})
		if err != nil {
			return nil, err
		}
		l.goAPIs = append(l.goAPIs, goAPI{c})
	}
	var err error
	l.admin, err = client.New(client.Options{Addresses: addresses, TLS: admin})
	return l, err
}

func (l *load) close() {
	for _, g := range l.goAPIs {
		_ = g.Close()
	}
	_ = l.admin.Close()
}

func (l *load) now() time.Duration { return time.Since(l.began) }

func (l *load) note(change func(*Record)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change(&l.record)
}

// call times a request, and records it. Only its deadline can end it early.
func (l *load) call(via fmt.Stringer, call Call, deadline time.Duration, request func(context.Context, *Call) error) Call {
	ctx, cancel := context.WithTimeout(context.Background(), deadline)
	defer cancel()
	call.Via, call.Sent = via.String(), l.now()
	err := request(ctx, &call)
	call.Done, call.Ending = l.now(), ending(err)
	if err != nil {
		call.Error = err.Error()
	}
	l.note(func(r *Record) { r.Calls = append(r.Calls, call) })
	return call
}

func (l *load) write(via submitter, ops []Op, deadline time.Duration) Call {
	return l.submit(via, Call{Ops: ops}, deadline)
}

func (l *load) submit(via submitter, call Call, deadline time.Duration) Call {
	return l.call(via, call, deadline, func(ctx context.Context, call *Call) (err error) {
		call.Receipts, err = via.submit(ctx, call.Ops)
		return err
	})
}

func (l *load) readBalance(via api, id string) Call {
	return l.call(via, Call{BalanceOf: id}, l.deadline, func(ctx context.Context, call *Call) (err error) {
		call.Account, call.ReadAt, err = via.balance(ctx, id)
		return err
	})
}

func (l *load) lookUp(via api, id string) {
	l.call(via, Call{LookupOf: id}, l.deadline, func(ctx context.Context, call *Call) (err error) {
		call.Found, call.ReadAt, err = via.lookup(ctx, id)
		return err
	})
}

func accountName(n int) string { return "a" + strconv.Itoa(n) }

// openAccounts opens accounts of every sort, so that transfers meet every outcome.
func (l *load) openAccounts() error {
	ops := []Op{{ID: registerBank, Currency: "EUR", Overdraft: unlimited}}
	for n := range accountCount {
		op := Op{ID: accountName(n), Currency: "EUR", Overdraft: []int64{unlimited, 0, 500}[n%3]}
		if n%10 == 9 {
			op.Currency = "USD"
		}
		ops = append(ops, op)
	}
	if call := l.write(l.goAPIs[0], ops, time.Minute); call.Ending != Answered {
		return fmt.Errorf("opening the accounts: %s", call.Error)
	}
	return nil
}

// A caller draws the calls of one goroutine.
type caller struct {
	*rand.Rand
	load       *load
	lastOpened string // an account whose opening may or may not have committed
}

func (c *caller) fork() *caller {
	return &caller{Rand: rand.New(rand.NewPCG(c.Uint64(), c.Uint64())), load: c.load}
}

func (c *caller) newID(prefix string) string { return prefix + strconv.FormatUint(c.Uint64(), 36) }

func pick[T any](c *caller, from []T) T { return from[c.IntN(len(from))] }

// anyAPI returns a Go client half of the time, and otherwise a stock client of any replica.
func (c *caller) anyAPI() api {
	if c.IntN(2) == 0 {
		return pick(c, c.load.goAPIs)
	}
	return pick(c, pick(c, c.load.stock))
}

func (c *caller) anyAccount() string {
	if c.lastOpened != "" && c.IntN(20) == 0 {
		return c.lastOpened
	}
	return accountName(c.IntN(accountCount + 1)) // the last of these is never opened
}

func (c *caller) newTransfer() Op {
	op := Op{ID: c.newID("t"), Debit: c.anyAccount(), Credit: c.anyAccount(), Amount: 1 + c.Int64N(1000)}
	switch c.IntN(100) {
	case 0:
		op.Debit, op.Credit, op.Amount = accountName(3*c.IntN(2)), accountName(3*c.IntN(3)), math.MaxInt64-c.Int64N(1000)
	case 1, 2:
		op.Memo = strings.Repeat("m", 1+c.IntN(1024))
	}
	return op
}

// oldOp returns an operation that was sent before. Each order of magnitude of age is equally likely.
func (c *caller) oldOp() Op {
	c.load.mutex.Lock()
	defer c.load.mutex.Unlock()
	sent := c.load.sent
	if len(sent) == 0 {
		return c.newTransfer()
	}
	return sent[len(sent)-int(math.Pow(float64(len(sent)), c.Float64()))]
}

// newBatch returns up to 12 operations. A third are retries, some with a changed body.
// Only half of the new ones may be retried later, because a retry would hide
// that a refused call had committed.
func (c *caller) newBatch() []Op {
	ops := make([]Op, max(1, c.IntN(16)-3))
	for i := range ops {
		draw := c.IntN(300)
		switch {
		case draw < 80:
			ops[i] = c.oldOp()
		case draw < 100:
			ops[i] = c.changed(c.oldOp())
		case draw < 103:
			c.lastOpened = c.newID("a")
			ops[i] = Op{ID: c.lastOpened, Currency: "EUR", Overdraft: c.Int64N(1000)}
		default:
			ops[i] = c.newTransfer()
		}
		if draw >= 100 && c.IntN(2) == 0 {
			c.load.note(func(*Record) { c.load.sent = append(c.load.sent, ops[i]) })
		}
	}
	return ops
}

// changed returns an operation with the same id and one other field redrawn.
func (c *caller) changed(op Op) Op {
	field := c.IntN(4)
	switch {
	case op.Currency != "":
		op.Overdraft++
	case field == 0:
		op.Debit = c.anyAccount()
	case field == 1:
		op.Credit = c.anyAccount()
	case field == 2:
		op.Amount = 1 + c.Int64N(1000)
	default:
		op.Memo = "changed"
	}
	return op
}

// callOnce makes one call of a kind that is drawn at random.
func (c *caller) callOnce() {
	l, draw := c.load, c.IntN(100)
	switch {
	case draw < 60:
		l.write(c.anyAPI(), c.newBatch(), l.deadline)
	case draw < 66: // an impatient caller leaves many outcomes unknown
		l.write(c.anyAPI(), c.newBatch(), time.Duration(1+c.IntN(10))*time.Millisecond)
	case draw < 82:
		l.readBalance(c.anyAPI(), c.anyAccount())
	case draw < 98:
		l.lookUp(c.anyAPI(), c.oldOp().ID)
	case draw < 99:
		l.submit(pick(c, l.intruders), Call{Ops: []Op{c.newTransfer()}, Forbidden: RolesHold}, l.deadline)
	default:
		ops := []Op{c.newTransfer(), c.newTransfer(), c.newTransfer()}
		ops[c.IntN(len(ops))].Amount = -c.Int64N(2)
		l.submit(c.anyAPI(), Call{Ops: ops, Forbidden: InvalidIsVoid}, l.deadline)
	}
}

// callAtRate starts calls at a steady rate, whether or not earlier ones have been
// answered. A fixed set of callers would all end up waiting for a frozen replica.
func (l *load) callAtRate(ctx context.Context, source *caller, perSecond int) {
	var calls sync.WaitGroup
	defer calls.Wait()
	idle := make(chan *caller, 64)
	ticks := time.NewTicker(time.Second / time.Duration(perSecond))
	defer ticks.Stop()
	for ctx.Err() == nil {
		<-ticks.C
		var next *caller
		select {
		case next = <-idle:
		default:
			next = source.fork()
		}
		calls.Go(func() {
			next.callOnce()
			select {
			case idle <- next:
			default:
			}
		})
	}
}

// burst sends 360,000 transfers at once, in 240 calls, and returns when all have ended.
func (l *load) burst(source *caller) {
	var calls sync.WaitGroup
	for range 240 {
		c := source.fork()
		calls.Go(func() {
			ops := make([]Op, 1500)
			for i := range ops {
				ops[i] = c.newTransfer()
			}
			l.write(pick(c, l.goAPIs), ops, 10*time.Second)
		})
	}
	calls.Wait()
}

// moveLimit sets max_accounts every second, to a little above or below the number of accounts.
func (l *load) moveLimit(ctx context.Context, c *caller) {
	for ctx.Err() == nil {
		var open int64
		for _, report := range l.admin.Status(ctx) {
			if report.Err == nil {
				open = max(open, report.Status.Accounts)
			}
		}
		change := LimitChange{Accounts: max(int(open), accountCount) - 10 + c.IntN(40), Sent: l.now()}
		err := l.admin.SetMaxAccounts(ctx, int64(change.Accounts))
		change.Done, change.Ending = l.now(), ending(err)
		l.note(func(r *Record) { r.Limits = append(r.Limits, change) })
		sleep(ctx, time.Second)
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
