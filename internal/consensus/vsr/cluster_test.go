package vsr

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// tickInterval is how far the clock moves between two ticks.
const tickInterval = 10 * time.Millisecond

// A cluster runs a few Replicas against each other, with a queue for a network and
// a slice for each disk. Messages and disk writes take no time and complete in the
// order in which they began, unless a rule holds them back or drops them.
type cluster struct {
	t        *testing.T
	founding Membership
	tuning   Tuning
	now      time.Duration
	nodes    []*node
	queue    []event
	rules    []rule
	marked   bool   // each node keeps a watermark
	starts   uint64 // processes started so far; seeds the next process's random source

	safety  *safety
	printer *printer
}

// A node is the host of one slot.
type node struct {
	slot      Slot
	replica   *Replica // nil while the process is down
	disk      disk
	image     disk       // the copy that "save-image" took
	watermark *Watermark // what the other device holds; it is written in no time
	newest    Version    // the newest version that its build supports; zero means [traceVersion]
	notReady  bool       // the host tells its replica that it is not ready to vote
}

// A disk is a node's durable state. Its log always starts at index 1: the entries
// that a checkpoint covers stand in for that checkpoint.
type disk struct {
	HardState
	log []*Entry
}

func (d disk) has(p Point) bool {
	return p.Index == 0 || int(p.Index) <= len(d.log) && d.log[p.Index-1].Point == p
}

// An event is a message in flight or, if write is set, a disk write in flight.
type event struct {
	Send
	write *Write
}

// A rule says what happens to the events that match a pattern.
type rule struct {
	action  string // "hold", "drop" or "duplicate"
	pattern pattern
}

