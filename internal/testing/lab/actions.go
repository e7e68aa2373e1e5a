//go:build linux

package lab

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/recording"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/faultfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/link"
)

// A need is something that the lab must arrange because a scenario uses an action.
type need uint8

const (
	emulator     need = 1 << iota // every route goes through it
	faultyDisk                    // replicas run as `ledgerlab replica`
	volatileDisk                  // and can lose power
	chosenDisks                   // but only those that a step says
	fullDump                      // the checker reads the preloaded history back from this replica too
)

// An action is done once for the step, and then to each of its members. One
// that would have no effect is an error: a fault that never struck proves nothing.
type action struct {
	needs need
	first func(*deed) error
	each  func(*deed, *member) error
}

var actions map[string]action

func init() { // chaos takes steps, so the table refers to itself
	actions = map[string]action{
		"": {},

		"kill":    {each: (*deed).kill},
		"stop":    {each: (*deed).stop},
		"start":   {each: func(d *deed, m *member) error { return d.start(m) }},
		"restart": {each: (*deed).restart},
		"pause":   {each: (*deed).pause},
		"resume":  {each: (*deed).resume},
		"replace": {needs: emulator | fullDump, each: (*deed).replace},
		"wake":    {needs: emulator, each: (*deed).wake},

		"wipe":          {needs: fullDump, each: (*deed).wipe},
		"save-image":    {each: (*deed).saveImage},
		"restore-image": {needs: fullDump, each: (*deed).restoreImage},
		"flip-bits":     {needs: fullDump, each: (*deed).flipBits},
		"bad-sectors":   {needs: faultyDisk | fullDump, each: (*deed).breakSectors},
		"instrument":    {needs: chosenDisks, each: (*deed).instrument},
		"power-loss":    {needs: emulator | faultyDisk | volatileDisk, first: (*deed).darken, each: (*deed).losePower},
		"slow-disk":     {needs: faultyDisk, each: func(d *deed, m *member) error { return d.setDisk(m, faultfs.Condition{Slowdown: d.Factor}) }},
		"stall-disk":    {needs: faultyDisk, each: func(d *deed, m *member) error { return d.setDisk(m, faultfs.Condition{Stalled: true}) }},
		"fill-disk":     {needs: faultyDisk, each: func(d *deed, m *member) error { return d.setDisk(m, faultfs.Condition{Full: true}) }},
		"resize-disk":   {needs: faultyDisk, each: func(d *deed, m *member) error { return d.resizeDisk(m, int64(d.Size)) }},
		"exhaust-disk":  {needs: faultyDisk, each: (*deed).exhaustDisk},
		"mend-disk":     {needs: faultyDisk, each: func(d *deed, m *member) error { return d.setDisk(m, faultfs.Condition{}) }},

		"corrupt-memory": {needs: faultyDisk | fullDump, each: (*deed).corruptMemory},
		"set-clock":      {needs: faultyDisk, each: (*deed).spoilClock},

		"partition":    {needs: emulator, first: (*deed).partition},
		"cut-clients":  {needs: emulator, first: (*deed).cutClients},
		"heal":         {needs: emulator, first: (*deed).heal},
		"limit":        {needs: emulator, each: func(d *deed, m *member) error { return d.limit(m, d.Shape) }},
		"hold":         {needs: emulator, each: (*deed).hold},
		"release":      {needs: emulator, each: (*deed).release},
		"drop-clients": {needs: emulator, first: (*deed).dropClients},

		"abuse": {first: (*deed).issueAbuser, each: (*deed).abuse},

		"load":      {first: (*deed).changeLoad},
		"climb":     {first: (*deed).climb},
		"max-rate":  {first: (*deed).setMaxRate},
		"retention": {first: (*deed).setRetention},
		"restore":   {first: (*deed).restore},
		"chaos":     {needs: emulator | faultyDisk | volatileDisk, first: (*deed).chaos},
	}
}

var errNotRunning = errors.New("it is not running")

func (d *deed) kill(m *member) error {
	if !m.life.alive() {
		return errNotRunning
	}
	d.halt(m)
	return nil
}

