package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Why a process may exit by itself.
const (
	damagedDisk = "its disk was damaged"
	twinned     = "two processes claimed its slot"
	removed     = "it was removed"
	terminated  = "it was sent SIGTERM"
	hindered    = "it could not stop in good order"
)

// An episode begins with five voters and with every standby ready, and may make the disks of at most two replicas forget.
// It is given the members in random order, with the primary more often than not first.
var episodes = map[string]func(c *cluster, s []int){
	// Crashes, pauses and partitions.
	"crash": func(c *cluster, s []int) {
		c.kill(append(c.someStandbys(), c.some(s)...)...)
		c.expect(prompt)
		c.verify(s[0])
	},
	"freeze": func(c *cluster, s []int) {
		c.freeze(append(c.someStandbys(), c.some(s)...)...)
		c.expect(prompt)
		c.wait(2500)
	},
	"minority": func(c *cluster, s []int) {
		n := len(c.some(s))
		c.split(c.withStandbys(s[:n], s[n:])...)
		c.expect(prompt)
		c.wait(2500)
	},
	"one-way": func(c *cluster, s []int) {
		if few := c.some(s); c.draw.IntN(2) == 0 {
			c.cut(few, c.others(few...))
		} else {
			c.cut(c.others(few...), few)
		}
		c.expect(prompt)
		c.wait(1500)
	},
	"bridge": func(c *cluster, s []int) {
		c.split(s[:1], s[2:])
		c.expect(prompt)
		c.wait(1500)
	},
	// Three members reach each other, and any other link may be cut, either way.
	"tangle": func(c *cluster, s []int) {
		c.tangle(s[2:], c.cut)
		c.expect(prompt)
		c.wait(3000)
		c.expect(prompt)
	},
	// The primary loses its links to two followers for longer than a short vacate, and then dies.
	"lonely-primary": func(c *cluster, s []int) {
		primary := []int{c.primary}
		c.split(primary, c.followers(s)[:2])
		time.Sleep(shortVacate + time.Second)
		c.kill(primary...)
		c.expect(prompt)
	},
	// One replica runs only for moments, as a starved machine does.
	"stutter": func(c *cluster, s []int) {
		stopped, running := time.Duration(100+c.draw.IntN(500))*time.Millisecond, time.Duration(5+c.draw.IntN(60))*time.Millisecond
		c.note(fault, "stutter %d: stopped for %v, running for %v", s[0], stopped, running)
		c.use(c.others(s[0])...)
		for began, calmed := c.now(), false; c.now() < began+promptLimit+2*time.Second; time.Sleep(running) {
			if !calmed && c.now() > began+promptLimit {
				calmed = true
				c.note(calm, "")
			}
			c.signal(syscall.SIGSTOP, s[0])
			time.Sleep(stopped)
			c.signal(syscall.SIGCONT, s[0])
		}
	},
	// Two members suffer one thing after another. Writes must go on, and one must come back while the other is still faulty.
	"two-faulty": func(c *cluster, s []int) {
		if c.draw.IntN(2) == 0 {
			defer c.surge(c.surgers, 8, 16, 200*time.Millisecond, true)()
		}
		for range 8 {
			slot := s[c.draw.IntN(2)]
			switch c.draw.IntN(6) {
			case 0:
				c.revive(slot)
			case 1:
				c.throttle(c.others(slot), []int{slot}, *thinnest<<c.draw.IntN(3))
			default:
				c.harm(slot, s[:2])
			}
			c.expect(prompt)
			c.wait([]int{100, 600, 2500}[c.draw.IntN(3)])
		}
		c.mend()
		c.harm(s[0], s[:2])
		c.start(s[1])
		c.expectSeat(s[1])
	},
	// Connections break again and again and lose what was on its way, so that replicas must send writes twice.
	"flaky": func(c *cluster, s []int) {
		defer c.surge(c.surgers, 12, 4, 50*time.Millisecond, true)()
		for range 20 {
			all := c.others()
			c.cut(all[:1+c.draw.IntN(3)], all[c.draw.IntN(3):])
			c.wait([]int{50, 300, 700}[c.draw.IntN(3)])
			if c.draw.IntN(3) > 0 {
				c.reset()
			}
			c.mend()
			c.wait(200)
		}
	},
	"three-ways": func(c *cluster, s []int) {
		c.split(c.withStandbys(s[:2], s[2:4], s[4:])...)
		c.expectSilence()
	},
	"three-frozen": func(c *cluster, s []int) {
		c.freeze(s[2:]...)
		c.expectSilence()
	},

	// Disks that forget.
	"forget": func(c *cluster, s []int) {
		victims := c.some(c.shuffled(append(c.someStandbys(), s[:2]...)))
		c.forget(victims...)
		c.start(victims...)
		c.expect(prompt)
	},
	"crash-in-rebuild": func(c *cluster, s []int) {
		c.forget(s[1])
		c.start(s[1])
		c.wait(600)
		c.kill(s[0])
		c.expect(prompt)
	},
	// Files rot under running replicas, which later restart.
	"rot": func(c *cluster, s []int) {
		victims := c.some(s)
		for range 3 {
			for _, slot := range victims {
				c.rot(slot)
			}
			c.wait(1500)
		}
		c.expect(prompt)
		c.kill(victims...)
	},
	// The id index is lost on every replica at once. Each must build it again before it answers a retry.
	"lost-indexes": func(c *cluster, _ []int) { c.loseIndexes() },
	// A copy over thin links is interrupted again and again, and must end while one donor is faulty.
	"slow-rebuild": func(c *cluster, s []int) {
		defer c.surge(c.surgers, 4, 16, 200*time.Millisecond, false)()
		c.throttle(c.others(s[1]), s[1:2], 200_000<<c.draw.IntN(3))
		c.forget(s[1])
		for range 1 + c.draw.IntN(4) {
			c.start(s[1])
			c.wait(1500)
			if c.draw.IntN(2) == 0 {
				c.kill(s[1])
				c.verify(s[1])
			} else {
				c.revive(s[0])
				c.harm(s[0], s[:2])
			}
		}
		c.alter(c.others(s[0], s[1]), s[1:2], func(l *link) { l.rate = 0 })
		c.start(s[1])
		c.expectSeat(s[1])
	},
	// Two whole machines go back in time, and are cut off from the other members.
	"old-images": func(c *cluster, s []int) { c.restoreApart(s) },
	// The same, with images from when the cluster had three members.
	"older-images": func(c *cluster, _ []int) {
		c.resizeTo(3)
		c.takeImages()
		s := c.shuffled(c.members)
		c.resizeTo(5)
		s = slices.DeleteFunc(s, func(slot int) bool { return !slices.Contains(c.members, slot) })
		if len(s) >= 2 {
			c.restoreApart(append(s[:2], slices.DeleteFunc(slices.Clone(c.members), func(slot int) bool { return slot == s[0] || slot == s[1] })...))
		}
		c.heal()
		c.takeImages()
	},
	// The case that matters most: two stragglers, and one that has forgotten what it acknowledged.
	"amnesia": func(c *cluster, s []int) {
		c.strand(s)
		c.forget(s[2])
		c.regroup(s)
		c.start(s[2])
		c.expectSilence()
	},
	// A watermark must expose an image that is some seconds old.
	"watermark": func(c *cluster, s []int) {
		c.takeImage(s[0])
		c.outliveImages()
		c.split(s[:1], c.others(s[0]))
		c.putBack(s[0], false)
		c.start(s[0])
		trust := ""
		for began := c.now(); trust == "" && c.now() < began+resumeLimit; time.Sleep(pause) {
			trust = c.endpoints[s[0]].standing().ColdStart.Trust
		}
		c.observe("watermark", "gone back", trust, "the disk of replica %d, which is an old image", s[0])
	},
	// A second process claims a slot, on a blank disk or a clone, and some replicas reach it instead.
	"twin": func(c *cluster, s []int) {
		c.excuse(twinned, s[0], twin)
		c.swappable, c.forgetful = true, s[:1:1]
		c.renew(s[0])
		must(os.RemoveAll(c.file("watermark", twin)))
		must(os.RemoveAll(c.data(twin)))
		if c.draw.IntN(2) == 0 {
			c.freeze(s[0])
			copyDir(c.data(s[0]), c.data(twin))
			c.start(s[0])
		}
		c.note(fault, "twin %d", s[0])
		c.launch(twin, s[0], c.config())
		c.use(append(c.all(), twin)...)
		c.alter(s[1:2+c.draw.IntN(4)], s[:1], func(l *link) { l.twin = true })
		c.reset()
		c.expect(prompt)
		c.wait(3000)
	},
	"storm": func(c *cluster, s []int) {
		all := c.shuffled(c.all())
		for range 16 {
			switch a, b := c.draw.IntN(len(all)), c.draw.IntN(len(all)); c.draw.IntN(9) {
			case 0:
				c.kill(all[a])
			case 1:
				c.freeze(all[a])
			case 2:
				c.forget(s[a%2])
				c.start(s[a%2])
			case 3:
				c.cut(all[a:a+1], all[b:])
			case 4:
				c.split(all[:a], all[a:])
			case 5:
				c.throttle(all[a:], all[:b], 20_000<<c.draw.IntN(5))
			case 6:
				c.mend()
			default:
				c.start(all...)
			}
			c.wait(500)
		}
	},

	// Cold starts.
	"blackout": func(c *cluster, s []int) {
		c.kill(append(c.someStandbys(), s[:3+c.draw.IntN(3)]...)...)
		c.note(dark, "")
		c.forget(c.some(s)...)
		c.wait(500)
	},
	// The members come back one by one, up to two of them forgetful. The standbys are not needed.
	"power-cut": func(c *cluster, s []int) {
		c.kill(c.all()...)
		c.note(dark, "")
		c.forget(s[:c.draw.IntN(3)]...)
		order := c.shuffled(s)
		c.start(c.someStandbys()...)
		if c.coldWait {
			c.note(light, "")
		}
		for _, slot := range order[1:] {
			c.start(slot)
			c.wait(800)
		}
		c.note(light, "")
		c.start(order[0])
		c.expect(able)
	},
	// One link stays down after a power cut.
	"power-cut-and-link": func(c *cluster, s []int) {
		c.kill(c.all()...)
		two := c.others()
		c.split(two[:1], two[1:2])
		c.start(c.all()...)
		c.expect(able)
	},
	// Two stragglers and two forgetful disks, while the one disk that has the latest writes is away.
	"amnesia-in-blackout": func(c *cluster, s []int) {
		c.strand(s)
		c.kill(c.all()...)
		c.note(dark, "")
		c.forget(s[1:3]...)
		c.reset()
		c.mend()
		c.start(c.others(s[0])...)
		time.Sleep(coldWait + 1500*time.Millisecond)
	},
	// Three members go on without the rest, by cold_start_wait or by `resume`, and not before.
	"cold-start": func(c *cluster, s []int) {
		if c.vacate > shortVacate {
			c.strand(s)
		}
		c.kill(c.all()...)
		c.note(dark, "")
		c.reset()
		c.mend()
		s = c.shuffled(s)
		silent := c.some(s)
		if len(silent) == 1 && c.draw.IntN(2) == 0 {
			c.forget(s[1])
		}
		standbys := c.someStandbys()
		c.start(append(standbys, s[len(silent):]...)...)
		if c.coldWait {
			time.Sleep(coldWait - 100*time.Millisecond)
			c.note(light, "")
			if len(silent)+len(c.standbys)-len(standbys) > 2 {
				c.expect(unaided)
				c.start(c.standbys...)
			}
		} else {
			c.resume(silent)
		}
		c.expect(able)
		c.wait(1000)
		c.forget(silent[:c.draw.IntN(len(silent)+1)]...)
	},

	// What status allows.
	"spares-after-restart": func(c *cluster, s []int) {
		victims := c.some(s)
		c.kill(victims...)
		if c.draw.IntN(2) == 0 {
			c.forget(victims...)
		}
		c.wait(1500)
		c.start(victims...)
		c.spendSpares(1+c.draw.IntN(2), resumeLimit, victims)
	},
	"spares-thin": func(c *cluster, s []int) {
		victims := c.followers(s)[:1+min(c.draw.IntN(4), 1)]
		defer c.surge(c.surgers, 8, 16, 100*time.Millisecond, false)() // 1.3 MB/s
		c.throttle(c.others(victims...), victims, *thinnest<<c.draw.IntN(3))
		time.Sleep(2500 * time.Millisecond) // status may take two seconds to notice
		c.wait(2000)
		c.spendSpares(2, promptLimit, victims)
	},
	// Two followers are behind on thin links, and only the primary fails. So two sound members are left to choose from.
	"thin-failover": func(c *cluster, s []int) {
		slow := c.followers(s)[:2]
		defer c.surge(c.surgers, 3+c.draw.IntN(3), 16, 100*time.Millisecond, false)() // 0.5 to 0.8 MB/s
		c.throttle(c.others(slow...), slow, *thinnest)
		time.Sleep(2500 * time.Millisecond) // status may take two seconds to notice
		c.wait(3000)
		for began := c.now(); c.now() < began+resumeLimit; {
			if said := c.status(); said.Spare > 0 {
				c.kill(said.primary()...)
				c.expect(spared)
				return
			}
		}
	},
	// The primary reaches everyone, but some links between the others are down.
	"spares-cut": func(c *cluster, s []int) {
		followers := c.followers(s)
		n := 1 + c.draw.IntN(2)
		c.split(followers[:n], followers[n:])
		time.Sleep(3 * time.Second)
		c.spendSpares(0, 0, followers[:n])
	},
	// The runbook's restart, as soon as it is allowed, and then one failure more.
	"maintenance": func(c *cluster, s []int) {
		for _, slot := range s[:2] {
			c.stopWhenSafe(slot)
			if slot == s[0] {
				c.start(slot)
			}
		}
		c.kill(s[2+c.draw.IntN(3)])
		c.expect(spared)
	},

	// Overload and thin links.
	"flood": func(c *cluster, s []int) {
		c.throttle(c.all(), c.all(), 1_000_000<<c.draw.IntN(2))
		stop := c.surge(c.surgers, 48, 96, 200*time.Millisecond, c.draw.IntN(3) > 0) // 23 MB/s
		defer stop()
		c.wait(3000)
		if c.draw.IntN(2) == 0 {
			c.harm(s[0], nil)
		}
		time.Sleep(3 * time.Second)
		stop()
		c.start(s[0])
		c.alter(c.all(), c.all(), func(l *link) { l.cut = false })
		c.expectCalm()
	},
	"thin": func(c *cluster, s []int) {
		defer c.surge(c.surgers, 8, 16, 100*time.Millisecond, false)() // 1.3 MB/s
		rate, way := *thinnest<<c.draw.IntN(3), c.draw.IntN(3)
		if way != 0 {
			c.throttle(s[:1], c.others(s[0]), rate)
		}
		if way != 1 {
			c.throttle(c.others(s[0]), s[:1], rate)
		}
		c.expectCalm(s[0])
	},
	// Four members have good links to each other, and any other link may be thin. With only three, writes may slow to a fourth's pace.
	"thin-tangle": func(c *cluster, s []int) {
		defer c.surge(c.surgers, 8, 16, 100*time.Millisecond, false)()
		c.tangle(s[1:], func(from, to []int) { c.throttle(from, to, *thinnest<<c.draw.IntN(2)) })
		c.expectCalm(c.others(s[1:]...)...)
	},
	// Only the primary's links to two followers are thin, so any other member would do as the primary.
	"thin-to-two": func(c *cluster, s []int) {
		defer c.surge(c.surgers, 32, 16, 400*time.Millisecond, false)() // 1.3 MB/s
		c.throttle([]int{c.primary}, c.followers(s)[:2], *thinnest)
		c.expectCalm(c.primary)
	},
	// A follower hears only old news. After five seconds it must serve its clients' writes, or else refuse them.
	"thin-inbound": func(c *cluster, s []int) {
		slot := c.followers(s)[0]
		c.throttle(c.others(slot), []int{slot}, 4_000<<c.draw.IntN(3))
		c.expectCalm(slot)
		for range 10 {
			op, _ := c.transfer(0)
			r := single(write, op)
			r.patience = 3 * patience
			call := c.attempt(r, "", slot)[0]
			c.observe("unanswered", false, call.Answer == unknown, "replica %d, whose inbound links are thin, took a write and gave no answer", slot)
			c.wait(400)
		}
	},
	// A follower is away for three seconds, while the primary's links are offered one and a half times what they carry.
	"restart-in-overload": func(c *cluster, s []int) {
		c.throttle(c.all(), c.all(), 1_000_000)
		defer c.surge(c.surgers, 32, 16, 340*time.Millisecond, false)() // 1.5 MB/s
		slot := c.followers(s)[0]
		c.kill(slot)
		time.Sleep(3 * time.Second)
		c.expectSeat(slot)
	},
	// The links of one or two members, or of all, pass only small packets.
	"small-packets": func(c *cluster, s []int) {
		defer c.surge(c.surgers, 8, 16, 100*time.Millisecond, false)()
		victims := [][]int{s[:1], s[:2], c.all()}[c.draw.IntN(3)]
		c.note(fault, "narrow the links of %v", victims)
		if way := c.draw.IntN(3); way != 0 {
			c.alter(victims, c.all(), func(l *link) { l.narrow = true })
		} else {
			c.alter(c.all(), victims, func(l *link) { l.narrow = true })
		}
		if len(victims) > 2 {
			time.Sleep(6 * time.Second) // for status to notice
		} else {
			c.expectCalm(victims...)
		}
	},

	// Disk space.
	"low-disks": func(c *cluster, s []int) {
		for _, slot := range c.all() {
			c.squeeze(slot, -8<<20)
		}
		c.expectCramped()
		switch c.draw.IntN(4) {
		case 0:
			c.kill(c.some(s)...)
		case 1:
			c.kill(c.all()...)
		case 2:
			c.wipe(s[0])
		default:
			return
		}
		c.settle()
		c.expectCramped()
	},
	// Writes use up the last of the room, amid other faults.
	"filling-disks": func(c *cluster, s []int) {
		for _, slot := range c.all() {
			c.squeeze(slot, int64(c.draw.IntN(6))<<20)
		}
		defer c.surge(c.surgers, 12, 32, 100*time.Millisecond, true)() // 3.8 MB/s
		for range 6 {
			c.wait(1500)
			slot := s[c.draw.IntN(2)]
			c.revive(slot)
			c.harm(slot, nil)
		}
	},
	"full-disks": func(c *cluster, s []int) {
		victims := [][]int{s[:1], s[:2], c.all()}[c.draw.IntN(3)]
		c.swappable = true
		for range 1 + 10*c.draw.IntN(2) { // the program may go on after its writes have failed
			for _, slot := range victims {
				c.fill(slot)
			}
			c.wait(300)
		}
		if len(victims) <= 2 {
			c.expect(prompt)
		}
		if c.draw.IntN(2) == 0 {
			c.kill(victims...)
			c.verify(s[0])
			c.start(victims...)
		}
		c.wait(3000)
	},

	// Standbys and membership.
	"takeover":       (*cluster).takeover,
	"move":           (*cluster).move,
	"swap":           (*cluster).swapSome,
	"grow":           (*cluster).grow,
	"shrink":         (*cluster).shrink,
	"churn":          (*cluster).churn,
	"relocate":       (*cluster).relocate,
	"three-standbys": (*cluster).threeStandbys,
	"standby-cut":    (*cluster).standbyCut,

	// Machines that return.
	"replaced-machines":    (*cluster).replacedMachines,
	"snapshot-after-swaps": (*cluster).snapshotAfterSwaps,
	"former-members":       (*cluster).formerMembers,
	"old-snapshot":         (*cluster).oldSnapshot,
	"replaced-answers":     (*cluster).replacedAnswers,
	"copy-meets":           (*cluster).copyMeets,
	playedApart:            (*cluster).imagesBeforeShrink,
	"removed-returns":      (*cluster).removedReturns,

	// Clients in difficulty.
	"slow-clients": (*cluster).slowClients,
	"balancer":     (*cluster).balancer,
	"old-retries":  (*cluster).oldRetries,

	// Readers, late copies and operators' mistakes.
	"crowd":        (*cluster).crowd,
	"late-copies":  (*cluster).lateCopies,
	"late-retries": (*cluster).lateRetries,
	"emptied":      (*cluster).emptied,
	"three-blank":  (*cluster).threeBlank,
	"other-log":    (*cluster).otherLog,
}

