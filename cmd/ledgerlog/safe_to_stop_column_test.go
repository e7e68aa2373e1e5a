package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A hungMember still gives the last report that its loop published, and serves no read.
type hungMember struct{ *soundMember }

func (hungMember) GetMembership(ctx context.Context, _ *connect.Request[pb.GetMembershipRequest]) (*connect.Response[pb.GetMembershipResponse], error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStatusShowsNoReplicaAsSafeToStopBesideOneThatHasJustHung(t *testing.T) {
	knownbug.Open(t, "operator-safe-to-stop-column-counts-a-hung-replica")
	var peers atomic.Pointer[[]status.Peer]
	peers.Store(&[]status.Peer{
		{Slot: 0, Role: status.Primary, Reachable: true}, {Slot: 1, Role: status.Follower, Reachable: true}, {Slot: 2, Role: status.Follower, Reachable: true},
	})
	member := func(slot int) *soundMember { return &soundMember{slot: func() int { return slot }, peers: &peers} }
	addresses := []string{listenAsReplica(t, member(0)), listenAsReplica(t, member(1)), listenAsReplica(t, hungMember{member(2)})}
	verb := statusVerb{target: target{access: access{Address: addresses, Timeout: 2 * time.Second}}}
	verb.JSON = true

	printed, err := os.Create(filepath.Join(t.TempDir(), "status.json"))
	must(t, err)
	defer printed.Close()
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	os.Stdout = printed
	must(t, verb.Run(t.Context()))

	text, err := os.ReadFile(printed.Name())
	must(t, err)
	var shown struct {
		Members []struct {
			SafeToStop bool `json:"safe_to_stop"`
		}
	}
	must(t, json.Unmarshal(text, &shown))
	if shown.Members[1].SafeToStop {
		t.Error("replica 1 is shown as safe to stop, although replica 2 serves no read")
	}
}
