package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

const (
	mebibyte = 1 << 20
	// fillRate writes about a mebibyte of history a second.
	fillRate = 1000
)

// A finiteCluster is five replicas under load, whose disks the test gives a size.
type finiteCluster struct {
	*overloadCluster
	t *testing.T
}

func newFiniteCluster(t *testing.T, retainAge time.Duration) *finiteCluster {
	return newFiniteClusterOf(t, steadyPlan(5), retainAge)
}

func newFiniteClusterOf(t *testing.T, p plan, retainAge time.Duration) *finiteCluster {
	p.auditing, p.bookmarking, p.replica.SpaceMarginBytes = 0, 0.05, 2*spaceMarginBytes
	p.settings = statemachine.Settings{SegmentBytes: 128 << 10, CheckpointBytes: 256 << 10, ChunkBytes: 16 << 10, RetainAge: retainAge}
	c := &finiteCluster{overloadCluster: &overloadCluster{world: newTestWorld(t, p, nil)}, t: t}
	c.next, c.supervised = func() *operation { return c.transfer(1024) }, true
	for _, m := range c.machines {
		c.start(m, 0)
	}
	c.found(c.machines[0].process)
	c.runFor(time.Second)
	c.offer(fillRate, 3*time.Second)
	return c
}

func (c *finiteCluster) overview() status.Overview {
	var reports []status.Report
	for p := range c.running {
		reports = append(reports, status.Report{Replica: new(p.replica.Status())})
	}
	return status.Assess(reports...)
}

// loadUntil offers writes until a condition holds, and returns what came of them.
func (c *finiteCluster) loadUntil(what string, rate int, holds func() bool) (all goodput) {
	c.t.Helper()
	for deadline := c.now + 20*time.Second; !holds(); {
		if c.now > deadline {
			c.t.Fatalf("it never was so that %s\n  %s\n%q", what, c.describeAll(), c.overview().Advice)
		}
		g := c.offer(rate, 100*time.Millisecond)
		all.timely, all.refused = all.timely+g.timely, all.refused+g.refused
	}
	return all
}

func (c *finiteCluster) outOfSpace() bool { return c.overview().NoSpace }
func (c *finiteCluster) whole() bool      { return c.overview().Spare == 2 }

func (c *finiteCluster) diskIs(m *machine, state status.DiskState) func() bool {
	return func() bool { return m.process != nil && m.process.replica.Status().Disk.State == state }
}

// keepFull acts as another program that fills a disk, and then takes whatever the replica frees by trimming its log.
func (c *finiteCluster) keepFull(m *machine) {
	c.fillToLastByte(m)
	c.after(tick/10, func() { c.keepFull(m) })
}

func (c *finiteCluster) retain(bytes int64) {
	c.require("retention changes", c.configuring(retaining(bytes)))
}

func (c *finiteCluster) answer(r *request) error {
	c.runUntil(time.Second, func() bool { return r.ended })
	if !r.ended {
		return errors.New("no answer")
	}
	return r.err
}

// wantOnlyNewWritesRefused asks each replica for a write, a retry and a read.
func (c *finiteCluster) wantOnlyNewWritesRefused() {
	c.t.Helper()
	c.runFor(time.Second)
	saved := c.lastCommitted()
	for p := range c.running {
		for name, write := range map[string][]*operation{"write": {c.next()}, "retry with a write": {saved, c.next()}} {
			if err := c.answer(c.write(p, write...)); !errors.Is(err, replica.ErrNoSpace) {
				c.t.Fatalf("at %v, a %s got %v", p, name, err)
			}
		}
		if retry := c.write(p, saved); c.answer(retry) != nil || !retry.receipts[0].Duplicate {
			c.t.Fatalf("at %v, a retry got %v and %v", p, retry.receipts, retry.err)
		}
		if err := c.answer(c.read(p, replica.Query{Operations: []ledger.ID{saved.ID}})); err != nil {
			c.t.Fatalf("at %v, a read got %v", p, err)
		}
		alone := status.Assess(status.Report{Replica: new(p.replica.Status())})
		if alone.Available || !alone.NoSpace {
			c.t.Fatalf("%v says that available is %v, and no space is %v", p, alone.Available, alone.NoSpace)
		}
	}
}