// halt kills a member if it is alive.
func (c *cluster) halt(m *member) {
	c.end(m.life)
	c.note(recording.Down, m)
}

const stopTimeout = 30 * time.Second

func (d *deed) stop(m *member) error {
	if !m.running() {
		return errNotRunning
	}
	d.doom(m.life)
	m.life.signal(syscall.SIGTERM)
	select {
	case <-m.life.exited:
	case <-d.ctx.Done():
	case <-time.After(stopTimeout):
	}
	d.halt(m)
	if !m.life.command.ProcessState.Success() {
		return fmt.Errorf("it did not stop cleanly on SIGTERM: %v", m.life.command.ProcessState)
	}
	return nil
}

func (d *deed) restart(m *member) error {
	if err := d.stop(m); err != nil {
		return err
	}
	return d.start(m)
}

func (d *deed) pause(m *member) error {
	if !m.running() {
		return errNotRunning
	}
	m.life.freeze()
	d.locked(func() { m.life.paused = true })
	d.note(recording.Down, m)
	return nil
}

func (d *deed) resume(m *member) error {
	if !m.life.alive() || m.running() {
		return errors.New("it is not paused")
	}
	d.note(recording.Up, m)
	d.thaw(m.life)
	return nil
}

func (c *cluster) thaw(l *life) {
	c.locked(func() { l.paused = false })
	l.signal(syscall.SIGCONT)
}

// replace freezes a process, and starts a blank machine at its address. The old
// one keeps its disk and its connections, and can open more once it is woken.
func (d *deed) replace(m *member) (err error) {
	if m.twin != nil {
		return errors.New("it has a twin already")
	}
	if err := d.pause(m); err != nil {
		return err
	}
	d.note(recording.Wiped, m)
	d.locked(func() {
		m.twin, m.blank, m.wipedAgain, m.life.doomed = m.life, true, true, true
		m.dir = d.workspace.path("%s-%d", slotWord(m.slot), len(d.lives))
		err = d.chooseAddresses(m)
	})
	return errors.Join(err, d.writeConfig(m),
		d.links.control.Call("Links.Move", [2]string{m.routed.Peer, m.listen.Peer}, nil),
		d.links.control.Call("Links.Move", [2]string{m.routed.Client, m.listen.Client}, nil),
		d.start(m))
}

func (d *deed) wake(m *member) error {
	if m.twin == nil || !m.twin.paused {
		return errors.New("it has no frozen twin; replace it first")
	}
	d.thaw(m.twin)
	return nil
}

func (d *deed) partition() error {
	var fresh [][2]*member
	cut := func(from, to link.Node) bool {
		path := link.Path{From: from.Name, To: to.Name}
		defer func() { d.cuts[path] = true }()
		return !d.cuts[path]
	}
	for _, m := range d.on {
		for _, other := range d.from {
			if slices.Contains(d.on, other) {
				continue
			}
			if d.OneWay != "deaf" && cut(m.node(), other.node()) {
				fresh = append(fresh, [2]*member{m, other})
			}
			if d.OneWay != "mute" && cut(other.node(), m.node()) {
				fresh = append(fresh, [2]*member{other, m})
			}
			if d.Clients && d.OneWay != "deaf" {
				cut(m.node(), clientsOf(other.site))
			}
			if d.Clients && d.OneWay != "mute" {
				cut(clientsOf(other.site), m.node())
			}
		}
	}
	if len(d.cuts) == 0 {
		return errors.New("the partition cuts no link; say whom it is on")
	}
	err := d.applyCuts()
	for _, pair := range fresh {
		d.journal.Event(recording.Event{Time: recording.Now(), Kind: recording.Cut, Slot: pair[0].slot, Peer: pair[1].slot})
	}
	return err
}

// cutClients parts some replicas from the clients in From's sites, and leaves them their peers.
func (d *deed) cutClients() error {
	if len(d.on) == 0 {
		return errors.New("say whose clients to cut off")
	}
	for _, m := range d.on {
		for _, other := range d.from {
			for _, path := range bothWays(m.node(), clientsOf(other.site)) {
				if inbound := path.To == m.node().Name; d.OneWay == "" || inbound == (d.OneWay == "deaf") {
					d.cuts[path] = true
				}
			}
		}
	}
	return d.applyCuts()
}

