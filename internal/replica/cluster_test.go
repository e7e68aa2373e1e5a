package replica

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const ms = time.Millisecond

// A cluster is five real replicas in virtual time, with no faults. Unlike the simulator, it
// gives each machine its own distance from the others, and lets a test look inside a replica.
type cluster struct {
	t        *testing.T
	now      time.Duration
	events   []event // in order of time, and then of scheduling
	machines []*machine
	lastID   int

	cutOff  vsr.SlotSet // these machines and the others lose each other's frames
	bridges vsr.SlotSet // these machines reach both sides of cutOff
	hubs    vsr.SlotSet // if there are any, frames between the other machines are lost
	mayStop bool        // a replica that sets its data aside stops, and that is no failure
	mayExit bool        // the same for a replica that stops with any error

	clockError time.Duration // of every machine's wall clock
}

type event struct {
	at time.Duration
	do func()
}

// A machine is one replica and its [Env].
type machine struct {
	c        *cluster
	slot     vsr.Slot
	replica  *Replica
	distance time.Duration // a frame takes the sum of its two ends' distances
	forwards int           // how many batches it has sent to the primary

	// stalled, unless it is nil, collects the frames that are sent to the machine, by sender.
	stalled map[vsr.Slot][][]byte

	lookupTime time.Duration // how long a look-up job waits before it runs

	losesForwards bool
	losesReports  bool // those that it sends
	losesBulk     bool // the bulk frames that are sent to it
	losesEntries  bool // those that it is sent; heartbeats still arrive
	undialled     bool // it runs on, although another machine has its slot's address
	hangs         bool // it executes no more entries
}

// newCluster founds a cluster at slot 0, with machines at the given distances, and runs it for a second.
func newCluster(t *testing.T, distances [5]time.Duration) *cluster {
	c := &cluster{t: t, now: time.Second}
	for slot, distance := range distances {
		m := &machine{c: c, slot: vsr.Slot(slot), distance: distance}
		config := Config{
			Cluster: "test", Slot: m.slot, Sites: []string{"a", "b", "c", "d", "e"},
			FS: memfs.New(), Rand: rand.New(rand.NewPCG(1, uint64(slot))),
		}
		var err error
		if m.replica, err = Open(config, m); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { m.replica.Close() })
		c.machines = append(c.machines, m)
		m.tick()
	}
	c.runFor(time.Second)
	founder := c.machines[0]
	founder.after(0, func() {
		founder.replica.Found(statemachine.DefaultSettings(), func(_ vsr.LogID, err error) {
			if err != nil {
				t.Fatal(err)
			}
		})
	})
	c.runFor(time.Second)
	if primary := c.primary(); primary != founder {
		t.Fatalf("slot %d leads, and not the founder", primary.slot)
	}
	return c
}

func (c *cluster) runFor(span time.Duration) {
	end := c.now + span
	for len(c.events) > 0 && c.events[0].at <= end {
		next := c.events[0]
		c.events = c.events[1:]
		c.now = next.at
		next.do()
	}
	c.now = end
}

func (c *cluster) primary() *machine {
	i := slices.IndexFunc(c.machines, func(m *machine) bool { return m.replica.state.Leading })
	if i < 0 {
		c.t.Fatal("there is no primary")
	}
	return c.machines[i]
}

// after gives the replica an input after a delay, and then steps it.
func (m *machine) after(delay time.Duration, input func()) {
	c, at := m.c, m.c.now+delay
	i := sort.Search(len(c.events), func(i int) bool { return c.events[i].at > at })
	c.events = slices.Insert(c.events, i, event{at, func() {
		if m.replica.Err() != nil || c.machines[m.slot] != m && !m.undialled {
			return
		}
		input()
		m.replica.Step()
		if err := m.replica.Err(); err != nil && !c.mayExit && !(c.mayStop && errors.Is(err, vsr.ErrReplaced)) {
			c.t.Fatalf("slot %d: %v", m.slot, err)
		}
	}})
}

func (m *machine) tick() {
	m.after(TickInterval, func() {
		m.replica.Tick()
		m.tick()
	})
}

// write submits one new operation, and calls committed with its latency.
func (m *machine) write(committed func(latency time.Duration)) {
	c, began := m.c, m.c.now
	c.lastID++
	op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{1, byte(c.lastID >> 8), byte(c.lastID)}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
	m.after(0, func() {
		m.replica.Submit(m.replica.Prepare(Write{Ops: op.Append(nil), Count: 1}), func(_ []ledger.Receipt, err error) {
			if err != nil {
				c.t.Fatal(err)
			}
			committed(c.now - began)
		})
	})
}

func (m *machine) Now() time.Duration { return m.c.now }
func (m *machine) Wall() time.Time    { return time.Unix(1_700_000_000, 0).Add(m.c.now + m.c.clockError) }

// Go runs a job at once, as on an infinitely fast disk.
func (m *machine) Go(lane work.Lane, job work.Job) {
	if m.hangs && lane == work.Apply {
		return
	}
	var delay time.Duration
	if lane == work.Lookup {
		delay = m.lookupTime
	}
	m.after(delay, func() {
		if then := job(); then != nil {
			then()
		}
	})
}

func (m *machine) Send(to vsr.Slot, parts ...[]byte) {
	missesHubs := m.c.hubs != 0 && !m.c.hubs.Has(m.slot) && !m.c.hubs.Has(to)
	bridged := m.c.bridges.Has(m.slot) || m.c.bridges.Has(to)
	if missesHubs || !bridged && m.c.cutOff.Has(m.slot) != m.c.cutOff.Has(to) {
		return
	}
	for _, frame := range Unbundle(bytes.Join(parts, nil)) {
		m.sendMessage(m.c.machines[to], frame)
	}
}

func (m *machine) sendMessage(peer *machine, frame []byte) {
	_, message, _ := DecodeFrame(m.slot, frame)
	if _, ok := message.(gateway.Forward); ok {
		m.forwards++
		if m.losesForwards {
			return
		}
	}
	if _, ok := message.(vsr.Report); ok && m.losesReports {
		return
	}
	if prepare, ok := message.(vsr.Prepare); ok && peer.losesEntries && len(prepare.Entries) > 0 {
		return
	}
	if peer.stalled != nil {
		peer.stalled[m.slot] = append(peer.stalled[m.slot], frame)
		return
	}
	peer.after(m.distance+peer.distance, func() { peer.replica.Receive(m.slot, frame, nil) })
}

func (m *machine) SendUrgent(to vsr.Slot, parts ...[]byte) { m.Send(to, parts...) }
func (m *machine) Prioritize(work.Lane, work.Priority)     {}
func (m *machine) Pace(vsr.Slot, int64)                    {}

func (m *machine) SendBulk(to vsr.Slot, parts ...[]byte) {
	if int(to) >= len(m.c.machines) || !m.c.machines[to].losesBulk {
		m.Send(to, parts...)
	}
}