func (c *finiteCluster) wantAdvice(text string) {
	c.t.Helper()
	if advice := strings.Join(c.overview().Advice, "\n"); !strings.Contains(advice, text) || strings.Contains(advice, "empty directory") {
		c.t.Errorf("the advice should have %q, and no empty directory:\n%s", text, advice)
	}
}

// wantStops checks how often a write has found a disk full.
func (c *finiteCluster) wantStops(most int) {
	c.t.Helper()
	if got := c.probes["sim: full disk stops a process"]; got > most {
		c.t.Errorf("a full disk stopped a process %d times", got)
	}
}

// Each hold has a deadline of its own. An entry for each of 1,500 would fill the disks.
func TestHoldsExpireWhileWritesAreRefusedForSpace(t *testing.T) {
	t.Parallel()
	for _, holds := range []int{3, 1500} {
		c := newFiniteCluster(t, 0)
		opening := ledger.Op{Kind: ledger.OpenAccount, Currency: ledger.Currency{'U', 'S', 'D'}, Overdraft: int64(holds)}
		leg := ledger.Leg{Debit: c.newID(), Credit: c.newID(), Amount: 1}
		var ops []*operation
		for _, opening.ID = range []ledger.ID{leg.Debit, leg.Credit} {
			ops = append(ops, c.clients.operation(opening))
		}
		for n := range holds {
			deadline := c.primary().Wall().Add(5*time.Second + time.Duration(n)*10*time.Millisecond)
			hold, err := ledger.NewTransaction(c.newID(), ledger.TransactionTerms{Legs: []ledger.Leg{leg}, Expires: deadline.UnixNano()})
			must(err)
			ops = append(ops, c.clients.operation(hold))
		}
		must(c.answer(c.write(c.primary(), ops...)))
		c.runFor(time.Second) // until the headroom allows for the holds
		for _, m := range c.machines {
			c.resize(m, 0)
		}
		c.loadUntil("writes are refused", fillRate, c.outOfSpace)
		c.offer(fillRate, time.Second)
		before := c.primary().replica.Store().State().OpenHolds
		c.offer(100, 22*time.Second)
		if after := c.primary().replica.Store().State().OpenHolds; int(before) != holds || after != 0 {
			t.Errorf("of %d holds, %d were open when the disks filled, and %d after the last deadline", holds, before, after)
		}
		if c.probes["disk is full"] > 0 {
			t.Errorf("the expiry of %d holds filled a disk", holds)
		}
	}
}

func TestEqualDisksNeverFill(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{fillRate, 10 * fillRate} {
		for _, room := range []int64{0, mebibyte, 3 * mebibyte} {
			t.Run(fmt.Sprint(rate, " a second into ", room), func(t *testing.T) {
				t.Parallel()
				c := newFiniteCluster(t, 0)
				for _, m := range c.machines {
					c.resize(m, room)
				}
				c.loadUntil("writes are refused", rate, c.outOfSpace)
				c.offer(rate, time.Second)
				c.wantOnlyNewWritesRefused()
				c.wantAdvice("set retention")

				c.kill(c.primary().machine, killed)
				c.runFor(time.Second)
				c.wantAdvice("on its own directory")
				c.wantOnlyNewWritesRefused()

				for _, m := range c.machines {
					c.kill(m, powerLost)
					c.start(m, 0)
				}
				c.require("all vote", c.every(func(p *process) bool { return p.replica.Ready() }))
				c.retain(mebibyte / 2)
				c.loadUntil("writes resume", fillRate, c.whole)
				if g := c.offer(fillRate, 3*time.Second); g.timely < 3*fillRate*9/10 {
					t.Errorf("afterwards: %+v", g)
				}
			})
		}
	}
}

func TestAShrinkMustLeaveAQuorumWithSpace(t *testing.T) {
	t.Parallel()
	c := newFiniteCluster(t, 0)
	after := func(distance int) *machine { return c.machines[(int(c.primary().slot)+distance)%5] }
	c.resize(after(1), 0)
	c.resize(after(2), 0)
	c.loadUntil("two disks are low", fillRate/10, func() bool { return c.diskIs(after(1), status.DiskLow)() && c.diskIs(after(2), status.DiskLow)() })
	c.runFor(time.Second)

	var err error
	c.requestChange(c.primary(), vsr.Change{Demote: vsr.SetOf(after(3).slot, after(4).slot)}, func(result error) { err = result })
	c.runFor(time.Second)
	if want := (vsr.Refusal{Reason: vsr.ShortOfSpace, Slots: vsr.SetOf(after(1).slot, after(2).slot)}); !errors.Is(err, want) {
		t.Errorf("demoting two members that have space gave %v, want %v", err, want)
	}
}

func TestOneSmallDiskStopsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	for name, distance := range map[string]int{"primary": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFiniteCluster(t, 0)
			small := c.machines[(int(c.primary().slot)+distance)%5]
			c.resize(small, 0)
			process := small.process
			c.loadUntil("the disk is full", fillRate, c.diskIs(small, status.DiskFull))
			c.offer(fillRate, time.Second)
			// A fifth of the writes are sent to the full replica, which refuses them.
			if g := c.offer(fillRate, 2*time.Second); g.timely < 2*fillRate*7/10 {
				t.Errorf("beside a full disk: %+v", g)
			}
			if o := c.overview(); !o.Available || o.Voters != 4 || o.Spare != 1 {
				t.Errorf("available is %v, with %d voters and %d spare", o.Available, o.Voters, o.Spare)
			}
			c.wantAdvice("is full")

			c.retain(mebibyte / 2)
			c.loadUntil("it has deleted expired history, and caught up", fillRate, c.whole)
			if small.process != process {
				t.Error("the replica was restarted")
			}
		})
	}
}

func TestBallastOutlastsAnotherProgramThatFillsEveryDisk(t *testing.T) {
	t.Parallel()
	gradually := func(biteBytes int64) func(*finiteCluster, *machine) {
		return func(c *finiteCluster, m *machine) { c.spawn(func(t *task) { c.fillGradually(t, m, biteBytes) }) }
	}
	for name, fill := range map[string]func(*finiteCluster, *machine){
		"at once": func(c *finiteCluster, m *machine) { c.fillToLastByte(m) },
		"quickly": gradually(256 << 10),
		"slowly":  gradually(16 << 10),
		"before they start": func(c *finiteCluster, m *machine) {
			c.kill(m, killed)
			c.fillToLastByte(m)
			c.start(m, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFiniteCluster(t, 0)
			for _, m := range c.machines {
				fill(c, m)
			}
			c.offer(fillRate, 3*time.Second)
			c.wantOnlyNewWritesRefused()
			c.retain(mebibyte / 2)
			c.loadUntil("writes resume", fillRate, c.whole)
			c.wantStops(len(c.machines))
			for _, m := range c.machines {
				if m.process.replica.Status().Disk.BallastBytes == 0 {
					t.Errorf("replica %d has not made its ballast again", m.slot)
				}
			}
		})
	}
}

func TestAReplicaWithNoByteAndNoBallastWaits(t *testing.T) {
	t.Parallel()
	c := newFiniteCluster(t, 0)
	m := c.machines[(c.primary().slot+1)%5]
	c.kill(m, killed)
	must(m.disk.fs.SetBallast(0))
	c.fillToLastByte(m)
	c.start(m, 0)
	c.offer(fillRate, 3*time.Second)
	c.wantStops(0)
	c.wantAdvice("is full")
	m.disk.fs.SetCapacity(0)
	c.loadUntil("it votes again", fillRate, c.whole)
}

func TestWritesResumeWhenMostDisksHadNoByteAndNoBallast(t *testing.T) {
	t.Parallel()
	for _, count := range []int{3, 5} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			c := newFiniteCluster(t, 0)
			for _, m := range c.machines[:count] {
				must(m.disk.fs.SetBallast(0))
				c.fillToLastByte(m)
			}
			c.offer(fillRate, 3*time.Second)
			for _, m := range c.machines {
				m.disk.fs.SetCapacity(0)
			}
			c.loadUntil("every replica votes again", fillRate, c.whole)
		})
	}
}

