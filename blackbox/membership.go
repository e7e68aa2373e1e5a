package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

func (m Membership) find(slot int) (Location, bool) {
	for _, l := range slices.Concat(m.Members, m.Standbys) {
		if l.Slot == slot {
			return l, true
		}
	}
	return Location{}, false
}

func slotsOf(locations []Location) (slots []int) {
	for _, l := range locations {
		slots = append(slots, l.Slot)
	}
	return slots
}

// hasMajority reports whether one of the sites is named more than half of the time.
func hasMajority(sites []string) bool {
	count := map[string]int{}
	return slices.ContainsFunc(sites, func(site string) bool { count[site]++; return 2*count[site] > len(sites) })
}

// learn reads the membership, which needs a quorum.
func (c *cluster) learn(limit time.Duration) bool {
	for began := c.now(); c.now() < began+limit; time.Sleep(pause) {
		var m Membership
		if c.endpoints[pick(c.all()...)].admin("GetMembership", &m) {
			m.At = c.now()
			c.known, c.members, c.standbys = m, slotsOf(m.Members), slotsOf(m.Standbys)
			add(c.Record, &c.Memberships, m)
			return true
		}
	}
	return false
}

// spread reports whether no site would have a majority after a change.
func (c *cluster) spread(promote, demote []int) bool {
	var sites []string
	for _, slot := range slices.Concat(c.members, promote) {
		if !slices.Contains(demote, slot) {
			sites = append(sites, c.siteOf(slot))
		}
	}
	return !hasMajority(sites)
}

// try runs a change's command once, while meanwhile does harm, and reads the membership afterwards.
func (c *cluster) try(change *Change, dryRun bool, limit time.Duration, meanwhile func()) (code int) {
	args := []string{"member", change.Verb}
	if len(change.Attempts) < 3 && change.Verb != "set" {
		args = append(args, "--timeout", "3s") // harm makes these wait, and some end as unknown
	}
	for _, slot := range change.Slots {
		args = append(args, fmt.Sprint(slot))
	}
	switch {
	case change.Verb == "set":
		args = append(args, "--site", change.Site, "--peer", change.Peer)
	case change.Verb == "promote" && !c.watermarks:
		args = append(args, "--allow-unvouched")
	case change.Verb == "add" || change.Verb == "demote":
		args = append(args, "--allow-old-disks")
	}
	if dryRun {
		args = append(args, "--dry-run")
	}
	a, done := Attempt{At: c.now(), DryRun: dryRun}, make(chan struct{})
	c.note(fault, "%s", strings.Join(args, " "))
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		a.Exit, a.Output = c.command(ctx, args...)
	}()
	meanwhile()
	<-done
	c.note(role, "the command exits with %d: %q", a.Exit, a.Output)
	if !c.learn(2 * time.Second) {
		c.restore()
		for began := c.now(); !c.learn(3 * time.Second); c.endWait() {
			if c.now() > began+3*resumeLimit {
				c.stuck("the membership cannot be read")
			}
		}
	}
	a.After = c.known
	change.Attempts, change.Swappable = append(change.Attempts, a), c.swappable
	return a.Exit
}

