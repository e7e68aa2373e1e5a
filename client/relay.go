package client

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A Relay is the part of a client that only `ledgerlog front` uses. Applications cannot, since its types are internal.
type Relay struct {
	// Client carries the calls.
	Client *Client
	// Main, unless it is nil, is another client of the same front. Each then knows all that the other has seen of the log.
	Main *Client
}

// A RelayThread runs a relay's readers and writers in place of goroutines. It is the thread on which the front's
// calls arrive, so passing a call on wakes nothing. That was a third of a front's work (journal/fronts.md).
type RelayThread interface {
	// Go runs a writer, which may block if its socket is full.
	Go(writer func())
	// Serve runs the reader of a socket from [Options.Dial], and returns when the reader does.
	Serve(socket net.Conn, reader func())
}

// NewRelay is [New] for the client that carries a front's small calls.
func NewRelay(options Options, thread RelayThread) (Relay, error) {
	c, err := newClient(options, new(pki.Watchlist), thread)
	return Relay{Client: c}, err
}

// A front's calls come one by one, and a write costs it as much as a call does. So while busyRelayBatches are in flight,
// it gathers calls for relayWriteGap between writes. That needs no timer: the next call or response ends the wait.
const (
	relayWriteGap    = 900 * time.Microsecond // every second round of a thread that naps
	busyRelayBatches = 3
)

func (q *batcher) isGathering(s *stream, b *batch, now timing.Instant) bool {
	if q.thread == nil || !q.open[b.verb].has(b) {
		return false
	}
	sinceWrite := now.Since(s.wroteAt) // zero during a write, which takes every batch that is due
	return s.link.InFlight(b.verb).Batches >= busyRelayBatches && sinceWrite > 0 && sinceWrite < relayWriteGap
}

// Call passes one caller's call on, in a batch with those of others. The batch fails over and is hedged like any other.
// done follows the rules of [Client.SubmitAsync]. A payload over [MaxBatchBytes] would break the link for all callers.
func (r Relay) Call(deadline time.Time, call *streamcodec.RelayedCall, done func(*streamcodec.RelayedAnswer, error)) {
	r.enqueue(deadline, call, done)
}

// CallWhile is [Relay.Call] for a call that is withdrawn once ctx ends.
func (r Relay) CallWhile(ctx context.Context, call *streamcodec.RelayedCall, done func(*streamcodec.RelayedAnswer, error)) {
	deadline, _ := ctx.Deadline()
	ref := r.enqueue(deadline, call, done)
	context.AfterFunc(ctx, func() { r.Client.batcher.cancel(ref, ctx.Err()) })
}

func (r Relay) enqueue(deadline time.Time, call *streamcodec.RelayedCall, done relayedFunc) callRef {
	pacedAs := pb.Verb_VERB_READ_LOG
	switch call.Verb {
	case pb.Verb_VERB_SUBMIT, pb.Verb_VERB_BALANCES, pb.Verb_VERB_LOOKUPS:
		pacedAs = call.Verb
	case pb.Verb_VERB_PING:
		pacedAs = pb.Verb_VERB_BALANCES
	case pb.Verb_VERB_HOLDS:
		pacedAs = pb.Verb_VERB_LOOKUPS
	default:
	}
	w := done
	if r.Main != nil {
		r.Client.shareSeen(r.Main)
		w = func(a *streamcodec.RelayedAnswer, err error) {
			r.Client.shareSeen(r.Main)
			done(a, err)
		}
	}
	traits, size := callTraits{variant: variant{verb: pb.Verb_VERB_RELAY}}, len(call.Payload)+streamcodec.MaxRelayOverhead
	return r.Client.batcher.enqueue(pacedAs, r.Client.deadlineOrDefault(deadline), traits, call.Items(), size, w, call.Append)
}

// maxPageAttempts lets a front's page try a few replicas. Its caller then hears why it fails, as in a bucket's outage.
const maxPageAttempts = 4

func (b *batch) isRefusedPage() bool {
	return b.verb == pb.Verb_VERB_READ_LOG && b.requestVerb() == pb.Verb_VERB_RELAY && b.attempts >= maxPageAttempts
}

// A relayedAnswer is the decoded response to a batch of relayed calls.
type relayedAnswer struct {
	results []streamcodec.RelayedAnswer
	firsts  []int // the index of each result's first item
	inDoubt bool  // of the batch

	recordPosition uint64 // of the latest record that any result shows
	recordTime     int64
}

// decodeRelayed splits a response into its results. It also fills a.receipts, by which a hedged write learns which copy ran.
func (a *answer) decodeRelayed(count int, payload []byte) (err error) {
	const headerBytes = 16
	if len(payload) < headerBytes {
		return errors.New("the header is missing")
	}
	out, items := &a.relayed, 0
	out.recordPosition, out.recordTime = binary.LittleEndian.Uint64(payload), int64(binary.LittleEndian.Uint64(payload[8:]))
	payload = slices.Clone(payload[headerBytes:]) // the results' records alias it
	for len(payload) > 0 {
		var r streamcodec.RelayedAnswer
		if payload, err = r.Decode(payload); err != nil || items+r.Items > count {
			return errors.Join(errors.New("a result is malformed"), err)
		}
		if r.Kind == streamcodec.ResultReceipts {
			a.noteDuplicates(count, items, &r.RelayedResult)
		}
		a.partial = a.partial || r.Kind == streamcodec.ResultLater
		out.results, out.firsts = append(out.results, r), append(out.firsts, items)
		items += r.Items
	}
	if items != count {
		return errors.New("a result is missing")
	}
	return nil
}

// noteDuplicates puts a write's receipts, as far as hedging needs them, in their places among the batch's.
func (a *answer) noteDuplicates(count, first int, r *streamcodec.RelayedResult) {
	if a.receipts == nil {
		a.receipts = make([]Receipt, count)
	}
	list := streamcodec.Unpack(r.Body)
	for i := first; i < first+r.Items && list.More(); i++ {
		receipt := list.Receipt()
		a.receipts[i] = Receipt{Position: uint64(receipt.Position), Time: receipt.Time, Duplicate: receipt.Duplicate}
	}
}

// resultAt returns the result of the call that begins with an item, or nil if no result begins there.
func (a *relayedAnswer) resultAt(item int) *streamcodec.RelayedAnswer {
	if i, found := slices.BinarySearch(a.firsts, item); found {
		return &a.results[i]
	}
	return nil
}

type relayedFunc func(*streamcodec.RelayedAnswer, error)

func (f relayedFunc) fail(err error) { f(nil, err) }

func (f relayedFunc) deliver(a *answer, from, to int) {
	r := a.relayed.resultAt(from)
	if r == nil || r.Items != to-from {
		f(nil, callError(true, errors.New("the replica's answer does not fit the request")))
		return
	}
	r.InDoubt, r.Reached, r.WrittenBy = a.relayed.inDoubt, ledger.Position(a.position), a.logTime
	if r.InDoubt && r.Kind == streamcodec.ResultReceipts {
		receipts := a.receipts[from:to]
		r.Ran = func(i int) bool { return !receipts[i].Duplicate }
	}
	f(r, nil)
}
