package main

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/api"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// A voter is one of three replicas that all report a healthy cluster, whatever they do with requests.
type voter struct {
	*apitest.Replica
	newest uint32 // cluster version that its build supports
}

func (v voter) Status() status.Replica {
	peers := []status.Peer{
		{Slot: 0, Reachable: true, Role: status.Primary},
		{Slot: 1, Reachable: true, Role: status.Follower},
		{Slot: 2, Reachable: true, Role: status.Follower},
	}
	return status.Replica{
		Cluster: "test", Slot: v.Slot, Role: peers[v.Slot].Role, Ready: true, History: true,
		Quorum: 2, Peers: peers, Build: status.Build{Oldest: 1, Newest: v.newest},
	}
}

// Replica 2 has been rolled back to the first release, which votes while it indexes its history again.
func TestNoOtherReplicaIsSafeToStopUntilTheFirstReleaseHasIndexed(t *testing.T) {
	_, credentials := apitest.Certificates(t, "test")
	var rolledBack voter
	verb := statusVerb{target: target{access: access{Timeout: time.Minute}}}
	for slot, newest := range []uint32{3, 3, 1} {
		rolledBack = voter{&apitest.Replica{Log: apitest.NewLog(1), Slot: slot}, newest}
		server := api.New(api.Options{Backend: rolledBack, Credentials: credentials, Plaintext: true})
		port, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		go func() { _ = server.Serve(port) }()
		t.Cleanup(func() { server.Close(context.Background()) })
		verb.Address = append(verb.Address, port.Addr().String())
	}
	isSafe := func(slot int) bool {
		verb.SafeToStop = &slot
		return verb.Run(t.Context()) == nil
	}
	// A starved machine can miss the command's own time limits, which only ever makes the answer "no".
	awaitSafe := func(slot int) {
		for deadline := time.Now().Add(time.Minute); !isSafe(slot); {
			if time.Now().After(deadline) {
				t.Fatalf("replica %d is never safe to stop", slot)
			}
		}
	}

	rolledBack.Set(apitest.FalselyReady)
	awaitSafe(2)
	if isSafe(1) {
		t.Error("replica 1 is safe to stop while replica 2 cannot look up an id")
	}
	rolledBack.Set(apitest.Healthy)
	awaitSafe(1)
}
