package front

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const frontName = "front-1"

// A rig is a front before fake replicas. The front may speak for "write" and for names that begin with "bank-".
type rig struct {
	testing.TB
	certs string
	log   *apitest.Log
	*Front
}

// A fake is a replica whose writes a test can intercept.
type fake struct {
	*apitest.Replica
	address string
	stop    func()

	mu sync.Mutex
	// intercept reports whether it has taken the write over. commit runs the write after all.
	intercept func(w replica.Write, done func([]ledger.Receipt, error), commit func()) bool
	// afterSettings runs once the settings have been read for a front's poll, and before they are sent.
	afterSettings atomic.Pointer[func()]
}

func (f *fake) Settings(ctx context.Context) (statemachine.Settings, error) {
	settings, err := f.Replica.Settings(ctx)
	if after := f.afterSettings.Load(); after != nil {
		(*after)()
	}
	return settings, err
}

func (f *fake) Submit(w replica.Write, done func([]ledger.Receipt, error)) {
	f.mu.Lock()
	intercept := f.intercept
	f.mu.Unlock()
	commit := func() { f.Replica.Submit(w, done) }
	if intercept == nil || w.Count == 0 || !intercept(w, done, commit) {
		commit()
	}
}

func (f *fake) onWrite(intercept func(w replica.Write, done func([]ledger.Receipt, error), commit func()) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.intercept = intercept
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, log: apitest.NewLog(1)}
	r.certs, _ = apitest.Certificates(t, "test")
	r.must(pki.IssueFront(r.certs, frontName, pki.Host{}))
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) load(name string) *pki.Credentials {
	credentials, err := pki.Load(r.certs, name)
	r.must(err)
	return credentials
}

func (r *rig) serve(options api.Options) (address string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	server := api.New(options)
	go server.Serve(listener) //nolint:errcheck // the test's calls would fail
	stop = sync.OnceFunc(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		server.Close(ctx)
	})
	r.Cleanup(stop)
	return listener.Addr().String(), stop
}

func (r *rig) addReplica(slot int, log *apitest.Log) *fake {
	return r.serveReplica(&apitest.Replica{Log: log, Slot: slot})
}

func (r *rig) serveReplica(backend *apitest.Replica) *fake {
	f, credentials := &fake{Replica: backend}, r.load(pki.ReplicaName(backend.Slot))
	settings, _ := f.Settings(r.Context())
	table, err := delegation.Table{}.With(delegation.Grant{Front: frontName, Writers: []string{"write", "bank-*"}})
	r.must(err)
	table, err = table.With(delegation.Grant{Front: "front-2", Writers: []string{"other"}})
	r.must(err)
	if settings.Fronts != table {
		settings.Fronts = table
		settings.Version++
		_ = f.Configure(r.Context(), settings) // the fake stores them whatever it returns
	}
	credentials.Delegate(table)
	f.address, f.stop = r.serve(api.Options{Backend: f, Credentials: credentials})
	return f
}

// start runs the front, and waits until it is ready.
func (r *rig) start(replicas ...string) {
	var err error
	r.Front, err = New(Options{
		Replicas: client.Options{Addresses: replicas, InOrder: true}, Credentials: r.load(frontName), Logger: slog.New(slog.DiscardHandler),
	})
	r.must(err)
	r.Cleanup(r.Front.Close)
	r.eventually("the front is ready", func() bool { return r.Status().Ready })
}

// startOne runs the front before one replica.
func startOne(t *testing.T) (*rig, *fake) {
	t.Parallel()
	r := newRig(t)
	f := r.addReplica(0, r.log)
	r.start(f.address)
	return r, f
}

// openPort serves the front's port, and returns its address.
func (r *rig) openPort() string {
	address, _ := r.serve(api.Options{Upstream: r.Front, Credentials: r.credentials})
	return address
}

func (r *rig) clientOf(holder, address string) *client.Client {
	secured, err := client.LoadTLS(r.certs, holder)
	r.must(err)
	c, err := client.New(client.Options{Addresses: []string{address}, TLS: secured, FixedAddresses: true})
	r.must(err)
	r.Cleanup(func() { c.Close() })
	return c
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("it never happened that %s", what)
		}
	}
}

func callerNamed(name string) *api.Caller {
	return &api.Caller{Caller: streamcodec.Caller{Role: string(pki.RoleWrite), Name: name}, Tenant: flow.TenantOf(name)}
}

type soundConnection struct{}

func (soundConnection) Revoked() bool { return false }

func newTransfer() ledger.Op {
	return ledger.Op{Kind: ledger.Transfer, ID: ledger.ID(client.NewID()), Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}
}

// A written is how a write has ended.
type written struct {
	receipts []ledger.Receipt
	failure  *pb.Failure
}

// send starts a write.
func (r *rig) send(writer string, op ledger.Op, timeout time.Duration) <-chan written {
	ops, ended := op.Append(nil), make(chan written, 1)
	w := replica.Write{Ops: ops, Count: 1, Checksum: ledger.ChecksumOf(ops), Timeout: timeout}
	r.Submit(callerNamed(writer), soundConnection{}, w, func(receipts []ledger.Receipt, err error) { ended <- written{receipts, failureBehind(err)} })
	return ended
}

func (r *rig) lookUp(id ledger.ID) (record *ledger.Record, f *pb.Failure) {
	ended := make(chan struct{})
	r.Read(callerNamed("write"), nil, replica.Query{Operations: []ledger.ID{id}, Timeout: time.Second}, func(a replica.Answer, err error) {
		f = failureBehind(err)
		if f == nil {
			record = a.Operations[0]
		}
		close(ended)
	})
	<-ended
	return record, f
}

// failureBehind undoes [api.ErrorOf].
func failureBehind(err error) *pb.Failure {
	if err == nil {
		return nil
	}
	f := err.(interface {
		GetReason() pb.Reason
		GetMessage() string
		GetTimeInDoubt() bool
	})
	return &pb.Failure{Reason: f.GetReason(), Message: f.GetMessage(), TimeInDoubt: f.GetTimeInDoubt()}
}
