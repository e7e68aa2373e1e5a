package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"
)

// This file has the drills: plain faults, one at a time, on three, five or seven members with no standbys.
// A run with -drills plays them in place of the episodes.

// drillSettings leave the protocol at its defaults. Small files make checkpoints, expiry and an id index on disk common.
const drillSettings = `
[storage]
memory = "1MiB"
wal_file_size = "4MiB"
[log]
segment_size = "256KiB"
checkpoint_interval = "1MiB"
chunk_size = "64KiB"
`

// drillMembers gives the slots of a cluster of each size, so that no site has a majority.
var drillMembers = map[int][]int{3: {0, 2, 4}, 5: upTo(5), 7: upTo(7)}

// The victims of a drill are drawn from the members. In half of the drills the primary is the first.
type victims struct {
	minority, majority, all []int
	middle                  int // the member that the majority has beyond the minority
}

// A drill is one fault. None makes more than a minority of the disks forget.
type drill struct {
	spell  string // the kind of note that says why nothing may be answered; empty if a quorum remains
	inject func(c *cluster, v victims)
}

var drills = map[string]drill{
	"kill":          {"", func(c *cluster, v victims) { c.kill(v.minority...) }},
	"stop":          {"", func(c *cluster, v victims) { c.terminate(v.minority...) }},
	"pause":         {"", func(c *cluster, v victims) { c.freeze(v.minority...) }},
	"wipe":          {"", func(c *cluster, v victims) { c.lose(v.minority, false, c.kill) }},
	"old-image":     {"", func(c *cluster, v victims) { c.lose(v.minority, true, c.kill) }},
	"kill-in-burst": {"", (*cluster).killInBurst},

	"pause-majority": {dark, func(c *cluster, v victims) { c.freeze(v.majority...) }},
	"kill-majority":  {dark, func(c *cluster, v victims) { c.kill(v.majority...) }},
	"kill-all":       {dark, func(c *cluster, v victims) { c.kill(v.all...) }},
	"kill-all-and-wipe": {dark, func(c *cluster, v victims) {
		c.lose(v.minority, false, func(...int) { c.kill(v.all...) })
	}},
	"kill-all-and-old-image": {dark, func(c *cluster, v victims) {
		c.lose(v.minority, true, func(...int) { c.kill(v.all...) })
	}},

	"pause-and-wipe":      {blind, func(c *cluster, v victims) { c.pauseAndLose(v, false) }},
	"pause-and-old-image": {blind, func(c *cluster, v victims) { c.pauseAndLose(v, true) }},

	"bucket-outage":  {"", (*cluster).bucketOutage},
	"kill-uploader":  {"", (*cluster).killUploader},
	"corrupt-object": {"", (*cluster).corruptObject},
}

// lose stops replicas in some way, and then leaves each with a blank disk, or with an image from two seconds earlier.
func (c *cluster) lose(slots []int, image bool, stop func(...int)) {
	if image {
		for _, slot := range slots {
			c.takeImage(slot)
		}
		time.Sleep(2 * time.Second)
	}
	stop(slots...)
	for _, slot := range slots {
		if image {
			c.putBack(slot, false)
		} else {
			c.wipe(slot)
		}
	}
}

// pauseAndLose leaves a majority running, but only if the replica that has forgotten is counted.
func (c *cluster) pauseAndLose(v victims, image bool) {
	c.lose([]int{v.middle}, image, func(...int) { c.freeze(v.minority...) })
	c.start(v.middle)
}

// terminate stops replicas with SIGTERM.
func (c *cluster) terminate(slots ...int) {
	c.note(fault, "terminate %v", slots)
	c.excuse(terminated, slots...)
	c.signal(syscall.SIGTERM, slots...)
	for _, slot := range slots {
		c.observe("sigterm", 0, c.exitCode(slot, 25*time.Second), "the exit code of replica %d", slot)
	}
}

// killInBurst sends 360,000 transfers at once, in 240 batches, and kills the primary half a second later.
func (c *cluster) killInBurst(victims) {
	for range 240 {
		c.bursts.Go(func() {
			r := c.largeBatch(1500)
			r.patience = resumeLimit
			for range 3 {
				if at := c.anywhere(); c.attemptAt(c.surgers[at], r, viaUpgrade, at)[0].Answer == answered {
					return
				}
				time.Sleep(patience)
			}
		})
	}
	time.Sleep(500 * time.Millisecond)
	c.kill(c.primary)
}

// drillNames returns the drills that the flags ask for.
func drillNames() []string {
	names := splitList(*drillList)
	for _, name := range names {
		if drills[name].inject == nil {
			must(fmt.Errorf("there is no drill %q; choose from %q", name, slices.Sorted(maps.Keys(drills))))
		}
	}
	if drillMembers[*members] == nil {
		must(fmt.Errorf("-members is %d, and must be 3, 5 or 7", *members))
	}
	return names
}

// drill plays each of the drills once in every round, in a new order. If a replica does not regain its seat,
// that is a violation, but the drills go on unless a disk has forgotten: later ones may show the cause.
func (c *cluster) drill(ctx context.Context, names []string) {
	defer c.recoverStuck()
	c.note(steady, "")
	c.heal()
	for range *rounds {
		for _, i := range c.draw.Perm(len(names)) {
			if ctx.Err() == nil && len(c.forgetful) == 0 {
				time.Sleep(time.Second)
				c.playDrill(names[i])
			}
		}
	}
	time.Sleep(time.Second)
	c.expect(able)
	c.note(unsteady, "")
}

func (c *cluster) playDrill(name string) {
	defer c.recoverStuck()
	s, d := c.drawMembers(), drills[name]
	f := len(s) / 2
	c.note(episode, "%s %v, with %d as primary, and load %s", name, s, c.primary, loadAverage())
	if d.spell != "" {
		c.note(unsteady, "")
	}
	d.inject(c, victims{minority: s[:f], majority: s[:f+1], all: s, middle: s[f]})
	if d.spell != "" {
		c.note(d.spell, "")
	}
	time.Sleep(*longest/10 + time.Duration(c.draw.Int64N(int64(*longest*9/10))))
	c.restore()
	if d.spell != "" {
		c.note(steady, "")
	}
	c.bursts.Wait()
	c.expect(able)
	c.settle()
	c.endExcuses()
}

// callAtRate starts calls at a steady rate, whether or not earlier ones have been answered.
// A fixed set of callers would all end up waiting for a frozen replica.
func (l *load) callAtRate(perSecond int) {
	var calls sync.WaitGroup
	defer calls.Wait()
	idle := make(chan *caller, 64)
	ticks := time.NewTicker(time.Second / time.Duration(perSecond))
	defer ticks.Stop()
	for l.ctx.Err() == nil {
		<-ticks.C
		next := &caller{load: l, patience: 2 * patience, bulk: true}
		select {
		case next = <-idle:
		default:
		}
		calls.Go(func() {
			next.at = l.anywhere()
			next.callOnce()
			select {
			case idle <- next:
			default:
			}
		})
	}
}
