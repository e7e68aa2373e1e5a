package main

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A cutOffMember has yet to notice that it has lost its peers.
type cutOffMember struct{ *soundMember }

func (cutOffMember) GetMembership(context.Context, *connect.Request[pb.GetMembershipRequest]) (*connect.Response[pb.GetMembershipResponse], error) {
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("no quorum answers"))
}

func TestNoReplicaIsSafeToStopBesideOneThatHasJustBeenCutOff(t *testing.T) {
	var peers atomic.Pointer[[]status.Peer]
	peers.Store(&[]status.Peer{
		{Slot: 0, Role: status.Primary, Reachable: true}, {Slot: 1, Role: status.Follower, Reachable: true}, {Slot: 2, Role: status.Follower, Reachable: true},
	})
	member := func(slot int) *soundMember { return &soundMember{slot: func() int { return slot }, peers: &peers} }
	addresses := []string{listenAsReplica(t, member(0)), listenAsReplica(t, member(1)), listenAsReplica(t, cutOffMember{member(2)})}
	cluster := target{access: access{Address: addresses, Timeout: 2 * time.Second}}
	if err := (&statusVerb{SafeToStop: new(1), target: cluster}).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "do not stop") {
		t.Errorf("the command's error is %v", err)
	}
}
