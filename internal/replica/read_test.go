package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// farSite has four machines with round trips of 0.4 ms, and one that is 12 ms from them.
var farSite = [5]time.Duration{ms / 10, ms / 10, ms / 10, ms / 10, 59 * ms / 10}

// read makes a read, and calls answered with its answer and its latency.
func (m *machine) read(query Query, answered func(Answer, time.Duration)) {
	began := m.c.now
	m.after(0, func() {
		m.replica.Read(query, func(answer Answer, err error) {
			if err != nil || !answer.Intact() {
				m.c.t.Fatalf("a read got %+v, %v", answer, err)
			}
			answered(answer, m.c.now-began)
		})
	})
}

// nextID returns the id that the next [machine.write] will use.
func (c *cluster) nextID() ledger.ID {
	return ledger.ID{1, byte((c.lastID + 1) >> 8), byte(c.lastID + 1)}
}

func TestALookUpTakesOneRoundTripFromTheFarSite(t *testing.T) {
	c := newCluster(t, farSite)
	used := c.nextID()
	c.machines[0].write(func(time.Duration) {})
	c.runFor(time.Second)
	var latencies []time.Duration
	for i := range 100 {
		id := [...]ledger.ID{{0xff}, used}[i%2]
		c.machines[4].read(Query{Operations: []ledger.ID{id}}, func(answer Answer, latency time.Duration) {
			if found := answer.Operations[0] != nil; found != (id == used) || latency > 14*ms {
				t.Errorf("look-up %d took %v, and found %+v", i, latency, answer.Operations[0])
			}
			latencies = append(latencies, latency)
		})
		c.runFor(ms / 2)
	}
	c.runFor(time.Second)
	if len(latencies) != 100 {
		t.Errorf("%d look-ups were answered", len(latencies))
	}
}

// The far replica searches before it has even received the write.
func TestAnEarlySearchMissesNoAcknowledgedWrite(t *testing.T) {
	c := newCluster(t, farSite)
	found := 0
	for range 50 {
		ids := make([]ledger.ID, 100) // more than one job takes
		ids[c.lastID] = c.nextID()
		place := c.lastID
		c.machines[0].write(func(time.Duration) {
			c.machines[4].read(Query{Operations: ids}, func(answer Answer, _ time.Duration) {
				if record := answer.Operations[place]; record != nil && record.Op.ID == ids[place] && record.Position <= answer.OperationsAt {
					found++
				}
			})
		})
		c.runFor(ms)
	}
	c.runFor(time.Second)
	if found != 50 {
		t.Errorf("%d of 50 writes were found", found)
	}
}

func TestAStormOfLookUpsDelaysNoLightTenantAndSharesWithAHeavyOne(t *testing.T) {
	const storm, heavy, light flow.Tenant = 1, 2, 3
	var queue lookupQueue
	push := func(tenant flow.Tenant, ids int) {
		q := &read{Query: Query{Tenant: tenant, Operations: make([]ledger.ID, ids)}}
		queue.push(q.whole(), 0)
	}
	for range 8 {
		push(storm, 1000)
	}
	running := []*lookupJob{queue.next(0, heavyJobs), queue.next(0, heavyJobs), queue.next(0, heavyJobs)}
	if queue.next(0, heavyJobs) != nil {
		t.Fatal("the storm has more than three jobs")
	}
	push(light, 1)
	job := queue.next(0, heavyJobs)
	if job == nil || job.ids != 1 {
		t.Fatalf("the light tenant's job is %+v", job)
	}
	queue.done(job, 0, jobTime)

	push(heavy, 1000)
	served := map[flow.Tenant]int{}
	for ; len(running) > 0; running = running[1:] {
		served[running[0].parts[0].Tenant] += running[0].ids
		if served[heavy] < 1000 && served[storm] > served[heavy]+4*minJobIDs {
			t.Fatalf("the tenants have had %v ids", served)
		}
		queue.done(running[0], 0, jobTime)
		if job := queue.next(time.Second, heavyJobs); job != nil {
			running = append(running, job)
		}
	}
	if served[storm] != 8000 || served[heavy] != 1000 || len(queue.ids)+len(queue.heavy)+len(queue.turns) != 0 {
		t.Errorf("the tenants have had %v ids, and the queue is %+v", served, queue)
	}
}

// The last part of the look-up waits for its job, while its first and last ids are written.
func TestALookUpInPartsIsOfOnePosition(t *testing.T) {
	c := newCluster(t, farSite)
	m, ids := c.machines[1], make([]ledger.ID, 4*minJobIDs)
	ids[0], ids[len(ids)-1] = ledger.ID{1, 0, 1}, ledger.ID{1, 0, 2}
	m.lookupTime = 20 * ms
	var got Answer
	m.read(Query{Operations: ids}, func(answer Answer, _ time.Duration) { got = answer })
	c.runFor(25 * ms)
	for range 2 {
		m.write(func(time.Duration) {})
	}
	c.runFor(time.Second)
	if got.OperationsAt != 2 || got.Operations[0] == nil || got.Operations[len(ids)-1] == nil {
		t.Errorf("got %+v", got)
	}
}

func TestAnEarlySearchIsDroppedIfTheStateComesIntoDoubt(t *testing.T) {
	c := newCluster(t, farSite)
	m, id := c.machines[4], c.nextID()
	c.machines[0].write(func(time.Duration) {})
	for delay := ms; delay < 20*ms; delay += ms {
		c.runFor(200 * ms)
		m.read(Query{Operations: []ledger.ID{id}}, func(Answer, time.Duration) {}) // has the state confirmed
		c.runFor(100 * ms)
		doubted, ended := false, false
		m.after(0, func() {
			m.replica.Read(Query{Operations: []ledger.ID{id}}, func(_ Answer, err error) {
				ended = true
				if doubted && err == nil {
					t.Errorf("the state came into doubt %v after a search began, and its answer was still given", delay)
				}
			})
		})
		m.after(delay, func() {
			doubted = true
			m.replica.crossCheck.DropAll()
		})
		c.runFor(100 * ms)
		if !ended {
			t.Fatal("the read did not end")
		}
	}
}