// playedApart shows the one limit of the promises. It forks the log, and no other episode could then be judged. So it is played only if -only names it.
const playedApart = "images-before-shrink"

// These episodes lose writes on purpose. So they are played last, after the final logs have been read.
const (
	salvageEpisode    = "salvage"
	lostBranchEpisode = "lost-branch"
)

// fits reports whether an episode can be played in a cluster of this shape.
func (s shape) fits(name string) bool {
	switch name {
	case "low-disks":
		return s.tmpfs && s.retainAge == 0 // expiry would make room
	case "filling-disks", "full-disks":
		return s.tmpfs
	case "watermark":
		return s.watermarks
	case upgradeEpisode:
		return *earlierPath != ""
	case "replaced-answers":
		return !s.coldWait // which ends the wait
	case "late-copies", "late-retries":
		return s.retainAge > 0
	}
	return true
}

func episodeNames() []string {
	return append(slices.Sorted(maps.Keys(episodes)), upgradeEpisode, salvageEpisode, lostBranchEpisode)
}

func splitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

// wanted reports whether the flags allow an episode.
func wanted(name string) bool {
	return (*only == "" && name != playedApart || slices.Contains(splitList(*only), name)) && !slices.Contains(splitList(*skip), name)
}

// repertoire returns the episodes that are to be played under load.
func (c *cluster) repertoire() []string {
	for _, name := range splitList(*only + "," + *skip) {
		if !slices.Contains(episodeNames(), name) {
			must(fmt.Errorf("there is no episode %q", name))
		}
	}
	names := slices.DeleteFunc(episodeNames(), func(name string) bool { return !wanted(name) || !c.fits(name) })
	if len(names) == 0 {
		must(fmt.Errorf("no episode is left that fits seed %d", *seed))
	}
	return slices.DeleteFunc(names, func(name string) bool { return episodes[name] == nil })
}