// The primary's log is the longest, so after a power cut that replica must call the roll.
func TestTwoDisksWithNoByteLeftDoNotStopARestartOfAll(t *testing.T) {
	t.Parallel()
	for _, distances := range [][]int{{0, 1}, {0, 3}, {1, 2}} {
		for _, wait := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprint(distances, wait), func(t *testing.T) {
				t.Parallel()
				c := newFiniteCluster(t, 0)
				primary := int(c.primary().slot)
				c.offer(10*fillRate, 50*time.Millisecond)
				for _, distance := range distances {
					m := c.machines[(primary+distance)%5]
					must(m.disk.fs.SetBallast(0))
					c.fillToLastByte(m)
				}
				c.offer(fillRate, wait)
				for _, m := range c.machines {
					c.kill(m, killed)
					c.start(m, 0)
				}
				c.loadUntil("writes resume", fillRate, func() bool { return c.overview().Available })
				c.offer(fillRate, time.Second)
				if g := c.offer(fillRate, time.Second); g.timely < fillRate/2 {
					t.Errorf("afterwards: %+v", g)
				}
				c.wantStops(2 * len(distances))
			})
		}
	}
}

// Three replicas are sound, but only two of them vote. The full voter can store no entry
// that would seat the third, so it must give up its vote and let a roll call begin.
func TestAVoterWithAFullDiskDoesNotKeepAPowerlessPrimaryInOffice(t *testing.T) {
	t.Parallel()
	c := newFiniteCluster(t, 0)
	after := func(distance int) *machine { return c.machines[(int(c.primary().slot)+distance)%5] }
	voter, restarted, sound := after(1), after(2), after(3)
	c.runFor(time.Second) // so that no write is under way, which would fail and restart its replica
	for _, m := range []*machine{voter, restarted} {
		must(m.disk.fs.SetBallast(0))
		c.keepFull(m)
	}
	c.runFor(2 * election)
	for _, m := range []*machine{restarted, sound} {
		c.kill(m, killed)
		c.start(m, 0)
	}
	c.loadUntil("the three sound replicas take writes", 0, func() bool { return c.overview().Available && c.seated(sound.slot) })
	if !c.diskIs(voter, status.DiskFull)() || !c.diskIs(restarted, status.DiskFull)() {
		t.Error("a disk did not stay full, so the primary was not powerless")
	}
	c.wantStops(0)
}

// A restart from a bookmark writes a segment again, if that segment has been sealed since.
func TestARestartFromABookmarkWaitsForSpace(t *testing.T) {
	t.Parallel()
	c := newFiniteCluster(t, 0)
	c.require("segments are large", c.configuring(func(s *statemachine.Settings) {
		s.SegmentBytes, s.CheckpointBytes, s.ChunkBytes = mebibyte, 8*mebibyte, 4<<10
	}))
	m := c.machines[(c.primary().slot+1)%5]
	c.plan.bookmarking = 0
	c.offer(fillRate, 700*time.Millisecond)
	m.process.replica.Store().Bookmark()
	c.offer(fillRate, 700*time.Millisecond)
	c.kill(m, killed)
	must(m.disk.fs.SetBallast(0))
	c.fillToLastByte(m)
	c.start(m, 0)
	c.offer(fillRate, time.Second)
	c.wantStops(0)
}

func TestARebuildOntoTooSmallADiskPauses(t *testing.T) {
	t.Parallel()
	for name, relieve := range map[string]func(*finiteCluster, *machine){
		"until the disk grows":    func(_ *finiteCluster, m *machine) { m.disk.fs.SetCapacity(0) },
		"until retention shrinks": func(c *finiteCluster, _ *machine) { c.retain(mebibyte / 4) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFiniteCluster(t, 0)
			c.offer(2*fillRate, 2*time.Second)
			m := c.machines[(c.primary().slot+1)%5]
			c.wipe(m)
			m.disk.fs.SetCapacity(5 * mebibyte)
			c.start(m, 0)
			c.loadUntil("the disk is full", fillRate, c.diskIs(m, status.DiskFull))
			c.offer(fillRate, time.Second)
			c.wantAdvice("is full")
			relieve(c, m)
			c.loadUntil("it votes", fillRate, c.whole)
		})
	}
}

func TestHistoryExpiresByAgeWhileWritesAreRefused(t *testing.T) {
	t.Parallel()
	c := newFiniteCluster(t, 8*time.Second)
	for _, m := range c.machines {
		c.fillToLastByte(m)
	}
	c.offer(fillRate, time.Second)
	c.wantOnlyNewWritesRefused()
	c.loadUntil("history has expired, with no client writing", 0, c.whole)
}

