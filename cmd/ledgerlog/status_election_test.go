package main

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// An elector is one of three replicas. Replica 0 is the primary, and the others first answer that they are electing.
type elector struct {
	fakeAdmin
	slot            int
	electingAnswers atomic.Int64 // how many more times it says so
}

func (a *elector) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	peers := []status.Peer{
		{Slot: 0, Role: status.Primary, Reachable: true},
		{Slot: 1, Role: status.Follower, Reachable: true},
		{Slot: 2, Role: status.Follower, Reachable: true},
	}
	report := status.Replica{Cluster: "test", LogID: "01", Slot: a.slot, Role: peers[a.slot].Role, History: true, Ready: true, Quorum: 2, Peers: peers}
	if a.slot != 0 && a.electingAnswers.Add(-1) >= 0 {
		report.Role, report.Primary = status.Electing, -1
	}
	return statusResponse(&report)
}

func TestStatusTellsFollowersThatHaveYetToJoinAViewFromThoseThatHaveLeftIt(t *testing.T) {
	for answers, available := range map[int64]bool{1: true, 100: false} {
		cluster := target{access: access{Timeout: 20 * time.Second}}
		for slot := range 3 {
			replica := &elector{slot: slot}
			replica.electingAnswers.Store(answers)
			cluster.Address = append(cluster.Address, listenAsReplica(t, replica))
		}
		if err := (&statusVerb{target: cluster}).Run(t.Context()); (err == nil) != available {
			t.Errorf("if the followers are electing in their first %d answers, the command's error is %v", answers, err)
		}
	}
}