// recoverStuck is deferred by what plays episodes.
func (c *cluster) recoverStuck() {
	if p := recover(); p == (stuckCluster{}) {
		c.restore()
	} else if p != nil {
		panic(p)
	}
}

// loadAverage says how busy the machine is, which matters to the rules with a time limit.
func loadAverage() string {
	text, _ := os.ReadFile("/proc/loadavg") // it is only a remark
	average, _, _ := strings.Cut(string(text), " ")
	return fmt.Sprintf("%s on %d processors", average, runtime.NumCPU())
}

// nemesis plays every episode in a random order: once with -every, and otherwise again and again until the time is up.
// It returns false if the cluster got stuck.
func (c *cluster) nemesis(ctx context.Context) bool {
	defer c.recoverStuck()
	names := c.repertoire()
	more := func(played int) bool {
		if *every || len(names) == 0 {
			return played < len(names)
		}
		return c.now() < *duration
	}
	c.heal()
	if c.fits(upgradeEpisode) {
		c.upgrade()
		c.endExcuses()
	}
	if c.retainAge > 0 {
		c.longPaid = append(c.longPaid, c.payEveryKind()...)
	}
	for i := 0; ctx.Err() == nil && more(i); i++ {
		// Each episode has draws of its own, so that timing in one can't change those that follow.
		c.draw = rand.New(rand.NewPCG(*seed, uint64(i+1)))
		if i%len(names) == 0 {
			names = slices.Clone(names)
			c.draw.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		}
		if c.draw.IntN(5) == 0 || i == 0 {
			c.takeImages()
		}
		c.wait(700)
		c.settle()
		name, s := names[i%len(names)], c.drawMembers()
		c.note(episode, "%s %v, with %d as primary and standbys %v, and load %s", name, s, c.primary, c.standbys, loadAverage())
		epoch, changes := c.known.Epoch, len(c.Changes)
		c.swappable = c.vacate == shortVacate
		episodes[name](c, s)
		c.heal()
		if !c.swappable && len(c.Changes) == changes && len(c.standbys) > 0 {
			c.observe("swap", epoch, c.known.Epoch, "the epoch after faults that were shorter than vacate, and lost no data")
		}
		c.endExcuses()
	}
	return true
}

