package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// An isolatedMember is one of three replicas that have all just lost their links.
type isolatedMember struct {
	fakeAdmin
	slot      int
	noticesAt time.Time
}

func (a *isolatedMember) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	peers := []status.Peer{{Slot: 0, Role: status.Primary}, {Slot: 1, Role: status.Follower}, {Slot: 2, Role: status.Follower}}
	report := status.Replica{Cluster: "test", LogID: "01", Slot: a.slot, Role: peers[a.slot].Role, History: true, Ready: true, Quorum: 2, Peers: peers}
	noticed := time.Now().After(a.noticesAt)
	for i := range peers {
		peers[i].Reachable = i == a.slot || !noticed
	}
	if noticed {
		report.Role, report.Primary, report.Ready = status.Electing, -1, false
	}
	return statusResponse(&report)
}

func (a *isolatedMember) GetMembership(context.Context, *connect.Request[pb.GetMembershipRequest]) (*connect.Response[pb.GetMembershipResponse], error) {
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("no quorum answers"))
}

func TestAClusterThatHasJustLostItsQuorumIsNotAvailable(t *testing.T) {
	cluster := target{access: access{Timeout: time.Minute}}
	for slot := range 3 {
		cluster.Address = append(cluster.Address, listenAsReplica(t, &isolatedMember{slot: slot, noticesAt: time.Now().Add(2 * watchPeriod)}))
	}
	if err := (&statusVerb{target: cluster}).Run(t.Context()); err == nil {
		t.Error("status succeeds, although no quorum has answered since before it was asked")
	}
}
