package main

import (
	"os"
	"slices"
	"syscall"
	"time"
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
		c.endCalm()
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
		c.observe("watermark", "gone back", c.awaitTrust(s[0]), "the disk of replica %d, which is an old image", s[0])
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
			imageDir(c.data(s[0]), c.data(twin))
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
		c.expectCalmExcusing(s[:1]) // which may be rebuilding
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
	"plain-copies":         (*cluster).plainCopies,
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