// drawMembers returns the members in random order, with the primary more often than not first.
func (c *cluster) drawMembers() []int {
	s := c.shuffled(c.members)
	if at := slices.Index(s, c.primary); c.draw.IntN(2) == 0 {
		s[0], s[at] = s[at], s[0]
	}
	return s
}

func (c *cluster) endExcuses() {
	for p := range c.excuses {
		c.excuses[p].Store(nil)
	}
}

func (c *cluster) takeImages() {
	for _, slot := range c.all() {
		c.takeImage(slot)
	}
	if c.coldWait {
		c.outliveImages()
	}
}

func (c *cluster) some(s []int) []int { return slices.Clone(s[:1+c.draw.IntN(2)]) }

func (c *cluster) followers(s []int) []int {
	return slices.DeleteFunc(slices.Clone(s), func(slot int) bool { return slot == c.primary })
}

func (c *cluster) someStandbys() []int {
	return slices.DeleteFunc(slices.Clone(c.standbys), func(int) bool { return c.draw.IntN(2) == 0 })
}

func (c *cluster) shuffled(s []int) []int {
	s = slices.Clone(s)
	c.draw.Shuffle(len(s), func(a, b int) { s[a], s[b] = s[b], s[a] })
	return s
}

// others returns the rest of the replicas, in random order.
func (c *cluster) others(these ...int) []int {
	return c.shuffled(slices.DeleteFunc(c.all(), func(slot int) bool { return slices.Contains(these, slot) }))
}

