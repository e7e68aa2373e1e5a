// Package client is the Go client of ledgerlog.
//
//	c, err := client.New(client.Options{Addresses: addresses, TLS: credentials})
//	...
//	receipt, err := c.Transfer(ctx, client.Transfer{ID: client.NewID(), Debit: alice, Credit: bob, Amount: 250})
//
// Share one [Client] among all goroutines. It holds one connection, to a near and
// ready replica, and merges concurrent calls into batches. When that replica
// fails it moves to another and sends again whatever was unanswered, which is
// safe because an operation's id makes it happen once. While it is busy it keeps
// a second connection open, and then moves within a few round trips.
//
// A write ends in one of three ways. It gets a [Receipt], whose outcome says what
// the ledger made of it. It fails with [ErrRefused], and certainly did not commit.
// Or it fails with [ErrUnknown], and submitting it again will tell.
//
// The operations of one call commit in the order given. Calls that overlap in
// time may commit in any order.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Options configure a [Client]. Only the addresses are required.
type Options struct {
	// Addresses are the replicas' client ports, as host:port.
	Addresses []string
	// InOrder prefers replicas as they are listed. Otherwise the client measures
	// the round trip to each, and picks at random among the nearest.
	InOrder bool

	// TLS holds the client's certificate and the cluster's authority; see
	// [LoadTLS]. Without it, only loopback addresses are accepted.
	TLS *tls.Config
	// AllowPlaintext accepts any address without TLS.
	AllowPlaintext bool
	// LogID is the log to use, as `ledgerlog init` printed it. The default is the
	// first that the client meets. Replicas of any other log are never used.
	LogID string

	// Timeout bounds a call that has no deadline. The default is 30 seconds.
	Timeout time.Duration
	// MaxPending bounds the operations that await an answer, and separately the
	// ids of each kind of read. Beyond it, calls fail at once with
	// [ErrOverloaded]. The default is 131,072.
	MaxPending int

	// Dial replaces the standard way to open a TCP connection.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// A Client talks to one cluster. It is safe for concurrent use.
//
// Calls gather in batches (batch.go), which wait in a queue (queue.go) until the link
// (link.go) wants them (pace.go). Which replica the link goes to is the subject of steer.go.
// One timer (clock.go) serves for deadlines and for steering. A single lock guards all of
// it, and no callback runs under it. The clients of one process take turns (crowd.go), and
// ask less of a replica that is late with its answers (backlog.go).
type Client struct {
	options Options
	crowd   *crowd
	life    context.Context // ends with Close
	end     context.CancelFunc
	alarm   chan struct{}       // tells navigate that its errand has changed
	http    func() *http.Client // for operators' calls

	// The instant until which a throttle has no room at all, unless a call ends. Under overload
	// most calls are refused, and would otherwise fight the answers for the lock.
	shutUntil [verbs]atomic.Int64

	mu       sync.Mutex
	logID    []byte
	replicas []*replica
	ranked   []*replica    // the same, best first
	link     *link         // takes new batches; nil if there is none
	spare    *link         // its successor, or its predecessor; often nil
	trouble  trouble       // what is wrong with the link
	obstacle error         // the latest reason that a call might be waiting
	changed  chan struct{} // closed and replaced when Connect should look again

	errand     errand
	navigating bool
	moves      int // in quick succession
	nextMove   instant

	queue       []*batch // unsent, oldest first
	open        [verbs]*batch
	pending     [verbs]int // operations or ids in live batches
	sequence    uint64     // of batches and of requests
	retryBudget int
	throttles   [verbs]throttle
	traffic     traffic
	gap         estimate        // how long it takes for the next answer to come
	latency     [verbs]estimate // and for a request to be answered

	timer  *time.Timer
	wakeAt instant // when the timer will fire, or never
}

const verbs = pb.Verb_VERB_READ_LOG + 1

// New returns a client, which connects in the background.
func New(options Options) (*Client, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	options.Timeout = cmp.Or(options.Timeout, 30*time.Second)
	options.MaxPending = cmp.Or(options.MaxPending, 1<<17)
	c := &Client{
		options:     options,
		alarm:       make(chan struct{}, 1),
		changed:     make(chan struct{}),
		trouble:     unlinked,
		errand:      errand{why: unlinked},
		navigating:  true,
		obstacle:    errors.New("no replica has answered yet"),
		retryBudget: firstRetryBudget,
		wakeAt:      never,
	}
	c.crowd, c.replicas = joinCrowd(options.Addresses)
	if !options.InOrder {
		shuffle(c.replicas)
	}
	c.rerank()
	c.timer = time.AfterFunc(time.Duration(never), c.tick)
	c.logID, _ = hex.DecodeString(options.LogID)
	c.life, c.end = context.WithCancel(context.Background())
	c.http = sync.OnceValue(c.newHTTPClient)
	go func() {
		if !options.InOrder && len(c.replicas) > 1 {
			c.startSurveys()
		}
		c.navigate()
	}()
	return c, nil
}

func (o *Options) check() error {
	if len(o.Addresses) == 0 {
		return errors.New("give the address of at least one replica")
	}
	for _, address := range o.Addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return fmt.Errorf("write each replica's address as host:port: %w", err)
		}
		if ip, _ := netip.ParseAddr(host); o.TLS == nil && !o.AllowPlaintext && host != "localhost" && !ip.IsLoopback() {
			return fmt.Errorf("%s is not a loopback address: give a certificate, or allow plain text explicitly", address)
		}
	}
	if id, err := hex.DecodeString(o.LogID); err != nil || len(id) != 0 && len(id) != 16 {
		return fmt.Errorf("log id %q is not 32 hexadecimal digits", o.LogID)
	}
	if o.Timeout < 0 || o.MaxPending < 0 {
		return errors.New("the timeout and the bound on pending operations cannot be negative")
	}
	return nil
}

// Connect waits until the client has a ready replica. Calls need not wait for it.
func (c *Client) Connect(ctx context.Context) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for {
		c.mu.Lock()
		ready, hopeless := c.link != nil && c.link.ready, c.hopeless()
		changed, obstacle := c.changed, c.obstacle
		c.mu.Unlock()
		switch {
		case ready:
			return nil
		case hopeless != nil:
			return hopeless
		case ctx.Err() != nil:
			return fmt.Errorf("%w: %w", ctx.Err(), obstacle)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// bound gives ctx the default deadline if it has none.
func (c *Client) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.options.Timeout)
}

func (c *Client) announce() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// Address returns the address of the replica in use, or "" if there is none.
func (c *Client) Address() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link == nil {
		return ""
	}
	return c.link.replica.address
}

// LogID returns the id of the log in use, or "" if the client has met none yet.
func (c *Client) LogID() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return hex.EncodeToString(c.logID)
}

// Close fails the calls that are under way and releases the connection.
func (c *Client) Close() error {
	c.mu.Lock()
	if c.life.Err() == nil {
		c.calmDown()
		c.crowd.leave()
	}
	c.end()
	c.drop(c.spare)
	c.drop(c.link)
	failed := c.failQueue(ErrClosed)
	c.timer.Stop()
	c.announce()
	c.mu.Unlock()
	failed.tell()
	c.http().CloseIdleConnections()
	return nil
}
