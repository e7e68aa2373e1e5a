package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
)

// A census finds out, before a salvage, which of the other replicas are running and what they hold.
//
// Before anything is changed, each replica must answer, or the operator must name its slot. No error
// proves that a replica is stopped, since a firewall refuses a connection just as an idle machine does.
// The slots and their addresses come from the cluster file, from the salvaged disk, and from the
// replicas that answer.
//
// A refusal at both the client and the peer address only ends the wait for an answer, and lets a
// plan be printed.
type census struct {
	options   client.Options
	cluster   string                 // the cluster's name
	own       vsr.Slot               // the slot whose directory is being salvaged
	without   []int                  // the slots that the operator says are not running
	slots     vsr.SlotSet            // the slots to account for
	addresses map[string]vsr.SlotSet // the client addresses to ask, each with the slots that may be there
	peers     map[string]vsr.SlotSet // the peer addresses to dial, each with the slots that may be there

	// These are the results of the latest round.
	running   []*status.Replica
	failures  map[string]error     // by client address
	mayListen [vsr.MaxSlots]string // by silent slot, why a replica may be listening at its peer address
	answered  vsr.SlotSet
	heard     vsr.SlotSet // the slots that a running replica is in touch with
}

func (v *salvageVerb) newCensus(plan *salvage.Plan, label datadir.Label) (*census, error) {
	c := &census{
		cluster: label.Cluster, own: label.Slot, without: v.Without, slots: plan.Membership().Slots(),
		addresses: map[string]vsr.SlotSet{}, peers: map[string]vsr.SlotSet{},
	}
	if v.Config != "" || len(v.Address) == 0 {
		file, err := findCluster(v.Config)
		if err != nil {
			return nil, err
		}
		if file.Name != label.Cluster {
			return nil, fmt.Errorf("%s belongs to cluster %q, but the cluster file describes %q: check --config", v.Dir, label.Cluster, file.Name)
		}
		for slot, r := range file.Replicas {
			c.expect(slot, r.Client, r.Peer)
		}
	}
	for slot, location := range plan.Locations {
		c.expect(slot, location.Client, location.Peer)
	}
	var err error
	c.options, err = v.options(pki.RoleRead)
	c.options.LogID = "" // a replica of another log must be seen too
	for _, address := range c.options.Addresses {
		c.addresses[address] |= 0
	}
	return c, err
}

// expect adds the addresses at which a slot's replica may be running.
func (c *census) expect(slot int, clientAddress, peerAddress string) {
	if clientAddress != "" {
		c.slots |= vsr.SetOf(vsr.Slot(slot))
		c.addresses[clientAddress] |= vsr.SetOf(vsr.Slot(slot))
	}
	if peerAddress != "" {
		c.peers[peerAddress] |= vsr.SetOf(vsr.Slot(slot))
	}
}

// take asks round after round, until no more answers are to be expected or the time is up. It fails only
// if ctx ends: the errors of an interrupted round say nothing about the replicas.
func (c *census) take(ctx context.Context, timeout time.Duration) error {
	first, err := client.New(c.options)
	if err != nil {
		return err
	}
	defer first.Close()
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		asked := len(c.addresses)
		c.askAll(ctx, first)
		c.dialPeers(ctx)
		switch {
		case ctx.Err() != nil:
			return errInterrupted
		case len(c.addresses) > asked:
		case c.denial() != nil || c.checkComplete() == nil || time.Now().After(deadline):
			return nil
		}
	}
}

func (c *census) askAll(ctx context.Context, first *client.Client) {
	addresses := slices.Sorted(maps.Keys(c.addresses))
	reports := make([]client.Report, len(addresses))
	var group sync.WaitGroup
	for i, address := range addresses {
		group.Go(func() { reports[i] = c.ask(ctx, first, address) })
	}
	group.Wait()
	c.running, c.failures, c.answered, c.heard = nil, map[string]error{}, 0, 0
	for _, report := range reports {
		c.record(report)
	}
}

// dialPeers tries the peer addresses of the slots that have not answered.
func (c *census) dialPeers(ctx context.Context) {
	addresses := slices.DeleteFunc(slices.Sorted(maps.Keys(c.peers)), func(address string) bool { return c.peers[address]&c.silent() == 0 })
	reasons := make([]string, len(addresses))
	var group sync.WaitGroup
	for i, address := range addresses {
		group.Go(func() { reasons[i] = whyMayListen(ctx, address) })
	}
	group.Wait()
	c.mayListen = [vsr.MaxSlots]string{}
	for i, address := range addresses {
		for slot := range c.peers[address].All {
			c.mayListen[slot] = cmp.Or(c.mayListen[slot], reasons[i])
		}
	}
}