// withStandbys puts each standby on one of the sides.
func (c *cluster) withStandbys(sides ...[]int) [][]int {
	for _, standby := range c.standbys {
		i := c.draw.IntN(len(sides))
		sides[i] = append(slices.Clone(sides[i]), standby)
	}
	return sides
}

func (c *cluster) wait(atMostMillis int) {
	time.Sleep(time.Duration(c.draw.IntN(atMostMillis)) * time.Millisecond)
}

func (c *cluster) loseIndexes() {
	c.kill(c.all()...)
	c.note(fault, "delete every index")
	for _, slot := range c.all() {
		must(os.RemoveAll(filepath.Join(c.data(slot), "index")))
	}
}

// strand has writes acknowledged that the last two, and the standbys, know nothing of.
func (c *cluster) strand(s []int) {
	c.split(s[:3], c.others(s[:3]...))
	c.expect(prompt)
	c.wait(500)
}

// regroup moves the middle one over to the stragglers.
func (c *cluster) regroup(s []int) {
	c.split(s[:2], c.others(s[:2]...))
	c.reset()
	c.alter(c.others(s[:2]...), c.others(s[:2]...), func(l *link) { l.cut = false })
}

// tangle harms about half of the links that are not between two of the sound.
func (c *cluster) tangle(sound []int, harm func(from, to []int)) {
	for _, from := range c.all() {
		to := slices.DeleteFunc(c.others(from), func(to int) bool {
			return slices.Contains(sound, from) && slices.Contains(sound, to) || c.draw.IntN(2) == 0
		})
		harm([]int{from}, to)
	}
}

