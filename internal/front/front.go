// Package front is the cluster as a front's port sees it: the [api.Upstream] of `ledgerlog front`.
//
// A front is a proxy without state. It holds clients' connections, so that a replica's failure closes none of them,
// and passes their calls to one replica in batches. The Go client carries those batches, and so does the failing over,
// the hedging and the check for a cluster that has gone back. This package adds what a proxy for many tenants needs:
//
//   - call.go sends one call, and decides whether to send it again. A refusal after any doubt becomes "unknown".
//   - admission.go shares the way to the cluster among tenants.
//   - write.go and merge.go commit writes, and let a retry wait for the attempt that is under way.
//   - read.go reads. Every read goes to a replica after it has arrived, so reads stay linearizable.
//   - policy.go follows the revocations. A front that cannot learn of them stops serving.
//
// The packages below this one are the client port itself, on a front and on a replica alike:
//
//	api          the services, their limits and their quotas; a write's path starts here
//	h2           the server side of HTTP/2
//	reactor      holds many connections without a goroutine for each
//	preauth      limits the connections that have not authenticated
//	streamcodec  the encoding of the batch stream, which the Go client shares
//	clientflow   the Go client's flow control, which a front uses towards the cluster
package front

import (
	"context"
	"hash/fnv"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// Options configure a [Front].
type Options struct {
	// Replicas says how to reach the cluster. Its TLS, KeepSpare and MaxPending are ignored.
	Replicas    client.Options
	Credentials *pki.Credentials // the front's own, which enforce the revocations on its port
	Logger      *slog.Logger
}

// A Front implements [api.Upstream].
type Front struct {
	credentials *pki.Credentials
	logger      *slog.Logger
	name        string
	started     time.Time // the origin of [Front.now]

	// Pages are large, so they have a connection of their own.
	main, pages client.Relay
	thread      *reactor.Thread // reads and writes the main connection

	writes, balances, lookups admission
	merger                    merger
	policy                    atomic.Pointer[policy] // never nil
	pollFailure               atomic.Pointer[error]  // of the last poll of the policy; nil after a success

	position atomic.Uint64 // the highest that any answer has shown
	latestMu sync.Mutex
	latest   struct {
		position  ledger.Position
		writtenBy int64 // in Unix nanoseconds
	}

	stop    context.CancelFunc
	stopped sync.WaitGroup
}

// New returns a front that connects in the background, and refuses calls until it has read the policy.
func New(o Options) (*Front, error) {
	f := &Front{credentials: o.Credentials, logger: o.Logger, name: o.Credentials.Identity().Name, started: time.Now()}
	f.writes.init(maxWriteBytes, leastWriteBytes)
	f.balances.init(maxBalanceIDs, streamcodec.MaxIDs)
	f.lookups.init(maxLookupIDs, streamcodec.MaxIDs)
	f.policy.Store(new(policy))

	options := o.Replicas
	options.TLS, options.KeepSpare, options.MaxPending = o.Credentials.ClientConfig(), true, maxPendingItems
	var err error
	if f.thread, err = reactor.NewThread(); err != nil {
		return nil, err
	}
	onThread := options
	onThread.Dial = relayThread{f.thread}.dialer(options.Dial)
	if f.main, err = client.NewRelay(onThread, relayThread{f.thread}); err != nil {
		f.thread.Close()
		return nil, err
	}
	var ctx context.Context
	ctx, f.stop = context.WithCancel(context.Background())
	f.stopped.Go(func() { f.follow(ctx, options) })
	return f, nil
}

// connectForPages opens the second client, once the main one has chosen the log.
func (f *Front) connectForPages(options client.Options) (err error) {
	main := f.main.Client
	options.LogID, options.KeepSpare = main.LogID(), false
	f.pages.Main = main
	f.pages.Client, err = main.Sibling(options)
	return err
}

// Close fails the calls that are under way, and closes the connections to replicas.
func (f *Front) Close() {
	f.stop()
	f.main.Client.Close()
	f.stopped.Wait()
	if f.pages.Client != nil {
		f.pages.Client.Close()
	}
	f.thread.Close()
}

// Thread returns the thread that talks to the replica. The port should serve its clients there, and must rescue it regularly.
func (f *Front) Thread() *reactor.Thread { return f.thread }

// now reads a monotonic clock that is far above zero.
func (f *Front) now() time.Duration { return time.Since(f.started) + time.Hour }

// observe takes in how far an answer shows the log to have come. It must precede the answer's delivery.
func (f *Front) observe(a *streamcodec.RelayedAnswer) {
	f.latestMu.Lock()
	if a.Reached > f.latest.position && a.WrittenBy != 0 {
		f.latest.position, f.latest.writtenBy = a.Reached, a.WrittenBy
	}
	f.latestMu.Unlock()
	f.reach(a.Reached)
}

func (f *Front) reach(at ledger.Position) {
	for known := f.position.Load(); uint64(at) > known && !f.position.CompareAndSwap(known, uint64(at)); {
		known = f.position.Load()
	}
}

// Position implements [api.State]. The front's clients use no replica whose log lacks this position.
func (f *Front) Position() ledger.Position { return ledger.Position(f.position.Load()) }

// ConfirmedPosition implements [api.State].
func (f *Front) ConfirmedPosition() ledger.Position {
	position, _ := f.Latest()
	return position
}

// Latest implements [api.State].
func (f *Front) Latest() (ledger.Position, int64) {
	f.latestMu.Lock()
	defer f.latestMu.Unlock()
	return f.latest.position, f.latest.writtenBy
}

// HasArchive implements [api.State].
func (f *Front) HasArchive() bool { return f.policy.Load().hasArchive }

// LogID implements [api.State].
func (f *Front) LogID() vsr.LogID { return f.policy.Load().log }

// Status implements [api.State]. The port treats a front that has just lost the cluster as it does a replica in an
// election, and asks clients to wait. Later it treats the front as a replica that is recovering, and sends clients away.
func (f *Front) Status() status.Replica {
	p := f.policy.Load()
	s := status.Replica{Slot: slotOf(f.name), Role: status.Recovering, Oldest: p.oldest, Predecessor: p.predecessor, Forks: p.forks, Position: f.position.Load()}
	switch age := f.now() - p.askedAt; {
	case age < policyLifetime:
		s.Role, s.Ready = status.Follower, true
	case age < 2*policyLifetime:
		s.Role = status.Electing
	}
	return s
}

// slotOf returns the number by which clients tell a front from other servers.
func slotOf(name string) int {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(name)) // never fails
	return pki.MaxSlots + int(hash.Sum32()>>2)
}

// Stats describe a front, for its metrics.
type Stats struct {
	Name, Replica             string        // Replica is the address in use, or empty
	PolicyAge                 time.Duration // since the front asked for the revocations that it enforces
	Allowed                   bool          // the log lets the front speak for some writer
	Merged                    int64         // retries that an earlier attempt has answered
	Writes, Balances, Lookups ClassStats
}

// Stats returns the present figures.
func (f *Front) Stats() Stats {
	now := f.now()
	return Stats{
		Name: f.name, Replica: f.main.Client.Address(), PolicyAge: min(now-f.policy.Load().askedAt, time.Since(f.started)), Merged: f.merger.merged.Load(),
		Allowed: f.credentials.Delegations().Has(f.name), Writes: f.writes.stats(now), Balances: f.balances.stats(now), Lookups: f.lookups.stats(now),
	}
}