// member makes a change while two replicas are harmed, and then heals the cluster. A command may be a dry run, or be interrupted.
// The change must succeed in the end, unless a swap by the primary has overtaken it.
func (c *cluster) member(change Change) (made bool) {
	change.Before = c.known
	victims := c.shuffled(append(slices.Clone(change.Slots), c.primary, c.others()[0], c.others()[0]))
	victims = slices.Compact(slices.DeleteFunc(victims, func(slot int) bool { return !slices.Contains(c.all(), slot) })[:2])
	forgetful := victims
	if len(c.members) == 3 || change.Verb == "demote" && len(c.members) == 5 {
		forgetful = victims[:1] // three members tolerate only one
	}
	rounds, before := c.draw.IntN(4), c.processes
	harmed := rounds > 0
	for ; rounds > 0 && !made; rounds-- {
		dryRun, limit := c.draw.IntN(8) == 0, time.Minute
		if c.draw.IntN(5) == 0 {
			limit = time.Duration(20+c.draw.IntN(80)) * time.Millisecond
		}
		made = c.try(&change, dryRun, limit, func() {
			for range 1 + c.draw.IntN(2) {
				c.wait(50 + 8*int(c.delay.Milliseconds()))
				if c.draw.IntN(8) > 0 {
					c.harm(victims[c.draw.IntN(len(victims))], forgetful)
					continue
				}
				c.kill(c.all()...)
				c.forget(forgetful[:c.draw.IntN(len(forgetful)+1)]...)
				c.start(c.all()...)
			}
		}) == 0 && !dryRun
		c.wait(400)
		if c.draw.IntN(2) == 0 {
			c.restore()
		}
	}
	if !made {
		c.heal()
	}
	for began := c.now(); !made; time.Sleep(100 * time.Millisecond) {
		overtaken := c.known.Epoch != change.Before.Epoch && c.swappable && !change.madeIn(c.known)
		made = c.try(&change, false, time.Minute, func() {}) == 0
		if !made && overtaken {
			break
		} else if !made && c.now() > began+resumeLimit {
			c.observe("member", "", change.Attempts[len(change.Attempts)-1].Output, "why a healthy cluster refuses %s %v", change.Verb, change.Slots)
			break
		}
	}
	c.Changes = append(c.Changes, change)
	for _, slot := range slotsOf(change.Before.Standbys) {
		if slices.Contains(c.all(), slot) {
			continue
		}
		if c.processes[slot] == before[slot] && !(harmed && slices.Contains(victims, slot)) {
			c.observe("removal", 4, c.exitCode(slot, resumeLimit), "the exit code of removed replica %d, which was not harmed", slot)
		}
		c.erase(slot)
	}
	c.heal()
	return made
}

// erase stops a removed replica, and erases its disk and its images.
func (c *cluster) erase(slot int) {
	c.end(slot)
	c.eraseDisk(slot)
	c.change(func() { c.moved[slot] = 0 })
}

func (c *cluster) eraseDisk(slot int) {
	for _, path := range []string{c.data(slot), c.file("watermark", slot), c.file("image", slot), c.file("image-watermark", slot)} {
		must(os.RemoveAll(path))
	}
	c.damaged[slot], c.imageDamaged[slot], c.lineages[slot] = false, false, lineage{}
	c.renew(slot)
}

// refuse asks for a change that the cluster must refuse.
func (c *cluster) refuse(change Change, why string) {
	change.Before = c.known
	code := c.try(&change, false, time.Minute, func() {})
	c.Changes = append(c.Changes, change)
	if !c.swappable || c.known.Epoch == change.Before.Epoch {
		c.observe("unsafe-change", 1, code, "the exit code of %s %v, %s", change.Verb, change.Slots, why)
	}
}

// needStandbys adds standbys as the runbook does, until there are at least so many.
func (c *cluster) needStandbys(n int) {
	for _, slot := range append(c.shuffled(upTo(slots-1)), slots-1) {
		if len(c.standbys) < n && !slices.Contains(c.all(), slot) {
			c.pending = []int{slot}
			c.writeConfig()
			run(*binaryPath, "certs", "--config", c.config(), "replica", fmt.Sprint(slot))
			if c.draw.IntN(2) == 0 {
				c.start(slot)
			}
			if !c.member(Change{Verb: "add", Slots: []int{slot}}) {
				c.stuck("replica %d cannot be added", slot)
			}
			c.pending = nil
		}
	}
}

// retire removes standbys, the given ones first, until the cluster has as many as it began with.
func (c *cluster) retire(first ...int) {
	for len(c.standbys) > c.shape.standbys {
		order := c.shuffled(c.standbys)
		if i := slices.IndexFunc(order, func(slot int) bool { return slices.Contains(first, slot) }); i >= 0 {
			order[0], order[i] = order[i], order[0]
		}
		leaving, began := order[:len(order)-c.shape.standbys], c.known.Epoch
		c.excuse(removed, leaving...)
		if !c.member(Change{Verb: "remove", Slots: leaving}) && c.known.Epoch == began {
			c.stuck("replicas %v cannot be removed", leaving)
		}
	}
}