// harm does one thing to one replica. Its disk may forget only if it is one of the forgetful.
func (c *cluster) harm(slot int, forgetful []int) {
	switch how := c.draw.IntN(9); {
	case how == 8:
		c.note(fault, "terminate %d", slot)
		c.excuse(terminated, slot)
		c.excuse(hindered, slot)
		c.signal(syscall.SIGTERM, slot)
	case how == 0:
		c.kill(slot)
	case how == 1:
		c.freeze(slot)
	case how == 2:
		c.split([]int{slot}, c.others(slot))
	case how == 3:
		c.cut([]int{slot}, c.others(slot))
	case how == 4:
		c.cut(c.others(slot), []int{slot})
	case how > 5 && slices.Contains(forgetful, slot):
		c.forget(slot)
		c.start(slot)
	default:
		c.kill(slot)
		c.start(slot)
	}
}

// revive mends one replica's links, and starts or wakes it.
func (c *cluster) revive(slot int) {
	c.note(role, "replica %d is revived", slot)
	mend := func(l *link) { *l = link{delay: l.delay} }
	c.alter([]int{slot}, c.all(), mend)
	c.alter(c.all(), []int{slot}, mend)
	c.start(slot)
}

// expectSeat waits for a replica that can reach a quorum to catch up, and to serve clients.
func (c *cluster) expectSeat(slot int) {
	var s standing
	for began := c.now(); !s.seated() && c.now() < began+3*resumeLimit; time.Sleep(100 * time.Millisecond) {
		c.start(slot)
		s = c.endpoints[slot].standing()
	}
	c.observe("rebuild", true, s.seated(), "replica %d, which is %+v, has caught up while one other is faulty", slot, s)
}

