package api_test

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A forgetfulMembership commits every change, and then loses the answer.
type forgetfulMembership struct {
	backend api.Backend
	mu      sync.Mutex
	roster  vsr.Roster
}

func (m *forgetfulMembership) Layout(ctx context.Context) (replica.Layout, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	settings, err := m.backend.Settings(ctx)
	return replica.Layout{Roster: m.roster, Settings: settings, Locations: statemachine.Locations{3: {Peer: "d:1", Client: "d:2"}}}, err
}

func (m *forgetfulMembership) ChangeMembership(_ context.Context, change vsr.Change) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if change.DryRun {
		return nil
	}
	m.roster = change.Apply(m.roster)
	return vsr.ErrChangeUnknown
}

func TestAnInterruptedRemovalOfAFoundingSlotIsFinishedByRepeatingIt(t *testing.T) {
	membership := new(forgetfulMembership)
	membership.roster.Members, membership.roster.Standbys = vsr.FirstSlots(3), vsr.SetOf(3)
	d := open(t, api.Options{Plaintext: true, Membership: membership})
	membership.mu.Lock()
	membership.backend = d.replica
	membership.mu.Unlock()

	const method = "/ledgerlog.v1.AdminService/ChangeMembership"
	if status, answer := d.post(method, `{"remove": [3]}`); status != http.StatusGatewayTimeout {
		t.Fatalf("the first request got %d %s", status, answer)
	}
	if status, answer := d.post(method, `{"remove": [3], "epoch": 1}`); status != http.StatusOK {
		t.Fatalf("the second request got %d %s", status, answer)
	}
	settings, _ := d.replica.Settings(t.Context())
	if _, revoked := settings.Revoked.Cutoffs()["replica-3"]; !revoked || !settings.Directory.Locations()[3].Removed {
		t.Errorf("the settings are %+v", settings)
	}
}