// replaceable returns the first of the members that a standby may replace, and that standby.
func (c *cluster) replaceable(members []int) (member, standby int, ok bool) {
	for _, member := range members {
		for _, standby := range c.shuffled(c.standbys) {
			if slices.Contains(c.members, member) && c.spread([]int{standby}, []int{member}) {
				return member, standby, true
			}
		}
	}
	return 0, 0, false
}

// takeover loses a member, expects the primary to swap a standby in, and then kills two more.
func (c *cluster) takeover(s []int) {
	c.needStandbys(1)
	if member, _, ok := c.replaceable(s); ok {
		limit := promptLimit
		if c.vacate == shortVacate && c.draw.IntN(2) == 0 {
			c.kill(member)
			limit += c.vacate
		} else {
			c.throttle(c.others(member), []int{member}, 50_000) // so that its rebuild is slow
			c.wipe(member)
			c.start(member)
		}
		for began := c.now(); slices.Contains(c.members, member) && c.now() < began+limit; time.Sleep(pause) {
			c.learn(patience)
		}
		c.observe("swap", false, slices.Contains(c.members, member), "lost replica %d is still a member after %v", member, limit)
		if !slices.Contains(c.members, member) {
			c.wait(300)
			c.kill(c.shuffled(c.members)[:2]...)
			c.expect(prompt)
		}
	}
	c.heal()
	c.retire()
}

// swapSome first asks for swaps that must be refused.
func (c *cluster) swapSome(s []int) {
	c.needStandbys(1)
	for _, member := range c.shuffled(c.members) {
		if standby := c.standbys[0]; !c.spread([]int{standby}, []int{member}) {
			c.refuse(Change{Verb: "swap", Slots: []int{member, standby}}, "which gives a site a majority")
			break
		}
	}
	if member, standby, ok := c.replaceable(s); ok {
		c.kill(standby)
		time.Sleep(time.Second)
		c.refuse(Change{Verb: "swap", Slots: []int{member, standby}}, "whose standby is down")
		c.heal()
	}
	for range 3 {
		if member, standby, ok := c.replaceable(c.shuffled(append(c.others(), c.primary, c.primary))); ok {
			c.member(Change{Verb: "swap", Slots: []int{member, standby}})
		}
	}
	c.retire()
}

// move is the runbook's "A replica must move", or with two standbys the removal of a member and the return of its slot.
func (c *cluster) move(s []int) {
	c.needStandbys(min(c.shape.standbys+1, 2))
	if member, standby, ok := c.replaceable(s); ok && c.member(Change{Verb: "swap", Slots: []int{member, standby}}) && slices.Contains(c.standbys, member) {
		c.excuse(removed, member)
		c.member(Change{Verb: "remove", Slots: []int{member}})
	}
	c.needStandbys(c.shape.standbys)
	c.retire()
}

// resizeTo promotes or demotes two at a time, until there are so many members.
func (c *cluster) resizeTo(members int) {
	for tries := 0; len(c.members) != members; tries++ {
		if two := c.shuffled(c.members)[:2]; len(c.members) > members && c.spread(nil, two) {
			c.member(Change{Verb: "demote", Slots: two})
		} else if len(c.members) < members {
			two = c.shuffled(c.standbys)[:2]
			if c.spread(two, nil) {
				c.member(Change{Verb: "promote", Slots: two})
			}
		}
		if tries > 200 || c.failing("member") {
			c.stuck("the cluster does not get to %d members", members)
		}
	}
}

func (c *cluster) failing(rule string) bool {
	c.Record.mu.Lock()
	defer c.Record.mu.Unlock()
	return slices.ContainsFunc(c.Observations, func(o Observation) bool { return o.Rule == rule && o.Got != o.Want })
}

func (c *cluster) grow([]int) {
	c.needStandbys(2)
	if !c.spread(c.standbys, nil) {
		c.refuse(Change{Verb: "promote", Slots: c.standbys}, "which gives a site a majority")
	} else {
		c.resizeTo(7)
		victims := c.others()[:3]
		c.forget(victims[:c.draw.IntN(3)]...)
		c.kill(victims...)
		c.expect(prompt)
		c.heal()
		c.resizeTo(5)
	}
	c.retire()
}