// restoreApart gives two machines the time to go on by themselves, which they must not.
func (c *cluster) restoreApart(s []int) {
	c.split(c.withStandbys(s[:2], s[2:])...)
	c.putBack(s[0], c.watermarks)
	c.putBack(s[1], c.watermarks)
	c.start(s[:2]...)
	c.expect(prompt)
	time.Sleep(coldWait + 1500*time.Millisecond)
}

// resume follows the runbook for a power cut. The plan alone must change nothing, and its token works once.
func (c *cluster) resume(silent []int) {
	args := []string{"resume", "--without", strings.Trim(strings.ReplaceAll(fmt.Sprint(silent), " ", ","), "[]")}
	time.Sleep(1500 * time.Millisecond)
	var token []string
	for began := c.now(); token == nil; time.Sleep(200 * time.Millisecond) {
		_, text := c.command(context.Background(), args...)
		token = regexp.MustCompile(`--confirm (\S+)`).FindStringSubmatch(text)
		if token == nil && c.now() > began+resumeLimit {
			c.stuck("resume gives no plan: %s", text)
		}
	}
	time.Sleep(time.Second)
	c.note(light, "")
	args = append(args, "--confirm", token[1])
	code, text := c.command(context.Background(), args...)
	c.observe("resume", 0, code, "the exit code of resume: %s", text)
	code, text = c.command(context.Background(), args...)
	c.observe("resume", 1, code, "the exit code of resume with a used token: %s", text)
}

