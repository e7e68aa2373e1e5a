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

// A soundMember answers as one of three sound replicas.
type soundMember struct {
	fakeAdmin
	slot  func() int
	peers *atomic.Pointer[[]status.Peer]
}

func (m *soundMember) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	slot, peers := m.slot(), *m.peers.Load()
	return statusResponse(&status.Replica{Cluster: "test", LogID: "01", Slot: slot, Role: peers[slot].Role, History: true, Ready: true, Quorum: 2, Peers: peers})
}

func TestAReplicaIsSafeToStopBehindARoundRobinBalancer(t *testing.T) {
	var shared atomic.Pointer[[]status.Peer]
	var peers []status.Peer
	for slot, role := range []status.Role{status.Primary, status.Follower, status.Follower} {
		address := listenAsReplica(t, &soundMember{slot: func() int { return slot }, peers: &shared})
		peers = append(peers, status.Peer{Slot: slot, Role: role, Reachable: true, ClientAddress: address})
	}
	shared.Store(&peers)
	var calls atomic.Int32
	balancer := listenAsReplica(t, &soundMember{slot: func() int { return int(calls.Add(1)-1) % 3 }, peers: &shared})
	cluster := target{access: access{Address: []string{balancer}, Timeout: 20 * time.Second}}
	must(t, (&statusVerb{SafeToStop: new(2), target: cluster}).Run(t.Context()))
}
