// Package client is the Go client of ledgerlog.
//
//	c, err := client.New(client.Options{Addresses: addresses, TLS: credentials})
//	...
//	receipt, err := c.Transfer(ctx, client.Transfer{ID: client.NewID(), Debit: alice, Credit: bob, Amount: 250})
//
// Create one [Client] and share it among all goroutines. The client connects to a near replica
// that is ready, and merges concurrent calls into batches.
//
// Besides transfers, the ledger has [Transaction] for legs that apply together, [Hold] and [Resolve]
// for reservations, [Amend] for limits and blocks, and [Client.Cut] for the books at one position.
//
// # How a write ends
//
// Every operation has an [ID], which is its idempotency key: an operation takes effect at
// most once, however often and however late it is sent. A write ends in one of
// three ways:
//
//   - It returns a [Receipt]. The operation is committed, and the receipt's [Outcome] says
//     whether the ledger applied it or declined it.
//   - It fails with [ErrRefused]. Nothing that this call sent has committed, or ever will.
//   - It fails with [ErrUnknown]. The operation may have committed. Submit it again, with the
//     same id and the same body, to learn its outcome. If the error also matches [ErrIDExpired]
//     or [ErrIDInDoubt], the cluster no longer knows that outcome.
//
// The operations of one call commit in the order given. Calls that overlap in time may commit
// in any order.
//
// # Failover and overload
//
// When its replica fails, the client switches to another and sends the unanswered requests
// again, until each call's deadline. A busy client keeps a spare connection open. It sends a request
// that is overdue there too, and goes on with the replica that answers first.
//
// Each request tells the replica its deadline, and the replica refuses what it could not answer in
// time. When the cluster is overloaded, the client retries only within a budget, and then fails
// calls with [ErrRefused] and [ErrOverloaded]. Back off before you make such a call again.
// A cluster that has paused, and committed nothing for 0.6 s, is given time to catch up: the client
// then holds refused calls and sends them again, until about a second before their deadlines. It does the same
// for one to five seconds of refusals, while no more calls wait than the cluster had lately answered in three seconds.
package client

// For readers of the code: calls.go turns each call into bytes, and hands it to the batcher
// (batcher.go). The batcher gathers calls into batches (batch.go), and sends those on a stream
// (stream.go). Package clientflow decides when a batch is sent, retried or refused, and package
// balancer decides which replica the stream goes to.

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/client/internal/balancer"
	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// Options configure a [Client]. Only the addresses are required.