// heal ends every partition, or only those between On and From.
func (d *deed) heal() error {
	before := len(d.cuts)
	for _, from := range d.members {
		for _, to := range d.members {
			chosen := d.On == "" ||
				slices.Contains(d.on, from) && slices.Contains(d.from, to) ||
				slices.Contains(d.on, to) && slices.Contains(d.from, from)
			if path := (link.Path{From: from.node().Name, To: to.node().Name}); chosen && d.cuts[path] {
				d.journal.Event(recording.Event{Time: recording.Now(), Kind: recording.Joined, Slot: from.slot, Peer: to.slot})
				delete(d.cuts, path)
			}
		}
	}
	if d.On == "" {
		clear(d.cuts)
	}
	if len(d.cuts) == before {
		return errors.New("there is no such partition to heal")
	}
	return d.applyCuts()
}

func (c *cluster) limit(m *member, shape Shape) error {
	c.locked(func() { m.limit = shape })
	return c.links.control.Call("Links.Limit", LimitOrder{m.node().Name, shape.emulated()}, nil)
}

func (d *deed) hold(m *member) error {
	if !m.running() {
		return errNotRunning
	}
	d.locked(func() {
		m.held, m.life.muffled = true, true
		d.noteHealth(m)
	})
	return d.links.control.Call("Links.Hold", m.node().Name, nil)
}

func (d *deed) release(m *member) error {
	if !m.held {
		return errors.New("nothing of it is held")
	}
	var bytes int64
	err := d.links.control.Call("Links.Release", m.node().Name, &bytes)
	d.detail("%s delivered late", formatBytes(bytes))
	d.locked(func() {
		m.held, m.life.muffled = false, false
		d.noteHealth(m)
	})
	return err
}

// dropClients resets the clients' connections to some replicas, or to all.
func (d *deed) dropClients() error {
	var paths []link.Path
	for _, m := range d.members {
		if d.On == "" || slices.Contains(d.on, m) {
			paths = append(paths, d.clientPathsOf(m)...)
		}
	}
	var dropped int
	if err := d.links.control.Call("Links.Drop", paths, &dropped); err != nil || dropped == 0 {
		return cmp.Or(err, errors.New("no client was connected"))
	}
	d.detail("%d connections", dropped)
	return nil
}

func (d *deed) setMaxRate() error {
	var addresses []string
	for _, m := range d.members {
		if m.running() {
			addresses = append(addresses, m.listen.Client)
		}
	}
	operator, err := d.operator(addresses...)
	if err != nil {
		return err
	}
	defer operator.Close()
	return operator.SetRebuildMaxRate(d.ctx, int64(d.Bandwidth))
}

// restore undoes every fault that is in force, and starts whoever is down. It
// does nothing that an operator's mending of machines and cables wouldn't.
func (d *deed) restore() (err error) {
	if len(d.cuts) > 0 {
		err = (&deed{lab: d.lab}).heal()
	}
	for _, m := range d.members {
		m.touched = false
		if m.twin != nil {
			d.end(m.twin)
			var seated bool
			d.locked(func() { seated = m.role().Votes() })
			if !seated { // it may be about to yield to the twin
				d.halt(m)
			}
			d.locked(func() { m.twin = nil; d.noteHealth(m) })
		}
		if m.held {
			err = errors.Join(err, d.release(m))
		}
		if m.limit != (Shape{}) {
			err = errors.Join(err, d.limit(m, Shape{}))
		}
		if m.diskCapacity != 0 {
			err = errors.Join(err, d.resizeDisk(m, 0))
		}
		if !m.life.alive() {
			err = errors.Join(err, d.start(m))
		}
		if m.life.paused {
			err = errors.Join(err, d.resume(m))
		}
		err = errors.Join(err, d.mendClock(m))
		if m.disk != (faultfs.Condition{}) {
			err = errors.Join(err, d.setDisk(m, faultfs.Condition{}))
		}
	}
	return err
}