func newCluster(t *testing.T, slots int, founding Membership, tuning Tuning, marked bool, p *printer) *cluster {
	c := &cluster{t: t, founding: founding, tuning: tuning, marked: marked, now: time.Second, safety: newSafety(t), printer: p}
	for slot := range Slot(slots) {
		c.nodes = append(c.nodes, &node{slot: slot})
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	return c
}

// start runs a new process on whatever the node's disk holds.
func (c *cluster) start(n *node) {
	c.stop(n)
	found := Disk{HardState: n.disk.HardState, Watermark: n.watermark}
	for _, e := range n.disk.log {
		if !found.Replay(e) {
			c.t.Fatalf("%s wrote %v, which does not join its log", slotName(n.slot), e.Point)
		}
	}
	c.starts++
	n.replica = New(Config{
		Slot: n.slot, Founding: c.founding, Tuning: c.tuning,
		Rand:           rand.New(rand.NewPCG(c.starts, 0)),
		Probe:          func(name string) { c.printer.probe(c.now, n.slot, name) },
		KeepsWatermark: c.marked,
		Versions:       Versions{traceVersion, max(n.newest, traceVersion)},
	}, found, c.now)
	n.replica.SetContacts(c.founding.Slots(), Sites{})
	c.input(n, func(*Replica) {})
}

// stop kills a process. Its write in flight is lost, but its messages are not.
func (c *cluster) stop(n *node) {
	n.replica = nil
	c.queue = slices.DeleteFunc(c.queue, func(e event) bool { return e.write != nil && e.To == n.slot })
}

// input does what a host does for each input: set the time, call the replica, and
// drain it. The invariants are checked before and after the drain.
func (c *cluster) input(n *node, call func(*Replica)) {
	r := n.replica
	if r == nil {
		return
	}
	r.SetTime(c.now, int64(c.now), c.now)
	r.SetWitnessedTime(c.now)
	call(r)
	r.SetReadyToVote(!n.notReady && !r.State().MustPull)
	c.observe(n)

	if mark := r.NextWatermark(); mark != nil {
		c.safety.require(n.disk.View >= mark.View && n.disk.has(mark.Stored), n, "a watermark follows the log's sync")
		c.printer.watermark(c.now, n.slot, mark)
		n.watermark = mark
		r.WatermarkWritten(true)
	}
	sends, write := r.Drain()
	c.observe(n)
	for _, send := range sends {
		c.safety.checkSend(n, send)
		c.enqueue(event{Send: send})
	}
	if write != nil {
		c.enqueue(event{Send: Send{To: n.slot, From: r.Self()}, write: write})
	}
	if err := r.Err(); err != nil {
		c.printer.note(c.now, n.slot, "exits: %v", err)
		c.stop(n)
	}
}

func (c *cluster) observe(n *node) {
	c.printer.changes(c.now, n.replica)
	c.safety.check(n, c.nodes)
}

func (c *cluster) enqueue(e event) {
	if !c.ruled("drop", e) {
		c.queue = append(c.queue, e)
	}
}

func (c *cluster) ruled(action string, e event) bool {
	return slices.ContainsFunc(c.rules, func(r rule) bool { return r.action == action && r.pattern.matches(e) })
}

// settle completes events until only those that are held remain.
func (c *cluster) settle() {
	for range 10_000 {
		i := slices.IndexFunc(c.queue, func(e event) bool { return !c.ruled("hold", e) })
		if i < 0 {
			return
		}
		e := c.queue[i]
		c.queue = slices.Delete(c.queue, i, i+1)
		if e.write != nil {
			c.sync(c.nodes[e.To], e.write)
			continue
		}
		c.deliver(e.Send)
		if c.ruled("duplicate", e) {
			// The copy is held, as is every later message like it, until "release".
			c.queue = append(c.queue, e)
			c.rules[slices.IndexFunc(c.rules, func(r rule) bool { return r.action == "duplicate" })].action = "hold"
		}
	}
	c.t.Fatal("the replicas exchange messages for ever, though no time passes")
}

// deliver passes a message through the codec, as the transport would.
func (c *cluster) deliver(send Send) {
	n := c.nodes[send.To]
	if n.replica == nil {
		return
	}
	message, err := Decode(new(wire.Codec), encoded(send.Message))
	if err != nil {
		c.t.Fatalf("a replica sent a message that cannot be decoded: %v", err)
	}
	c.printer.message(c.now, send)
	c.safety.noteDelivery(send)
	c.input(n, func(r *Replica) { r.Receive(send.From, message) })
}

// sync applies a write to a node's disk, as [Write] describes.
func (c *cluster) sync(n *node, w *Write) {
	c.safety.checkWrite(n, w)
	c.printer.write(c.now, n.slot, n.disk.HardState, w)
	n.disk.HardState = w.HardState
	if w.Reset != nil {
		n.disk.log = c.safety.committed[:w.Reset.Index]
	}
	if len(w.Entries) > 0 {
		n.disk.log = slices.Concat(n.disk.log[:w.Entries[0].Index-1], w.Entries)
	}
	c.input(n, (*Replica).Written)
}

// tick moves the clock on, and runs the timers of the given nodes, one node at a time.
func (c *cluster) tick(d time.Duration, nodes []*node) {
	c.now += d
	for _, n := range nodes {
		c.input(n, tickAgain)
		c.settle()
	}
}

// tickAgain runs a replica's timers, with the hints that it already has.
func tickAgain(r *Replica) { r.Tick(r.hints) }

// committedOn returns the entries that a node knows to be committed.
func (c *cluster) committedOn(n *node) []*Entry {
	return c.safety.committed[:n.replica.State().Commit.Index]
}

// pull copies committed entries from a peer, as a rebuild would.
func (c *cluster) pull(n, donor *node) {
	entries := c.committedOn(donor)
	c.input(n, func(r *Replica) {
		if err := r.Learn(entries[min(int(r.State().Commit.Index), len(entries)):]); err != nil {
			c.t.Fatal(err)
		}
		r.CaughtUp()
	})
}

// install gives a node a checkpoint of all that a peer knows to be committed.
func (c *cluster) install(n, donor *node) {
	var base Base
	for _, e := range c.committedOn(donor) {
		base.Advance(e)
	}
	if !n.disk.has(base.Point) {
		n.disk.log = c.committedOn(donor)
	}
	c.input(n, func(r *Replica) { r.Installed(base) })
}

// traceVersion is the cluster version at which the traces begin.
const traceVersion Version = 6