type Options struct {
	// Addresses are the replicas' client ports, or fronts, as host:port. A client that is given a front learns of the others,
	// and keeps connections to two of them, which it picks at random in the nearest site.
	Addresses []string
	// FixedAddresses keeps the client to Addresses, for example behind a proxy. By default the client
	// also uses the addresses of replicas that are later added or moved, which the cluster tells it.
	//
	// Gain: the client never dials an address that it was not given. The gain was not measured.
	// Off because the client would not follow replicas that are added or moved.
	// Turn it on if the replicas' own addresses are out of reach, or to observe one replica.
	// No journal entry covers it; see docs/membership.md.
	FixedAddresses bool
	// InOrder makes the client prefer replicas in the order of Addresses. By default the client
	// measures the round trip to each replica, and picks at random among the nearest.
	//
	// Gain: the caller chooses the replica, and the client makes no connections to measure round trips. The gain
	// was not measured.
	// Off because the client would not find the nearest replica by itself, and clients with the same list would
	// all prefer the same replica.
	// Turn it on if you know which replicas are nearest, and vary the order among your clients.
	// No journal entry records the choice of default.
	// journal/bugs/client-new-clients-measure-replicas-to-a-standstill.md describes the measuring that InOrder
	// turns off.
	InOrder bool
	// KeepSpare makes even a quiet client keep a second connection open, to another replica. It
	// then fails over without a TLS handshake. That matters when thousands of clients lose one
	// replica at once. It doubles the connections that the replicas must hold.
	//
	// Gain: when a replica with 8,000 clients was killed, the worst second's p99 was 230 to 320 ms (one run),
	// against 2.3 to 4.7 s without spares (three runs).
	// Off because each replica then held 16,000 connections, close to the default of max_connections, and p99
	// before the kill was about 35 ms instead of about 20.
	// Turn it on if thousands of quiet clients share a replica, and a failover of seconds is too slow. Check
	// max_connections first.
	// Journal: journal/spares-for-quiet-clients.md.
	KeepSpare bool
	// UseFronts makes a client that is given only replicas move to the fronts that may speak for it, as if it had been
	// given one. It goes back to the replicas while no front serves.
	//
	// Gain: a crowd of quiet clients does not notice a replica's failure.
	// Off because a client that batches many calls is served more cheaply by a replica, and fronts may be out of its reach.
	// Turn it on in a program of which thousands of copies run.
	// Journal: journal/fronts-have-limited-trust.md.
	UseFronts bool

	// TLS holds the client's certificate and the cluster's certificate authority; see [LoadTLS].
	// If TLS is nil, [New] accepts only loopback addresses.
	TLS *tls.Config
	// AllowPlaintext makes [New] accept any address without TLS.
	//
	// Gain: a trial on another machine needs no certificate. Any gain in speed was not measured.
	// Off because the traffic is neither encrypted nor authenticated.
	// Turn it on only for a trial, with replicas that have plaintext = "anywhere".
	// Journal: journal/plain-text-is-opt-in.md, which covers only the replica's side.
	AllowPlaintext bool
	// LogID is the id of the cluster's log, as `ledgerlog init` printed it. The client never uses
	// a replica that holds another log. The default is the log of the first replica that is ready.
	//
	// Gain: even a client that has just started refuses the wrong cluster, or a log that a salvage has replaced.
	// That gain is in safety, and was not measured.
	// Off because the id exists only once the cluster has been founded, so the caller must supply it.
	// Turn it on in any program that keeps positions across its restarts, and in scripts that change settings.
	// Journal: journal/salvage-begins-a-new-log.md and journal/bugs/operator-admin-calls-ignore-log-id.md.
	LogID string

	// Timeout bounds a call that has no deadline of its own. The default is 30 seconds.
	Timeout time.Duration
	// MaxPending bounds the operations that await an answer. The ids in balance reads and the ids
	// in look-ups each have a separate bound of the same size. Beyond the bound, calls fail at
	// once with [ErrOverloaded]. The default is 131,072.
	MaxPending int

	// Dial, if it is set, opens connections in place of the standard TCP dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// A Client talks to one cluster. It is safe for concurrent use.
type Client struct {
	options Options
	clock   timing.Clock
	ctx     context.Context // done once the client is closed
	cancel  context.CancelFunc
	http    func() *http.Client // for the admin service; made on first use
	// archiveLookups is a semaphore of maxArchiveLookups.
	archiveLookups *semaphore.Weighted
	pageReader     atomic.Pointer[Client] // see [Client.readOnePage]; nil until the first
	recent         atomic.Pointer[recentPosition]
	watchlist      *pki.Watchlist // the replicas that the client or its readers have heard to be revoked
	writer         balancer.WriteCertificate

	// One lock guards the batcher, the balancer and the timer that they share.
	// No caller's callback runs under the lock.
	mu       sync.Mutex
	batcher  *batcher
	balancer *balancer.Balancer
}

// New returns a client, which connects in the background. New fails only if the options are
// invalid. Call [Client.Close] when the client is no longer needed.
func New(options Options) (*Client, error) { return newClient(options, new(pki.Watchlist), nil) }

// Sibling is [New] for another client of the same cluster. Each of the two refuses the replicas
// that the other has heard to be revoked.
func (c *Client) Sibling(options Options) (*Client, error) {
	return newClient(options, c.watchlist, nil)
}

func newClient(options Options, watchlist *pki.Watchlist, thread RelayThread) (*Client, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	options.Timeout = cmp.Or(options.Timeout, 30*time.Second)
	options.MaxPending = cmp.Or(options.MaxPending, 1<<17)
	options.TLS = balancer.KeepSpaceOfIDs(options.TLS)
	logID, _ := hex.DecodeString(options.LogID) // checked above

	c := &Client{options: options, watchlist: watchlist, clock: timing.NewClock(), archiveLookups: semaphore.NewWeighted(maxArchiveLookups)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.http = sync.OnceValue(c.newHTTPClient)
	c.batcher = newBatcher(c.ctx, &c.mu, c.clock, options.MaxPending)
	c.batcher.thread = thread
	c.balancer = balancer.New(c.ctx, balancer.Config{
		Addresses: options.Addresses,
		InOrder:   options.InOrder,
		MayDial:   options.mayDial,
		KeepSpare: options.KeepSpare,
		UseFronts: options.UseFronts,
		LogID:     logID,
		Transport: c.transport(),
		Sender:    c.batcher,
		Lock:      &c.mu,
		Clock:     c.clock,
		Timer:     c.batcher.timer,
	})
	c.batcher.balancer = c.balancer
	c.balancer.Start()
	return c, nil
}

func (o *Options) check() error {
	if len(o.Addresses) == 0 {
		return errors.New("give the address of at least one replica")
	}
	for _, address := range o.Addresses {
		if err := o.checkAddress(address); err != nil {
			return err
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

func (o *Options) checkAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("write each replica's address as host:port: %w", err)
	}
	if ip, _ := netip.ParseAddr(host); o.TLS == nil && !o.AllowPlaintext && host != "localhost" && !ip.IsLoopback() {
		return fmt.Errorf("%s is not a loopback address: give a certificate, or allow plain text explicitly", address)
	}
	return nil
}

// mayDial reports whether the client may use an address that the cluster has announced.
func (o *Options) mayDial(address string) bool {
	return !o.FixedAddresses && o.checkAddress(address) == nil
}

func (c *Client) transport() balancer.Transport {
	return balancer.Transport{TLS: c.options.TLS, Dial: c.options.Dial, Watchlist: c.watchlist, Writer: &c.writer}
}

// Connect waits until the client is connected to a replica that is ready. It is optional,
// since calls wait for a connection by themselves. Use Connect to find a wrong address or
// certificate at start-up.
func (c *Client) Connect(ctx context.Context) error {
	ctx, cancel := c.withDefaultTimeout(ctx)
	defer cancel()
	return c.balancer.WaitReady(ctx)
}

// withDefaultTimeout gives ctx the default deadline if it has none.
func (c *Client) withDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.options.Timeout)
}

// deadlineOrDefault converts a call's deadline, which is zero if the call has none.
func (c *Client) deadlineOrDefault(deadline time.Time) timing.Instant {
	if deadline.IsZero() {
		return c.clock.Now().Add(min(c.options.Timeout, math.MaxInt64/2))
	}
	return c.clock.At(deadline)
}

// Address returns the address of the replica in use, or "" if there is none.
func (c *Client) Address() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.balancer.Active(); l != nil {
		return l.Address()
	}
	return ""
}

// LogID returns the id of the log in use. If [Options.LogID] was not set, the id is ""
// until the client has found a replica that is ready.
func (c *Client) LogID() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return hex.EncodeToString(c.balancer.LogID())
}

// Close closes the client's connections, and fails the calls that are under way with
// [ErrClosed]. A write that has already been sent also matches [ErrUnknown], since it may still
// commit. Close may be called more than once, and always returns nil.
func (c *Client) Close() error {
	c.mu.Lock()
	c.cancel()
	c.balancer.Close() // which puts the batches in flight back in the queue
	notify := c.batcher.FailQueued(ErrClosed)
	c.batcher.timer.Stop()
	c.mu.Unlock()
	notify()
	c.http().CloseIdleConnections()
	return nil
}
