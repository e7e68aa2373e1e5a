package server

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// join starts a new machine for a slot. Only its own configuration lists it.
func (c *cluster) join(slot int) client.Location {
	peer, err := apitest.FreeAddress()
	c.must(err)
	address, err := apitest.FreeAddress()
	c.must(err)
	file := *c.config
	file.Replicas = slices.Concat(file.Replicas, slices.Repeat([]config.Replica{{Unlisted: true}}, slot-len(file.Replicas)),
		[]config.Replica{{Peer: peer, Client: address, Standby: true}})
	c.must(pki.IssueReplica(file.Certs, slot, pki.Host{}))

	options := Options{Config: &file, Slot: vsr.Slot(slot), Dir: c.TempDir(), Logger: slog.New(slog.NewTextHandler(c.Output(), nil)).With("slot", slot)}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- Run(ctx, options) }()
	c.Cleanup(func() { cancel(); c.must(<-ended) })
	return client.Location{Slot: slot, Peer: peer, Client: address}
}

// change makes a change, and waits out any refusal that a slow machine could cause.
func (c *cluster) change(change client.MembershipChange) {
	for deadline := time.Now().Add(2 * time.Minute); ; {
		membership, err := c.client.Membership(c.Context())
		c.must(err)
		if err = c.client.ChangeMembership(c.Context(), membership, change); !errors.Is(err, client.ErrUnsafe) || time.Now().After(deadline) {
			c.must(err)
			return
		}
	}
}

func TestAClientFollowsTheClusterToNewMachines(t *testing.T) {
	c := found(t)
	open := func() {
		_, err := c.client.OpenAccount(c.Context(), client.NewID(), "EUR", 0)
		c.must(err)
	}
	for old, slot := range []int{3, 9, 15} {
		c.change(client.MembershipChange{Add: new(c.join(slot)), AllowOldDisks: true})
		c.change(client.MembershipChange{Promote: []int{slot}, Demote: []int{old}})
		open()
	}
	// The client has had to be told of the new machines by now, since it is about to lose the old.
	for deadline := time.Now().Add(2 * time.Minute); len(c.client.Survey(c.Context())) < 6 && time.Now().Before(deadline); {
		open()
	}
	for _, stop := range c.stops {
		stop()
	}
	open()
	c.change(client.MembershipChange{Remove: []int{0, 1, 2}})
	membership, err := c.client.Membership(c.Context())
	c.must(err)
	if len(membership.Members) != 3 || len(membership.Standbys) != 0 || membership.Epoch != 7 {
		t.Errorf("the membership is %+v", membership)
	}
}

func TestRemovingASlotThatTheClusterLacksRevokesNothing(t *testing.T) {
	c := found(t)
	membership, err := c.client.Membership(c.Context())
	c.must(err)
	if err := c.client.ChangeMembership(c.Context(), membership, client.MembershipChange{Remove: []int{5}}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("got %v", err)
	}
	if settings, err := c.client.Settings(c.Context()); err != nil || settings.Version != membership.SettingsVersion {
		t.Errorf("the settings are now %+v, %v", settings, err)
	}
}