// spendSpares waits for a while until status allows so many failures, and at once kills as many as it allows.
// It prefers the primary and those that are not suspects.
func (c *cluster) spendSpares(hoped int, limit time.Duration, suspects []int) {
	s := c.status()
	for began := c.now(); s.Spare < hoped && c.now() < began+limit; {
		s = c.status()
	}
	rank := map[int]int{}
	for _, m := range s.Members {
		switch {
		case !m.Counts:
		case m.Role == "primary":
			rank[m.Slot] = 2 + c.draw.IntN(4)
		case slices.Contains(suspects, m.Slot):
			rank[m.Slot] = 1
		default:
			rank[m.Slot] = 3
		}
	}
	order := c.others()
	slices.SortStableFunc(order, func(a, b int) int { return rank[b] - rank[a] })
	if s.Spare > 0 {
		c.kill(order[:s.Spare]...)
		c.expect(spared)
	}
}

// expectCalm allows five seconds, and then expects nearly every write to be served, except at the slow replicas.
func (c *cluster) expectCalm(slow ...int) {
	c.use(c.others(slow...)...)
	time.Sleep(*grace)
	c.note(calm, "")
	time.Sleep(2 * time.Second)
	c.note(light, "")
	time.Sleep(patience) // healing may reset connections, and must not be what fails the spell's last writes
}

func (c *cluster) awaitNoSpace() {
	began := c.now()
	for c.noSpace.Load() < int64(began) && c.now() < began+promptLimit {
		time.Sleep(pause)
	}
}

// expectCramped waits for writes to be refused for lack of space, and then leaves the disks so for a while.
func (c *cluster) expectCramped() {
	c.awaitNoSpace()
	time.Sleep(500 * time.Millisecond)
	c.note(cramped, "")
	time.Sleep(2 * time.Second)
	c.note(light, "")
}