// whyMayListen returns why a replica may be listening at a peer address, or "" if the connection is
// refused. A proxy with nothing behind it refuses by closing the connection at once, whereas a
// replica waits ten seconds for a handshake.
func whyMayListen(ctx context.Context, address string) string {
	conn, err := (&net.Dialer{Timeout: 3 * time.Second}).DialContext(ctx, "tcp", address)
	if err == nil {
		defer conn.Close()
		_ = conn.SetReadDeadline(time.Now().Add(time.Second))
		_, err = conn.Read(make([]byte, 1))
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, syscall.ECONNRESET), errors.Is(err, io.EOF):
		return ""
	case conn != nil:
		return "its client address refuses connections, but its peer address " + address + " accepts them"
	}
	return err.Error()
}

func (c *census) ask(ctx context.Context, first *client.Client, address string) client.Report {
	options := c.options
	options.Addresses, options.FixedAddresses = []string{address}, true
	one, err := first.Sibling(options)
	if err != nil {
		return client.Report{Address: address, Err: err}
	}
	defer one.Close()
	return one.Status(ctx)[0]
}

func (c *census) record(report client.Report) {
	r := report.Status
	switch {
	case report.Err != nil:
		c.failures[report.Address] = report.Err
		return
	case r.Cluster != c.cluster:
		c.failures[report.Address] = fmt.Errorf("%s belongs to cluster %q", report.Address, r.Cluster)
		return
	}
	c.running = append(c.running, r)
	c.answered |= vsr.SetOf(vsr.Slot(r.Slot))
	for _, peer := range r.Peers {
		if !peer.Absent {
			c.slots |= vsr.SetOf(vsr.Slot(peer.Slot))
			c.expect(peer.Slot, peer.ClientAddress, peer.PeerAddress)
		}
		if peer.Reachable {
			c.heard |= vsr.SetOf(vsr.Slot(peer.Slot))
		}
	}
}

// silent returns the other slots whose replicas have not answered.
func (c *census) silent() vsr.SlotSet { return c.slots &^ c.answered &^ vsr.SetOf(c.own) }

// whyMayRun returns why a silent slot's replica may be running, or "" if every one of its addresses
// has refused the connection.
func (c *census) whyMayRun(slot vsr.Slot) string {
	if c.heard.Has(slot) {
		return "its peers hear it"
	}
	why := "its address is not known"
	for _, address := range slices.Sorted(maps.Keys(c.addresses)) {
		switch err := c.failures[address]; {
		case !c.addresses[address].Has(slot):
		case errors.Is(err, syscall.ECONNREFUSED):
			why = ""
		case err == nil:
			return "another replica answers at " + address
		default:
			return err.Error()
		}
	}
	return cmp.Or(why, c.mayListen[slot])
}

// denial returns an error if a replica and this command have refused each other's certificates.
func (c *census) denial() error {
	for _, address := range slices.Sorted(maps.Keys(c.failures)) {
		if err := c.failures[address]; errors.Is(err, client.ErrDenied) {
			return fmt.Errorf("a replica is running, but cannot be compared: %w", err)
		}
	}
	return nil
}

// checkComplete returns an error unless every replica has answered, has refused its connections, or has been named.
func (c *census) checkComplete() error {
	if err := c.denial(); err != nil {
		return err
	}
	if heard := c.silent() & c.heard; heard != 0 {
		return fmt.Errorf("running replicas are in touch with %s, which cannot be compared from here: check the network and the cluster file", status.Name(heard.Ints()))
	}
	inDoubt := c.silent().Where(func(slot vsr.Slot) bool { return c.whyMayRun(slot) != "" })
	if unnamed := inDoubt & c.unnamed(); unnamed != 0 {
		return fmt.Errorf("%s may be running, and may hold more of the log: check the network; only if every silent replica is stopped, give %s",
			status.Name(unnamed.Ints()), c.withoutFlag())
	}
	return nil
}

// checkNamed returns an error unless the operator has named every replica that has not answered.
func (c *census) checkNamed() error {
	if c.unnamed() == 0 {
		return nil
	}
	return fmt.Errorf("%s may be running behind a firewall: look at each machine; only if its replica is stopped, give %s",
		status.Name(c.unnamed().Ints()), c.withoutFlag())
}

// unnamed returns the silent slots that the operator has not named.
func (c *census) unnamed() vsr.SlotSet {
	return c.silent().Where(func(slot vsr.Slot) bool { return !slices.Contains(c.without, int(slot)) })
}

// withoutFlag returns the flag that names every silent slot.
func (c *census) withoutFlag() string {
	return "--without " + strings.ReplaceAll(strings.Trim(c.silent().String(), "[]"), " ", ",")
}

func (c *census) print() {
	fmt.Println("\nThe other replicas:")
	for _, r := range c.running {
		fmt.Printf("  replica %d: %s; its log ends at entry %d of view %d\n", r.Slot, r.ColdStart.Trust, r.Head, r.ColdStart.HeadView)
	}
	for slot := range c.silent().All {
		if why := c.whyMayRun(slot); why != "" {
			fmt.Printf("  replica %d: not compared, and may be running: %s\n", slot, why)
		} else {
			fmt.Printf("  replica %d: refuses connections, so not compared; it is stopped or behind a firewall, and its disk may hold more\n", slot)
		}
	}
}
