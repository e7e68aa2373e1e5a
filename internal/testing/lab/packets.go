//go:build linux

package lab

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/testing/lab/link"
)

// In a scenario with `packets = true`, each replica runs in its own network namespace, and the
// emulator carries IP packets between the namespaces. Clients still use the proxies.

// peerPort is every replica's peer port, in its own namespace.
const peerPort = 7400

// AttachRequest gives each replica a network namespace. It is exported because net/rpc requires that.
type AttachRequest struct {
	Hosts []link.Host
	Seed  uint64
}

func (s *linkService) Attach(request AttachRequest, attachment *link.Attachment) (err error) {
	*attachment, err = s.network.Attach(request.Hosts, request.Seed)
	return err
}

func (s *linkService) SetLoss(fraction float64, _ *bool) error {
	s.network.SetLoss(fraction)
	return nil
}

// attachMembers makes the members' namespaces, and moves their peer addresses there.
func (c *cluster) attachMembers() error {
	request := AttachRequest{Seed: c.scenario.Seed}
	for _, m := range c.members {
		address := netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + m.slot)}) // reserved for examples, and never routed
		m.listen.Peer = netip.AddrPortFrom(address, peerPort).String()
		m.routed.Peer = m.listen.Peer
		request.Hosts = append(request.Hosts, link.Host{Node: m.node(), Address: address, Exposed: []string{m.listen.Client, m.pprof}})
	}
	var attachment link.Attachment
	if err := c.links.control.Call("Links.Attach", request, &attachment); err != nil {
		return err
	}
	for i, m := range c.members {
		m.namespace = attachment.Namespaces[i]
	}
	c.congestionControl = attachment.CongestionControl
	return nil
}

// spawnFor starts a member's process, in the member's namespace if it has one.
func (c *cluster) spawnFor(m *member, argv []string) (p *process, err error) {
	run := func() error {
		p, err = spawn(c.logPath(slotWord(m.slot)), argv...)
		return err
	}
	if m.namespace == "" {
		err = run()
	} else {
		err = link.InNamespace(m.namespace, run)
	}
	return p, err
}

func (d *stepRun) setLoss() error {
	d.detail("%g%% of packets", 100*d.Loss)
	return d.links.control.Call("Links.SetLoss", d.Loss, nil)
}

// checkPackets finds faults that the scenario's kind of network cannot inject.
func (s *Scenario) checkPackets() (err error) {
	dropsPackets := slices.ContainsFunc(s.Links, func(l Link) bool { return l.Loss != 0 })
	for i, step := range s.Steps {
		dropsPackets = dropsPackets || step.Do == "set-loss"
		if s.Packets && slices.Contains([]string{"hold", "release", "replace", "abuse", "chaos"}, step.Do) {
			err = errors.Join(err, fmt.Errorf("step %d: %s works only with the proxies; leave out packets = true", i+1, step.Do))
		}
	}
	if dropsPackets && !s.Packets {
		return errors.New("a proxy cannot lose a packet; to use loss, add packets = true")
	}
	return err
}
