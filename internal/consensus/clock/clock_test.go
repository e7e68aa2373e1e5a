package clock

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

const (
	expiry = 600 * time.Millisecond
	step   = 10 * time.Millisecond
	delay  = step // of every message
	day    = 24 * time.Hour
)

var dawn = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// A machine has two clocks, each with its own rate, and an estimate.
type machine struct {
	*Clock
	up                      bool
	monotonic               time.Duration
	wall                    int64
	monotonicRate, wallRate float64
}

// A cluster's machines each send a reading to the others every tenth step, at different steps.
type cluster struct {
	machines []*machine
	now      time.Duration // the true time since dawn
	cutOff   bool
	asked    Question // the latest question, which every reading from now on answers
}

func newCluster(replicas int) *cluster {
	c := &cluster{}
	for slot := range replicas {
		c.machines = append(c.machines, &machine{
			Clock: New(vsr.Slot(slot), vsr.Membership{Members: vsr.FirstSlots(replicas)}, expiry), up: true, monotonic: time.Duration(slot) * time.Hour, wall: dawn, monotonicRate: 1, wallRate: 1,
		})
	}
	return c
}

func (c *cluster) run(length time.Duration) {
	for end := c.now + length; c.now < end; c.now += step {
		sender := int(c.now / step % 10)
		sends := sender < len(c.machines) && c.machines[sender].up && !c.cutOff
		var reading Reading
		if sends {
			reading = c.machines[sender].Reading()
		}
		for slot, m := range c.machines {
			m.monotonic += time.Duration(m.monotonicRate * float64(step))
			m.wall += int64(m.wallRate * float64(step))
			m.Advance(m.monotonic, m.wall)
			if sends && slot != sender && m.up && reading != (Reading{}) {
				m.ObserveTimed(sender, 1, reading, 2*delay)
				m.ObserveAnswer(sender, 1, c.asked)
			}
		}
	}
}

// lead returns how far a machine's cluster time is ahead of the true time.
func (c *cluster) lead(slot int) time.Duration {
	return time.Duration(c.machines[slot].Time()-dawn) - c.now
}

var wrongClocks = map[string]func(*machine){
	"a day ahead":  func(m *machine) { m.wall += int64(day) },
	"a day behind": func(m *machine) { m.wall -= int64(day) },
	"stopped":      func(m *machine) { m.wallRate = 0 },
	"fast":         func(m *machine) { m.wallRate = 10 },
	"both fast":    func(m *machine) { m.wallRate, m.monotonicRate = 2, 2 },
	"both jump":    func(m *machine) { m.wall, m.monotonic = m.wall+int64(day), m.monotonic+day },
}

func TestWrongClocksOnAnyMinorityMoveNeitherTime(t *testing.T) {
	for name, spoil := range wrongClocks {
		for _, replicas := range []int{3, 5, 7} {
			for up := replicas/2 + 1; up <= replicas; up++ {
				t.Run(fmt.Sprintf("%s/%d of %d", name, up, replicas), func(t *testing.T) {
					c := newCluster(replicas)
					c.run(time.Second)
					for slot, m := range c.machines {
						m.up = slot < up
						if slot < replicas/2 {
							spoil(m)
						}
					}
					c.run(time.Minute)
					for slot, m := range c.machines[:up] {
						if lead := c.lead(slot); lead.Abs() > 2*MaxLead+2*delay {
							t.Errorf("replica %d's cluster time is off by %v", slot, lead)
						}
						if m.Running() > c.now+expiry || m.Running() < c.now-2*expiry {
							t.Errorf("replica %d has counted %v in %v", slot, m.Running(), c.now)
						}
					}
				})
			}
		}
	}
}

func TestStandbysHaveNoSayInTheTime(t *testing.T) {
	for name, spoil := range wrongClocks {
		c := newCluster(6)
		for _, m := range c.machines {
			m.SetMembership(vsr.Membership{Members: vsr.SetOf(0, 1, 2), Standbys: vsr.SetOf(3, 4, 5)})
		}
		c.run(time.Second)
		for _, m := range c.machines[2:] {
			spoil(m)
		}
		c.run(time.Minute)
		for slot := range c.machines {
			if lead := c.lead(slot); lead.Abs() > 2*MaxLead+2*delay {
				t.Errorf("with the clocks of one member and three standbys %s, replica %d's cluster time is off by %v", name, slot, lead)
			}
		}
	}
}

