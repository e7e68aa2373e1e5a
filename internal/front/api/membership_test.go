package api_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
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

// A swappingMembership makes two swaps just before it answers one request. As a primary does, it
// accepts a change whose slots have their roles already.
type swappingMembership struct {
	forgetfulMembership
	swaps        vsr.Change
	requestsLeft int // until the swaps
}

func (m *swappingMembership) ChangeMembership(context.Context, vsr.Change) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.requestsLeft--
	if m.requestsLeft == 0 {
		m.roster = m.swaps.Apply(m.roster)
	}
	return nil
}

const changeMembership = "/ledgerlog.v1.AdminService/ChangeMembership"

func TestAResizeThatSwapsOvertakeFails(t *testing.T) {
	swaps := vsr.Change{Promote: vsr.SetOf(5) | vsr.SetOf(6), Demote: vsr.SetOf(3) | vsr.SetOf(4)}
	for _, request := range []string{`{"promote": [5, 6]}`, `{"demote": [3, 4]}`} {
		for requests := range 3 {
			membership := &swappingMembership{swaps: swaps, requestsLeft: requests}
			membership.roster.Members, membership.roster.Standbys = vsr.FirstSlots(5), swaps.Promote
			if requests == 0 {
				membership.roster = swaps.Apply(membership.roster)
			}
			d := open(t, api.Options{Plaintext: true, Membership: membership})
			membership.mu.Lock()
			membership.backend = d.replica
			membership.mu.Unlock()
			if status, answer := d.post(changeMembership, request); !strings.Contains(answer, "has 5 members") {
				t.Errorf("%s, with swaps at request %d, got %d %s", request, requests, status, answer)
			}
		}
	}
}

func TestAnInterruptedResizeIsConfirmedByRepeatingIt(t *testing.T) {
	membership := new(forgetfulMembership)
	membership.roster.Members, membership.roster.Standbys = vsr.FirstSlots(3), vsr.SetOf(3)|vsr.SetOf(4)
	d := open(t, api.Options{Plaintext: true, Membership: membership})
	membership.mu.Lock()
	membership.backend = d.replica
	membership.mu.Unlock()
	if status, answer := d.post(changeMembership, `{"promote": [3, 4]}`); status != http.StatusGatewayTimeout {
		t.Fatalf("the first request got %d %s", status, answer)
	}
	for _, request := range []string{`{"promote": [3, 4]}`, `{"promote": [3, 4], "epoch": 1}`} {
		if status, answer := d.post(changeMembership, request); status != http.StatusOK {
			t.Errorf("%s got %d %s", request, status, answer)
		}
	}
}
