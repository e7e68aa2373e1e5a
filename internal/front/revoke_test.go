package front

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A slowPort hands each write to the test, between the port's reading it and the front's taking it.
type slowPort struct {
	*Front
	writes chan func(done onDone)
}

func (p slowPort) Submit(caller *api.Caller, from api.Connection, w replica.Write, done onDone) {
	p.writes <- func(observe onDone) {
		p.Front.Submit(caller, from, w, func(receipts []ledger.Receipt, err error) {
			observe(receipts, err)
			done(receipts, err)
		})
	}
}

// A front that wakes from a pause reads its clients' sockets while its first poll is under way.
func TestAWriteThatWaitsInThePortGetsNoUseOfALaterLease(t *testing.T) {
	for name, send := range map[string]func(ctx context.Context, r *rig, address string){
		"batch stream": func(_ context.Context, r *rig, address string) {
			c := r.clientOf("write", address)
			transfer := client.Transfer{ID: client.NewID(), Debit: client.ID{1}, Credit: client.ID{2}, Amount: 1}
			c.SubmitAsync(time.Time{}, []client.Op{transfer.Op()}, func([]client.Receipt, error) {})
		},
		"gRPC": func(ctx context.Context, r *rig, address string) {
			request := connect.NewRequest(&pb.TransferRequest{Id: "t", Debit: "a", Credit: "b", Amount: 1})
			go r.grpcClient("write", address).Transfer(ctx, request) //nolint:errcheck // the connection is cut
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, f := startOne(t)
			port := slowPort{r.Front, make(chan func(onDone), 16)}
			address, _ := r.serve(api.Options{Upstream: port, Credentials: r.credentials})
			send(t.Context(), r, address)
			proceed := <-port.writes

			settings, err := f.Settings(t.Context())
			r.must(err)
			settings.Revoked, err = statemachine.NewRevocations(map[string]time.Time{"write": time.Now().Add(time.Hour)})
			r.must(err)
			settings.Version++
			_ = f.Configure(t.Context(), settings) // the fake stores them whatever it returns
			r.eventually("the front enforces the revocation", func() bool { return r.policy.Load().version == settings.Version })

			ended := make(chan error, 1)
			proceed(func(_ []ledger.Receipt, err error) { ended <- err })
			if err := <-ended; failureBehind(err).GetReason() != pb.Reason_REASON_DENIED {
				t.Errorf("the revoked caller's write ended with %v", err)
			}
		})
	}
}

func TestAFrontServesThoughEveryPollTakesHalfOfItsLease(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	f := r.addReplica(0, r.log)
	var polls atomic.Int32
	var overlapped atomic.Bool
	f.afterSettings.Store(new(func() {
		overlapped.CompareAndSwap(false, polls.Add(1) > 2)
		defer polls.Add(-1)
		time.Sleep(policyLifetime * 11 / 20)
	}))
	r.start(f.address)
	r.eventually("polls overlap", overlapped.Load)
}

func TestAPollThatIsOvertakenUndoesNoRevocation(t *testing.T) {
	present := &policy{askedAt: 10, version: 2}
	for name, c := range map[string]struct {
		askedAt     time.Duration
		known, read uint64
		want        bool
	}{
		"the usual poll":                          {11, 2, 2, false},
		"it brings a change":                      {11, 2, 3, false},
		"it brings the same change as another":    {11, 1, 2, false},
		"it began earlier":                        {9, 2, 2, true},
		"it began later, but read before another": {11, 1, 1, true},
		"likewise, and it brings an older change": {11, 0, 1, true},
	} {
		p := poll{askedAt: c.askedAt, known: c.known, read: &streamcodec.Policy{Version: c.read}}
		if p.overtaken(present) != c.want {
			t.Errorf("%s: overtaken is %v", name, !c.want)
		}
	}
}
