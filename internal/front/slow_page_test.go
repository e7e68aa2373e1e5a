package front

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// tailSilence is how long a tail with heartbeats may be silent before its client gives up, as ledger.proto says.
const tailSilence = 10 * time.Second

// slowPages is a cluster whose pages need five reads of a bucket that takes six seconds for each.
type slowPages struct{ *Front }

func (s slowPages) Page(ctx context.Context, caller *api.Caller, request api.PageRequest) (*pb.StreamResponse, error) {
	select {
	case <-time.After(5 * 6 * time.Second):
		return s.Front.Page(ctx, caller, request)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestATailSendsHeartbeatsWhileItAwaitsASlowPage(t *testing.T) {
	knownbug.Open(t, "leads-python-tail-starves-on-a-slow-bucket")
	r, _ := startOne(t)
	r.commit(newTransfer())
	port, _ := r.serve(api.Options{Upstream: slowPages{r.Front}, Credentials: r.credentials})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(tailSilence, cancel).Stop() // as Python does, whose call has no deadline
	tail, err := r.grpcClient("read", port).Tail(ctx, connect.NewRequest(&pb.TailRequest{From: 1, Heartbeats: true}))
	if err == nil && !tail.Receive() {
		err = tail.Err()
	}
	if err != nil {
		t.Errorf("no response came within %v: %v", tailSilence, err)
	}
}