func (c *cluster) shrink([]int) {
	c.resizeTo(3)
	victim := c.shuffled(c.members)[0]
	c.harm(victim, []int{victim})
	c.expect(prompt)
	c.heal()
	c.resizeTo(5)
}

// churn gives commands as fast as they end, with no healing between them, while any replica may be harmed.
// Two disks may forget, or one if the cluster may shrink to three.
func (c *cluster) churn([]int) {
	c.needStandbys(2)
	all, least := c.others(), 3+2*c.draw.IntN(2)
	forgetful, members := all[:least/2], slices.Clone(c.members)
	c.swappable = true
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ; ctx.Err() == nil; time.Sleep(pause) {
			var m Membership
			if c.endpoints[pick(all...)].admin("GetMembership", &m) {
				members = slotsOf(m.Members)
			}
			standbys := slices.DeleteFunc(slices.Clone(all), func(slot int) bool { return slices.Contains(members, slot) })
			rand.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
			rand.Shuffle(len(standbys), func(a, b int) { standbys[a], standbys[b] = standbys[b], standbys[a] })
			var choices []string
			if len(standbys) > 0 { // then there are two or four
				choices = append(choices, fmt.Sprint("swap ", members[0], standbys[0]), fmt.Sprint("promote --allow-unvouched ", standbys[0], standbys[1]))
			}
			if len(members) > least {
				choices = append(choices, fmt.Sprint("demote ", members[0], members[1]))
			}
			text := "member " + pick(choices...) + " --timeout 1s"
			code, _ := c.command(context.Background(), strings.Fields(text)...)
			c.note(fault, "%s exits with %d", text, code)
		}
	}()
	for range 30 {
		switch draw := c.draw.IntN(12); {
		case draw < 3:
			c.harm(all[c.draw.IntN(len(all))], forgetful)
		case draw < 5:
			c.harm(forgetful[c.draw.IntN(len(forgetful))], forgetful)
		case draw == 5:
			sides := c.shuffled(all)
			c.split(sides[:3], sides[3:])
		case draw == 6:
			c.kill(all...)
			c.forget(forgetful[:c.draw.IntN(len(forgetful)+1)]...)
			c.start(all...)
		default:
			c.mend()
			c.start(all...)
			c.wait(500)
		}
		c.wait(400)
	}
	stop()
	<-done
	c.heal()
	c.resizeTo(5)
	c.retire()
}

// relocate moves a replica to its other peer address, and perhaps to another site. No other replica is told but by `member set`.
func (c *cluster) relocate(s []int) {
	slot, site := s[0], c.siteOf(s[0])
	if other := firstSites[slot] + "2"; c.draw.IntN(2) == 0 {
		site = map[bool]string{true: firstSites[slot], false: other}[site == other]
	}
	sites := []string{site}
	for _, other := range s[1:] {
		sites = append(sites, c.siteOf(other))
	}
	if hasMajority(sites) {
		site = c.siteOf(slot)
	}
	c.kill(slot)
	c.change(func() { c.moved[slot] = 1 - c.moved[slot] })
	c.writeConfig() // only replicas that start again read it
	if c.draw.IntN(2) == 0 {
		c.start(slot)
	}
	change := Change{Verb: "set", Slots: []int{slot}, Site: site, Peer: peerAddress(slot, c.moved[slot]), Before: c.known}
	for code, began := 1, c.now(); code != 0; {
		code = c.try(&change, false, time.Minute, func() {
			c.wait(60)
			if len(change.Attempts) == 0 {
				c.harm(s[1], s[1:2])
			}
		})
		if code != 0 && c.now() > began+resumeLimit {
			c.stuck("member set fails: %s", change.Attempts[len(change.Attempts)-1].Output)
		}
	}
	c.Changes = append(c.Changes, change)
	c.heal()
	c.signal(syscall.SIGHUP, c.all()...)
}
