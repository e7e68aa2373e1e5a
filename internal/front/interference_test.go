package front

// These tests check that one caller's slow or large calls at a front do not harm another's.

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// patience bounds the wait for a call that needs milliseconds, while whatever could hold it up lasts until the test ends.
const patience = 5 * time.Second

func (r *rig) commit(op ledger.Op) ledger.ID {
	r.log.Commit(op.Append(nil))
	return op.ID
}

// requirePage demands that another certificate than "read" can read the log from a position.
func (r *rig) requirePage(port string, from uint64) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	if _, err := r.grpcClient("write", port).ReadLog(ctx, connect.NewRequest(&pb.ReadLogRequest{From: from})); err != nil {
		r.Errorf("the other certificate's page ended with %v", err)
	}
}

// thinLink returns a proxy of a server, and counts the bytes of its answers. Each connection carries at most 4 MB of them a second.
func (r *rig) thinLink(server string, carried *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	r.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", server)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(far, near) //nolint:errcheck // the test's calls would fail
		for ; err == nil; time.Sleep(4 * time.Millisecond) {
			var bytes int64
			bytes, err = io.CopyN(near, far, 16<<10)
			carried.Add(bytes)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

func TestATransferDoesNotQueueBehindAnotherCertificatesLookUps(t *testing.T) {
	knownbug.Open(t, "fronts-lookups-crowd-out-other-certificates-transfers")
	const lookups, answerBytes = 4, streamcodec.MaxIDs * ledger.MaxMemoBytes
	r := newRig(t)
	ids := make([]ledger.ID, streamcodec.MaxIDs)
	for i := range ids {
		op := newTransfer()
		op.Memo = make([]byte, ledger.MaxMemoBytes)
		ids[i] = r.commit(op)
	}
	var carried atomic.Int64
	r.start(r.thinLink(r.addReplica(0, r.log).address, &carried))
	for range lookups {
		r.Read(callerNamed("bank-1"), nil, replica.Query{Operations: ids, Timeout: time.Minute}, func(replica.Answer, error) {})
	}
	r.eventually("half an answer has crossed", func() bool { return carried.Load() > answerBytes/2 })
	before := carried.Load()
	transfer := <-r.send("write", newTransfer(), time.Minute)
	if ahead := carried.Load() - before; transfer.failure != nil || ahead > answerBytes {
		t.Errorf("the transfer waited for %d bytes of answers, and ended with %v", ahead, transfer.failure)
	}
}

// A waitingReplica holds each read from position 1 until the test ends.
type waitingReplica struct {
	*apitest.Replica
	waits   atomic.Bool
	testEnd <-chan struct{}
}

func (w *waitingReplica) AwaitRecord(ctx context.Context, at ledger.Position) error {
	if at == 1 {
		w.waits.Store(true)
		<-w.testEnd
	}
	return w.Replica.AwaitRecord(ctx, at)
}

func TestAPageDoesNotWaitForAnotherReadersPage(t *testing.T) {
	knownbug.Open(t, "fronts-one-waiting-reader-blocks-other-clients-pages")
	r := newRig(t)
	r.commit(newTransfer())
	r.commit(newTransfer())
	backend := &waitingReplica{Replica: &apitest.Replica{Log: r.log}, testEnd: t.Context().Done()}
	address, _ := r.serve(api.Options{Backend: backend, Credentials: r.load(pki.ReplicaName(0))})
	r.start(address)
	port := r.openPort()
	r.requirePage(port, 2)
	go r.grpcClient("read", port).ReadLog(t.Context(), connect.NewRequest(&pb.ReadLogRequest{From: 1, Limit: 1})) //nolint:errcheck // it never ends
	r.eventually("the first reader waits", backend.waits.Load)
	time.Sleep(200 * time.Millisecond) // after which its answer counts as late
	r.requirePage(port, 2)
}

// A hungBucket is a cluster that never answers a look-up in the archive.
type hungBucket struct {
	*Front
	waiting atomic.Int64
}

func (h *hungBucket) Page(ctx context.Context, caller *api.Caller, request api.PageRequest) (*pb.StreamResponse, error) {
	if request.GetVerb() != pb.Verb_VERB_ARCHIVE_LOOKUPS {
		return h.Front.Page(ctx, caller, request)
	}
	h.waiting.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestReadsOfAHungBucketStopNoPageOfRetainedHistory(t *testing.T) {
	knownbug.Open(t, "fronts-hung-bucket-stops-pages-of-retained-history")
	r := newRig(t)
	expired := client.ID(r.commit(newTransfer()))
	r.commit(newTransfer())
	r.log.Expire(1)
	r.start(r.serveReplica(&apitest.Replica{Log: r.log, ArchiveDown: true}).address)
	cluster := &hungBucket{Front: r.Front}
	port, _ := r.serve(api.Options{Upstream: cluster, Credentials: r.credentials})
	r.requirePage(port, 2)
	oldReader := r.grpcClient("read", port)
	for range 100 {
		go oldReader.Lookup(t.Context(), connect.NewRequest(&pb.LookupRequest{Id: expired.String()})) //nolint:errcheck // it never ends
	}
	r.eventually("the front passes on no more old reads", func() bool {
		before := cluster.waiting.Load()
		time.Sleep(time.Second)
		return before > 0 && cluster.waiting.Load() == before
	})
	t.Logf("%d old reads wait", cluster.waiting.Load())
	r.requirePage(port, 2)
}

func TestNewTailsEndNoRunningTailAtAnotherFront(t *testing.T) {
	knownbug.Open(t, "leads-fronts-cut-running-tails")
	const tailsPerFront = 750
	r := newRig(t)
	r.commit(newTransfer())
	address := r.addReplica(0, r.log).address
	ended := make(chan error, 2*tailsPerFront)
	for _, front := range []*rig{r, {TB: t, certs: r.certs, log: r.log}} {
		front.start(address)
		stub := front.grpcClient("read", front.openPort())
		var beginning sync.WaitGroup
		for range tailsPerFront {
			beginning.Go(func() {
				// A refusal at the start is allowed.
				if tail, err := stub.Tail(t.Context(), connect.NewRequest(&pb.TailRequest{From: 1})); err == nil && tail.Receive() {
					go func() {
						tail.Receive()
						ended <- tail.Err()
					}()
				}
			})
		}
		beginning.Wait()
	}
	select {
	case err := <-ended:
		t.Errorf("a tail that had got a record ended with %v", err)
	case <-time.After(patience):
	}
}

func TestAnOldRetryDelaysNoOtherCallOfItsBatch(t *testing.T) {
	knownbug.Open(t, "old-retry-delays-new-payments-at-a-front")
	r := newRig(t)
	old := client.NewID()
	disk := make(chan error)
	defer close(disk)
	f := r.serveReplica(&apitest.Replica{Log: r.log, OnDisk: ledger.ID(old), DiskRead: disk})
	f.onWrite(func(w replica.Write, _ func([]ledger.Receipt, error), _ func()) bool {
		return w.Partial == nil && bytes.Contains(w.Ops, old[:]) // a write that cannot be answered in parts waits as a whole
	})
	r.start(f.address)
	secured, err := client.LoadTLS(r.certs, "write")
	r.must(err)
	for name, server := range map[string]string{"a replica": f.address, "a front": r.openPort()} {
		var queued sync.WaitGroup // the client connects only once both calls are in one batch
		queued.Add(1)
		c, err := client.New(client.Options{
			Addresses: []string{server}, TLS: secured, FixedAddresses: true,
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				queued.Wait()
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			},
		})
		r.must(err)
		t.Cleanup(func() { c.Close() })
		pay := func(id client.ID) <-chan error {
			ended, transfer := make(chan error, 1), client.Transfer{ID: id, Debit: client.ID{1}, Credit: client.ID{2}, Amount: 1}
			c.SubmitAsync(time.Now().Add(patience), []client.Op{transfer.Op()}, func(_ []client.Receipt, err error) { ended <- err })
			return ended
		}
		pay(old)
		fresh := pay(client.NewID())
		queued.Done()
		if err := <-fresh; err != nil {
			t.Errorf("at %s, the new transfer ended with %v", name, err)
		}
	}
}
