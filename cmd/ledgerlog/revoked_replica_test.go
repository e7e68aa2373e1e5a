package main

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

const revokedSlot = 2

// listenWithARevokedReplica starts three fake members, of which two say that the third is revoked. The target names only the first.
// Once a read has been served, the sound members' handshakes wait for the revoked one to answer or be refused, as if it were the nearest.
func listenWithARevokedReplica(t *testing.T) (_ target, requestsToRevoked *atomic.Int64) {
	certs, _ := apitest.Certificates(t, "test")
	requestsToRevoked = new(atomic.Int64)
	judged, noteJudged := context.WithCancel(t.Context())
	t.Cleanup(noteJudged)
	var servedRead atomic.Bool
	var shared atomic.Pointer[[]status.Peer]
	var peers []status.Peer
	for slot, role := range []status.Role{status.Primary, status.Follower, status.Follower} {
		credentials, err := pki.Load(certs, pki.ReplicaName(slot))
		must(t, err)
		_, admin := rpc.NewAdminServiceHandler(&soundMember{slot: func() int { return slot }, peers: &shared})
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if slot == revokedSlot {
				requestsToRevoked.Add(1)
			} else if r.URL.Path == rpc.AdminServiceGetMembershipProcedure {
				servedRead.Store(true)
			}
			admin.ServeHTTP(w, r)
		}))
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if slot == revokedSlot && (state == http.StateIdle || state == http.StateClosed) {
				noteJudged()
			} else if slot != revokedSlot && state == http.StateNew && servedRead.Load() {
				<-judged.Done()
			}
		}
		if slot != revokedSlot {
			credentials.Enforce(pki.Revocations{pki.ReplicaName(revokedSlot): {Cutoff: time.Now().Add(time.Hour)}}, 1)
			credentials.SetServing(true)
		}
		server.Listener = tls.NewListener(server.Listener, credentials.ServerConfig())
		server.Start()
		t.Cleanup(server.Close)
		peers = append(peers, status.Peer{Slot: slot, Role: role, Reachable: true, ClientAddress: server.Listener.Addr().String()})
	}
	shared.Store(&peers)
	return target{access: access{Address: []string{peers[0].ClientAddress}, Certs: certs, Timeout: 20 * time.Second}}, requestsToRevoked
}

func TestSafeToStopAsksNoReplicaThatItHasHeardToBeRevoked(t *testing.T) {
	cluster, requestsToRevoked := listenWithARevokedReplica(t)
	err := (&statusVerb{SafeToStop: new(1), target: cluster}).Run(t.Context())
	if count := requestsToRevoked.Load(); count > 0 || err == nil {
		t.Errorf("the revoked replica got %d requests, and the command's error is %v", count, err)
	}
}

func TestACensusCountsNoReplicaThatItHasHeardToBeRevoked(t *testing.T) {
	cluster, _ := listenWithARevokedReplica(t)
	options, err := cluster.options(pki.RoleRead)
	must(t, err)
	c := census{options: options, cluster: "test", own: 1, addresses: map[string]vsr.SlotSet{cluster.Address[0]: 0}}
	must(t, c.take(t.Context(), cluster.Timeout))
	if !c.answered.Has(0) || c.answered.Has(revokedSlot) {
		t.Errorf("replica %d is revoked, and the census has the answers of %v", revokedSlot, c.answered)
	}
}