// Clocks that run slow can hold time back in a bare quorum, but nothing moves it forward.
func TestNoMinorityOfClocksMovesTimeForward(t *testing.T) {
	for seed := range uint64(200) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCluster(5)
		for range 20 {
			m := c.machines[random.IntN(2)]
			m.wall += random.Int64N(int64(2*day)) - int64(day)
			m.wallRate, m.monotonicRate = 3*random.Float64(), 3*random.Float64()
			c.machines[random.IntN(5)].up = random.IntN(3) > 0
			began, before := c.now, c.machines[0].Running()
			c.run(time.Duration(random.Int64N(int64(3 * time.Second))))
			if counted := c.machines[0].Running() - before; counted > c.now-began+expiry {
				t.Fatalf("seed %d: %v were counted in %v", seed, counted, c.now-began)
			}
			if c.lead(0) > MaxLead+expiry || c.lead(4) > MaxLead {
				t.Fatalf("seed %d: the cluster time leads by %v on a wrong clock, and by %v on a correct one", seed, c.lead(0), c.lead(4))
			}
		}
	}
}

func TestAStoppedMachineTakesTheTimeFromItsPeers(t *testing.T) {
	c := newCluster(5)
	c.run(time.Second)
	c.machines[0].wallRate, c.machines[0].monotonicRate = 0, 0
	c.run(time.Minute)
	if lead := c.lead(0); lead.Abs() > 2*MaxLead {
		t.Errorf("its cluster time is off by %v", lead)
	}
}

func TestAJumpOfAllClocksMovesOnlyTheClusterTime(t *testing.T) {
	for _, jump := range []time.Duration{MaxStep / 2, -day} {
		c := newCluster(5)
		c.run(time.Second)
		for _, want := range []time.Duration{jump, 0} {
			for _, m := range c.machines {
				m.wall = dawn + int64(c.now+want)
			}
			c.run(time.Second)
			if lead := c.lead(0); lead != want {
				t.Errorf("with all clocks off by %v, the cluster time is off by %v", want, lead)
			}
		}
		if running := c.machines[0].Running(); running > c.now || running < c.now-expiry {
			t.Errorf("%v were counted in %v", running, c.now)
		}
	}
}

func TestRunningTimeStandsStillWithoutAQuorum(t *testing.T) {
	c := newCluster(5)
	c.run(time.Second)
	c.cutOff = true
	c.run(time.Minute)
	if _, ok := c.machines[0].Skew(); ok {
		t.Error("a replica that hears nobody claims to know its skew")
	}
	c.cutOff = false
	c.run(time.Second)
	if running := c.machines[0].Running(); (running - 2*time.Second).Abs() > expiry {
		t.Errorf("%v were counted in 2 s of contact", running)
	}
}

func TestSkewNamesTheWrongClock(t *testing.T) {
	c := newCluster(5)
	c.machines[1].wall += int64(time.Hour)
	c.run(time.Second)
	right, _ := c.machines[0].Skew()
	wrong, _ := c.machines[1].Skew()
	offset, _ := c.machines[0].Offset(1)
	if right.Abs() > delay || (wrong-time.Hour).Abs() > delay || offset != time.Hour {
		t.Errorf("the skews are %v and %v, and the offset is %v", right, wrong, offset)
	}
}

// BenchmarkMessage is the work for each message at 20,000 messages a second.
func BenchmarkMessage(b *testing.B) {
	c := New(0, vsr.Membership{Members: vsr.FirstSlots(5)}, expiry)
	for i := 0; b.Loop(); i++ {
		now := time.Duration(i) * 50 * time.Microsecond
		c.Advance(now, dawn+int64(now))
		c.Observe(1+i%4, 1, c.Reading())
	}
}