func TestStatusForecastsNoFullDiskIfRetentionFits(t *testing.T) {
	t.Parallel()
	c := newFiniteCluster(t, 0)
	for _, m := range c.machines {
		c.resize(m, 200*mebibyte)
	}
	c.retain(20 * mebibyte)
	c.offer(fillRate, 10*time.Second)
	if advice := strings.Join(c.overview().Advice, "\n"); strings.Contains(advice, "will be full") {
		t.Errorf("history will take a tenth of each disk, but the advice is:\n%s", advice)
	}
}

func TestStatusForecastsAFullDisk(t *testing.T) {
	t.Parallel()
	c := newFiniteCluster(t, 0)
	for _, m := range c.machines {
		c.resize(m, 20*mebibyte)
	}
	c.offer(fillRate, 10*time.Second)
	forecast, began := c.primary().replica.Status().Disk.TimeUntilFull, c.now
	c.wantAdvice("will be full")
	c.loadUntil("writes are refused", fillRate, c.outOfSpace)
	if took := c.now - began; forecast < took/2 || forecast > took*3/2 {
		t.Errorf("the forecast was %v, and it took %v", forecast, took)
	}
}

func TestKeptReceiptsStopUndatedIDsBeforeTheyFillTheDisks(t *testing.T) {
	t.Parallel()
	const rate = 5 * fillRate
	c := newFiniteCluster(t, 0)
	c.next = func() *operation { return c.transfer(0) }
	c.retain(mebibyte / 4)
	c.offer(rate, 3*time.Second)
	for _, m := range c.machines {
		c.resize(m, mebibyte)
	}
	oldest := c.clients.operation(c.oracle.reference.records[0].Op)
	refusing := func() bool { return c.primary().replica.Status().NoSpaceForUndated }
	// Refusals come and go until all that can be freed has been. That takes 71,000 to 76,300 ids, and 19 to 21 s.
	taken, began := 0, c.now
	for !refusing() || c.runUntil(3*time.Second, func() bool { return !refusing() }) {
		taken += c.offer(rate, 100*time.Millisecond).timely
		if taken > 17*rate || c.now-began > 24*time.Second {
			t.Fatalf("%d undated ids were taken, and they are still not refused for good\n  %s", taken, c.describeAll())
		}
		if c.outOfSpace() {
			t.Fatal("every write is refused")
		}
	}
	if g := c.offer(rate/10, 3*time.Second); g.timely > 0 || c.overview().Available {
		t.Errorf("status says that available is %v, while undated ids get %+v", c.overview().Available, g)
	}
	c.offer(0, 100*time.Millisecond) // so that the last undated ids are not counted below
	c.wantAdvice("Have clients use UUIDv7")
	undated := c.next()
	c.plan.timedIDs = 1
	for p := range c.running {
		if err := c.answer(c.write(p, c.next(), undated)); !errors.Is(err, replica.ErrNoSpaceForUndated) || !errors.Is(err, replica.ErrNoSpace) {
			t.Fatalf("at %v, a new undated id got %v", p, err)
		}
		ahead := c.next().Op
		binary.BigEndian.PutUint32(ahead.ID[:], binary.BigEndian.Uint32(ahead.ID[:])+55) // an hour
		if err := c.answer(c.write(p, c.clients.operation(ahead))); !errors.Is(err, replica.ErrNoSpaceForUndated) {
			t.Fatalf("at %v, a UUIDv7 from a fast clock got %v", p, err)
		}
		if r := c.write(p, oldest, c.next()); c.answer(r) != nil || !r.receipts[0].Duplicate || r.receipts[0].Position != 1 {
			t.Fatalf("at %v, an expired retry beside a UUIDv7 got %v and %v", p, r.receipts, r.err)
		}
	}

	// This is several times what the disks have room for, if retention or the index held on to any of it.
	if g := c.offer(rate, 12*time.Second); g.refused > 0 || !c.overview().Available {
		t.Errorf("UUIDv7 ids have not gone on: %+v", g)
	}
	for _, m := range c.machines {
		c.resize(m, 16*mebibyte)
	}
	c.runFor(time.Second)
	if err := c.answer(c.write(c.primary(), undated)); err != nil {
		t.Errorf("with more space, an undated id got %v", err)
	}
}
