package front

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A lookupSpy passes on to a channel the position since which each look-up asks.
type lookupSpy struct {
	*apitest.Replica
	since chan ledger.Position
}

func (s lookupSpy) Read(query replica.Query, done func(replica.Answer, error)) {
	if len(query.Operations) > 0 {
		select {
		case s.since <- query.Since:
		default:
		}
	}
	s.Replica.Read(query, done)
}

// The look-up of an expired id makes two reads. The second is the archive's, and without `after` it would doubt more than the first.
func TestAfterReachesTheLookUpInTheArchive(t *testing.T) {
	const after = 1
	id := client.NewID()
	goClient := func(ctx context.Context, c *client.Client) { _, _, _ = c.LookupsAfter(ctx, []client.ID{id}, after) }
	for name, prepare := range map[string]func(r *rig, replicaAddress string) func(context.Context){
		"Go client at a replica": func(r *rig, address string) func(context.Context) {
			c := r.clientOf("read", address)
			return func(ctx context.Context) { goClient(ctx, c) }
		},
		"Go client at a front": func(r *rig, _ string) func(context.Context) {
			c := r.clientOf("read", r.openPort())
			return func(ctx context.Context) { goClient(ctx, c) }
		},
		"gRPC at a front": func(r *rig, _ string) func(context.Context) {
			c := r.grpcClient("read", r.openPort())
			return func(ctx context.Context) {
				_, _ = c.Lookup(ctx, connect.NewRequest(&pb.LookupRequest{Id: id.String(), After: new(uint64(after))}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.log.Commit((&ledger.Op{Kind: ledger.Transfer, ID: ledger.ID(id), Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}).Append(nil))
			r.log.Expire(1)
			spy := lookupSpy{&apitest.Replica{Log: r.log, ArchiveDown: true}, make(chan ledger.Position, 2)}
			address, _ := r.serve(api.Options{Backend: spy, Credentials: r.load(pki.ReplicaName(0))})
			r.start(address)
			go prepare(r, address)(t.Context()) // which waits for the archive until the test ends
			if plain, archived := <-spy.since, <-spy.since; plain == 0 || archived != plain {
				t.Errorf("the look-up asks since position %d, and the archive's since %d", plain, archived)
			}
		})
	}
}
