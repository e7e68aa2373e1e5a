package budget

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// These delays fix the order of events. No count depends on how fast the test really runs.
const (
	frameDelay = 50 * time.Microsecond
	jobDelay   = 10 * time.Microsecond
	syncDelay  = 100 * time.Microsecond // of a job that writes the log
)

// Storage is scaled down, so that a short run fills segments, makes checkpoints, and leaves most history only on disk.
const (
	segmentBytes     = 256 << 10
	checkpointBytes  = 1 << 20
	logFileBytes     = 1 << 20
	storeMemoryBytes = 1 << 20
	indexMemoryBytes = 512 << 10
)

// A cluster is a discrete-event simulation of five sound machines. It lives in a synctest bubble, whose
// clock the clients and the API servers share. The replicas run only on the test's goroutine.
type cluster struct {
	t        *testing.T
	began    time.Time
	machines []*machine
	counted  traffic

	mu     sync.Mutex // the API servers add events too
	events []event    // in order of time, and then of scheduling
}

type event struct {
	at      time.Duration
	machine *machine
	input   func()
}

// A machine is one replica and its [replica.Env].
type machine struct {
	c       *cluster
	slot    vsr.Slot
	replica *replica.Replica
	disk    vfs.Meter
	leads   bool
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, began: time.Now().Add(-time.Second)}
	sites := []string{"east", "east", "west", "west", "south"}
	for slot := range sites {
		m := &machine{c: c, slot: vsr.Slot(slot), leads: slot == 0}
		config := replica.Config{
			Cluster: "budget", Slot: m.slot, Sites: sites,
			FS: m.disk.Wrap(memfs.New()), Rand: rand.New(rand.NewPCG(*seed, uint64(slot))),
		}
		config.Log.FileBytes = logFileBytes
		config.Store.MemoryBytes, config.Store.Index.MemoryBytes = storeMemoryBytes, indexMemoryBytes
		config.Store.Scheduler = func(string, int) int { return 0 }
		var err error
		m.replica, err = replica.Open(config, m)
		c.must(err)
		t.Cleanup(func() { m.replica.Close() })
		c.machines = append(c.machines, m)
		m.tick()
	}
	c.runFor(time.Second)
	settings := statemachine.DefaultSettings()
	settings.SegmentBytes, settings.CheckpointBytes = segmentBytes, checkpointBytes
	founder := c.machines[0]
	founder.after(0, func() { founder.replica.Found(settings, func(_ vsr.LogID, err error) { c.must(err) }) })
	c.runFor(time.Second)
	return c
}

func (c *cluster) must(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatal(err)
	}
}

func (c *cluster) now() time.Duration { return time.Since(c.began) }

// runFor handles the events of a span of time. The clients and the API servers come to rest before each event.
func (c *cluster) runFor(span time.Duration) {
	for end := c.now() + span; ; {
		synctest.Wait()
		next, wait := c.takeDue()
		switch {
		case wait == 0:
			next.machine.handle(next.input)
		case c.now() == end:
			return
		default:
			time.Sleep(min(wait, end-c.now()))
		}
	}
}

// takeDue removes the first event if it is due, and otherwise returns the time until it is. A tick is always pending.
func (c *cluster) takeDue() (next event, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next = c.events[0]
	wait = max(next.at-c.now(), 0)
	if wait == 0 {
		c.events = slices.Delete(c.events, 0, 1)
	}
	return next, wait
}

// after gives the replica an input after a delay. It may be called from any goroutine.
func (m *machine) after(delay time.Duration, input func()) {
	c := m.c
	c.mu.Lock()
	defer c.mu.Unlock()
	at := c.now() + delay
	i := sort.Search(len(c.events), func(i int) bool { return c.events[i].at > at })
	c.events = slices.Insert(c.events, i, event{at, m, input})
}

func (m *machine) handle(input func()) {
	turn := func() {
		input()
		m.replica.Step()
	}
	if m.leads {
		onPrimary(turn)
	} else {
		onFollower(turn)
	}
	m.c.must(m.replica.Err())
}

func (m *machine) tick() {
	m.after(replica.TickInterval, func() {
		m.replica.Tick()
		m.tick()
	})
}

func (m *machine) Now() time.Duration { return m.c.now() }
func (m *machine) Wall() time.Time    { return time.Now() }

func (m *machine) Go(lane work.Lane, job work.Job) {
	counted := &m.c.counted
	counted.handOffs++
	delay := jobDelay
	if lane == work.Log {
		delay = syncDelay
	}
	m.after(delay, func() {
		before := m.disk.Reads.Load()
		then := job()
		reads := m.disk.Reads.Load() - before
		switch lane {
		case work.Apply, work.Prefetch:
			counted.executionReads += reads
		case work.Deferred:
			counted.hedgedReads += reads
		case work.Precheck, work.Read, work.Lookup, work.DiskLookup:
			counted.callReads += reads
		default:
		}
		if then != nil {
			counted.handOffs++
			then()
		}
	})
}

func (m *machine) Send(to vsr.Slot, parts ...[]byte) {
	frame, peer, counted := bytes.Join(parts, nil), m.c.machines[to], &m.c.counted
	counted.frames++
	counted.sentBytes += int64(len(frame))
	if m.leads || peer.leads {
		counted.primaryFrames++
	}
	peer.after(frameDelay, func() { peer.replica.Receive(m.slot, frame, nil) })
}

func (m *machine) SendUrgent(to vsr.Slot, parts ...[]byte) { m.Send(to, parts...) }
func (m *machine) SendBulk(to vsr.Slot, parts ...[]byte)   { m.Send(to, parts...) }
func (m *machine) Prioritize(work.Lane, work.Priority)     {}
func (m *machine) Pace(vsr.Slot, int64)                    {}
