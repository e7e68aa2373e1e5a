//go:build linux

package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// placeExtraMachines gives the standbys and the spares the slots after the members'. From then on,
// Sites has the site of every machine.
func (s *Scenario) placeExtraMachines() { s.Sites = slices.Concat(s.Sites, s.Standbys, s.Spares) }

// founding returns the membership with which the cluster is founded.
func (s *Scenario) founding() vsr.Membership {
	founders := len(s.Sites) - len(s.Spares)
	members := vsr.FirstSlots(founders - len(s.Standbys))
	return vsr.Membership{Members: members, Standbys: vsr.FirstSlots(founders) &^ members}
}

// An address in the log is the same for every replica, but an emulated route is between two
// machines. So each replica has a file that maps the addresses in the log to its own routes.

func (c *cluster) routesPath(m *member) string {
	return c.workspace.path("%s.routes", slotWord(m.slot))
}

// writeRoutes gives a machine a route to each address that has been put in the log, if it has none yet.
func (c *cluster) writeRoutes(from *member) (err error) {
	for _, to := range c.members {
		if address := to.listen.Peer; to.announced && from.routes[address] == "" && err == nil {
			from.routes[address], err = c.route(from.node(), to, address)
		}
	}
	text, _ := json.Marshal(from.routes)
	path := c.routesPath(from)
	return errors.Join(err, os.WriteFile(path+".new", text, 0o644), os.Rename(path+".new", path))
}

// dialByRoutes dials an address through the route that a file gives for it, or else directly.
func dialByRoutes(path string) func(context.Context, string) (net.Conn, error) {
	if path == "" {
		return nil
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		var routes map[string]string
		if text, err := os.ReadFile(path); err == nil {
			_ = json.Unmarshal(text, &routes) // the file is replaced whole
		}
		return new(net.Dialer).DialContext(ctx, "tcp", cmp.Or(routes[address], address))
	}
}

// announce runs `member add` or `member set` with a machine's present location.
func (d *stepRun) announce(verb string, m *member) (err error) {
	m.announced = true
	for _, from := range d.members {
		err = errors.Join(err, d.writeRoutes(from))
	}
	if err != nil {
		return err
	}
	return d.memberCommand(verb, []*member{m}, "--peer", m.listen.Peer, "--client", m.listen.Client, "--site", m.site)
}

// memberCommand runs `ledgerlog member`.
func (d *stepRun) memberCommand(verb string, slots []*member, flags ...string) error {
	argv := []string{"member", verb}
	for _, m := range slots {
		argv = append(argv, strconv.Itoa(m.slot))
	}
	if verb == "add" {
		argv = append(argv, "--allow-old-disks")
	}
	argv = slices.Concat(argv, flags, strings.Fields(d.Flags))
	d.detail("%s", strings.Join(argv[1:2+len(slots)], " "))
	return d.command(d.Refused, argv...)
}

// command runs `ledgerlog`. Like an operator, it repeats a command that fails, until the step's
// timeout. If a refusal is given, the command must instead fail with that reason.
func (d *stepRun) command(refusal string, argv ...string) error {
	for began, attempt := time.Now(), 1; ; attempt++ {
		var addresses []string
		d.locked(func() { addresses = d.runningAddresses() })
		target := []string{"--certs", d.workspace.path("certs"), "--address", strings.Join(addresses, ",")}
		out, err := exec.CommandContext(d.ctx, d.options.Binary, slices.Concat(argv, target)...).CombinedOutput()
		switch {
		case refusal != "" && err == nil:
			return fmt.Errorf("it was not refused:\n%s", out)
		case err == nil || refusal != "" && strings.Contains(string(out), refusal):
			d.detail("attempt %d, %.2f s", attempt, time.Since(began).Seconds())
			return nil
		case d.ctx.Err() != nil || time.Since(began) > cmp.Or(d.Timeout.Duration, defaultTimeout):
			return fmt.Errorf("%w:\n%s", err, out)
		}
		_ = sleep(d.ctx, 100*time.Millisecond)
	}
}

// addMembers adds machines that are outside the cluster. One that has been removed first gets a
// blank disk and a new certificate.
func (d *stepRun) addMembers() error {
	for _, m := range d.on {
		if !m.instance.alive() {
			_ = os.Remove(m.dir + ".mark") // there may be no watermark
			if err := errors.Join(pki.IssueReplica(d.workspace.path("certs"), m.slot, pki.Host{}), d.wipe(m)); err != nil {
				return err
			}
		}
		d.locked(func() { m.outside = false })
		if err := d.announce("add", m); err != nil {
			return err
		}
	}
	return nil
}

// removeMembers removes standbys, and checks that each process which was running stops by itself.
func (d *stepRun) removeMembers() error {
	if d.Refused != "" {
		return d.memberCommand("remove", d.on)
	}
	for _, m := range d.on {
		d.expectExit(m.instance)
	}
	running := slices.DeleteFunc(slices.Clone(d.on), func(m *member) bool { return !m.running() })
	if err := d.memberCommand("remove", d.on); err != nil {
		return err
	}
	for _, m := range running {
		select {
		case <-m.instance.exited:
		case <-time.After(stopTimeout):
			return fmt.Errorf("%s is still running", slotWord(m.slot))
		}
		if last := exitReason(d.logPath(slotWord(m.slot))); !strings.Contains(last, vsr.ErrRemoved.Error()) {
			return fmt.Errorf("%s stopped for another reason: %s", slotWord(m.slot), last)
		}
	}
	for _, m := range d.on {
		d.halt(m)
		d.locked(func() { m.outside = true })
	}
	return nil
}

// moveMembers kills each machine, and starts it with its disk at new addresses, and perhaps at a new
// site. Its old addresses go dead, and no other machine's cluster file changes.
func (d *stepRun) moveMembers() (err error) {
	for _, m := range d.on {
		d.halt(m)
		d.locked(func() {
			m.site = cmp.Or(d.Site, m.site)
			err = d.chooseAddresses(m)
			m.peers, m.routes = nil, map[string]string{} // its own routes begin at its new site
		})
		if err = errors.Join(err, d.writeConfig(m), d.announce("set", m), d.start(m)); err != nil {
			return err
		}
	}
	return nil
}

// foundingSlots returns the members for [recording.Meta], which needs them only if some machines are not members.
func (s *Scenario) foundingSlots() recording.Slots {
	if len(s.Standbys)+len(s.Spares) == 0 {
		return 0
	}
	return recording.Slots(s.founding().Members)
}
