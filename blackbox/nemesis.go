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

// expectCalm allows five seconds, and then expects every write to be served, except at the slow replicas.
func (c *cluster) expectCalm(slow ...int) { c.expectCalmExcusing(nil, slow...) }

// expectCalmExcusing also lets some replicas send their clients to the others.
func (c *cluster) expectCalmExcusing(excused []int, slow ...int) {
	c.use(c.others(slow...)...)
	time.Sleep(*grace)
	c.note(calm, "%v", excused)
	time.Sleep(2 * time.Second)
	c.endCalm()
}

// endCalm ends a calm spell, and waits until its last writes have ended. Healing may reset connections, and must not be what fails them.
func (c *cluster) endCalm() {
	c.note(light, "")
	time.Sleep(paddedFactor * patience)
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
