package front

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// readAs returns the failure of a read through a front's port, by a reader that names a log.
func (r *rig) readAs(port, log string) *pb.Failure {
	_, err := r.grpcClient("read", port).ReadLog(r.Context(), connect.NewRequest(&pb.ReadLogRequest{From: 1, LogId: log}))
	if refusal, ok := errors.AsType[*connect.Error](err); ok && len(refusal.Details()) > 0 {
		detail, err := refusal.Details()[0].Value()
		r.must(err)
		return detail.(*pb.Failure)
	}
	return nil
}

// A reader that gets WRONG_LOG without a position stops for good.
func TestAfterARestoreAFrontMakesReadersWaitOrTellsThemHowFarToRewind(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	old := r.addReplica(0, r.log)
	restored := &apitest.Replica{Log: apitest.NewLog(2), Slot: 1, Predecessor: &status.Predecessor{LogID: old.LogID().String(), Position: 7}}
	restored.Forks = []status.Predecessor{{LogID: "0123456789abcdef0123456789abcdef", Position: 4}}
	next := r.serveReplica(restored)
	next.Set(apitest.Recovering) // or the front might choose it first
	r.start(old.address, next.address)
	next.Set(apitest.Healthy)
	stale := r.openPort()
	old.stop()
	r.eventually("the front has lost its lease, and knows why", func() bool {
		if f := r.readAs(stale, old.LogID().String()); f.GetReason() == pb.Reason_REASON_WRONG_LOG && f.GetSharedThrough() != restored.Predecessor.Position {
			t.Fatalf("before its restart, the front says %v", f)
		}
		why := r.pollFailure.Load()
		return why != nil && errors.Is(*why, client.ErrWrongLog) && !r.Status().Ready
	})
	if f := r.readAs(stale, old.LogID().String()); f.GetReason() != pb.Reason_REASON_NOT_READY {
		t.Errorf("without a lease, the front says %v", f)
	}

	r.start(next.address)
	restarted := r.openPort()
	for _, fork := range append(restored.Forks, *restored.Predecessor) {
		if f := r.readAs(restarted, fork.LogID); f.GetSharedThrough() != fork.Position || f.GetLogId() != restored.LogID().String() {
			t.Errorf("a reader of %v is told %v", fork, f)
		}
	}
}
