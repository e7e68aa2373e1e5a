package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// This file has the episode in which a cold start loses writes, as the documents say that it may, and their holders return.
// Those two are then the only faulty members, so every promise holds for the writes since that cold start.

// The ways in which the holders of a lost branch return.
const (
	toAPrimary   = "to a running cluster"
	inAPowerCut  = "in a power cut"
	besideABlank = "with one of them blank"
)

// lostBranches plays each way of returning once, and returns a record of each. It ends early if the cluster gets stuck.
func (c *cluster) lostBranches() (records []*Record) {
	defer func(first *load) { c.load = first }(c.load)
	versions := []VersionSpell{{c.Versions[len(c.Versions)-1].Version, 0, never}}
	for _, way := range []string{toAPrimary, besideABlank, inAPowerCut} {
		records = append(records, &Record{Began: time.Now(), Retention: c.retainAge, Versions: versions})
		if !c.lostBranch(records[len(records)-1], way) {
			break
		}
	}
	return records
}

func (c *cluster) lostBranch(r *Record, way string) (played bool) {
	defer c.recoverStuck()
	c.load = &load{Record: r, endpoints: c.endpoints, admins: c.admins}
	c.use(c.all()...)
	c.settle()
	s, quiet := c.shuffled(c.members), c.draw.IntN(2) == 0
	c.note(episode, "%s %v, returning %s, quiet %v, with load %s", lostBranchEpisode, s, way, quiet, loadAverage())
	lost := c.loseWrites(s)

	c.reload(c.others(s[:2]...))
	defer c.finish(3 * resumeLimit)
	c.lull.Store(quiet)
	if !quiet {
		c.wait(3000)
	}
	holders, keptWatermark := s[:2], false
	switch way {
	case inAPowerCut:
		c.kill(c.all()...)
	case besideABlank:
		c.wipe(s[0])
		_, err := os.Stat(c.file("watermark", s[0])) // now, since a replica that rejoins writes a new one
		holders, keptWatermark = s[1:2], err == nil
	}
	had := c.holdersOf(lost, holders...)
	c.note(fault, "return the lost branch of %v", holders)
	c.start(c.all()...)
	c.use(c.all()...)
	time.Sleep(forkTime)
	c.lull.Store(false)
	c.expect(able)
	for _, slot := range holders {
		c.observe("set-aside", false, c.endpoints[slot].ready(), "replica %d has left its branch by itself", slot)
		c.setAside(slot)
	}
	if keptWatermark {
		c.releaseFromWatermark(s[0])
	}
	c.heal()
	c.observe("branch-kept", had, c.holdersOf(lost, had...), "the replicas whose files still have a write of the lost branch")
	for _, slot := range holders {
		c.expectSetAside(slot)
	}
	return true
}

// reload starts a new load on the present record.
func (c *cluster) reload(at []int) {
	l, err := startLoad(c.Record, c.endpoints, c.admins, at, false) // writes of the load before may still be on their way
	if err != nil {
		c.stuck("%v", err)
	}
	c.load = l
}

// loseWrites has the first three members commit writes by themselves. The third then goes back to an image, and restarts the
// cluster with the last two. The record keeps none of the calls until then, and so none of the notes that calls must explain.
func (c *cluster) loseWrites(s []int) (lost Op) {
	c.reload(c.all())
	func() {
		defer c.running.Wait()
		defer c.stop()
		c.takeImage(s[2])
		c.strand(s)
		lost = markedTransfer()
		ctx, cancel := context.WithTimeout(c.ctx, promptLimit)
		defer cancel()
		c.persist(ctx, single(write, lost), new(s[0]))
		c.surge(c.surgers, 1+c.draw.IntN(8), 16, 100*time.Millisecond, false)
		time.Sleep(time.Second)
		c.wait(2000)
		c.kill(c.all()...)
	}()
	c.reset()
	c.mend()
	c.putBack(s[2], c.watermarks)
	c.start(c.others(s[:2]...)...)
	if c.coldWait {
		time.Sleep(coldWait)
	} else {
		c.resume(s[:2])
	}
	c.Calls = nil
	c.Notes = slices.DeleteFunc(c.Notes, func(n Note) bool { return n.Kind == prompt })
	return lost
}

// setAside follows the runbook for a replica on the wrong branch.
func (c *cluster) setAside(slot int) {
	c.kill(slot)
	code, text := c.command(context.Background(), "set-aside", "--dir", c.data(slot))
	c.observe("set-aside", 0, code, "the exit code of set-aside on replica %d: %s", slot, text)
	must(os.RemoveAll(c.file("watermark", slot)))
}

// releaseFromWatermark follows the runbook for a blank replica whose watermark names a lost commit. Until then the
// replica must not serve, since the cluster could be a copy. One without a watermark must rejoin by itself.
func (c *cluster) releaseFromWatermark(slot int) {
	c.observe("watermark", false, c.endpoints[slot].ready(), "replica %d serves a log that lacks the commit in its watermark", slot)
	c.kill(slot)
	must(os.RemoveAll(c.file("watermark", slot)))
}

// expectSetAside checks that a replica has kept the writes that the cluster lost, and then takes them away as an operator would.
func (c *cluster) expectSetAside(slot int) {
	kept, _ := filepath.Glob(filepath.Join(c.data(slot), "set-aside-*")) // the pattern is valid
	c.observe("set-aside", true, len(kept) > 0, "replica %d has set its lost branch aside", slot)
	c.renew(slot)
	for _, dir := range kept {
		must(os.RemoveAll(dir))
	}
}
