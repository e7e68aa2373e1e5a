package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"
)

// This file has the upgrade from an earlier build, which -earlier names. That build founds the cluster, so the
// upgrade is played first, and every other episode then meets disks that the earlier build wrote.
// Fronts run this build throughout, since the runbook upgrades them first and rolls them back last.

const upgradeEpisode = "upgrade"

// foundingVersion asks a member of a cluster that has just been founded for the cluster version.
func foundingVersion(member endpoint) int {
	for began := time.Now(); time.Since(began) < resumeLimit; time.Sleep(pause) {
		if s := member.standing(); s.seated() && s.ClusterVersion > 0 {
			return int(s.ClusterVersion)
		}
	}
	panic(trouble{errors.New("a founding member names no cluster version")})
}

// binary returns the build that a process runs at its next start.
func (c *cluster) binary(p int) string {
	if c.earlier[p] {
		return *earlierPath
	}
	return *binaryPath
}

// upgrade follows the runbook: it upgrades, rolls back, upgrades again, and finalises.
func (c *cluster) upgrade() {
	c.note(episode, "%s of %v from version %v, with load %s", upgradeEpisode, c.all(), c.Versions[0].Version, loadAverage())
	c.swappable = true
	var early []Op
	if c.retainAge > 0 {
		defer c.surge(c.surgers, 4, 16, 100*time.Millisecond, false)() // history expires only at a checkpoint
		early = c.payEveryKind()
	}
	c.roll(false)
	c.roll(true)
	c.roll(false)
	if c.retainAge > 0 {
		c.outlive(early)
		c.retryEveryWay(early, c.others()[0])
		c.longPaid = slices.Concat(early, c.payEveryKind())
	}
	for s := c.endpoints[c.primary].standing(); s.ClusterVersion < s.Build.Newest; s = c.endpoints[c.primary].standing() {
		c.Versions[len(c.Versions)-1].Until = c.now()
		c.finalize(s.ClusterVersion + 1)
		c.Versions = append(c.Versions, VersionSpell{int(s.ClusterVersion) + 1, c.now(), never})
	}
	c.startTooLate(c.others()[0])
	if c.retainAge > 0 {
		c.outlive(c.longPaid)
		c.retryEveryWay(c.longPaid, c.others()[0])
	}
}

// roll restarts every replica on one build: standbys first, and the primary last. Faults strike while the builds are mixed.
func (c *cluster) roll(earlier bool) {
	for i, slot := range slices.Concat(c.standbys, c.followers(c.shuffled(c.members)), []int{c.primary}) {
		if i > 0 {
			c.expectNoFinalize()
			c.harmAny()
			c.heal()
		}
		c.stopWhenSafe(slot)
		c.note(fault, "start %d, on the earlier build: %v", slot, earlier)
		c.install(slot, earlier)
		c.start(slot)
		c.expect(prompt)
		c.settle()
	}
}

// install chooses the build of a replica that has stopped, and records whether any replica is left with the earlier build.
func (c *cluster) install(slot int, earlier bool) {
	before := slices.Contains(c.earlier[:], true)
	c.earlier[slot] = earlier
	if after := slices.Contains(c.earlier[:], true); after && !before {
		c.EarlierBuild = append(c.EarlierBuild, Spell{c.now(), never})
	} else if before && !after {
		c.EarlierBuild[len(c.EarlierBuild)-1].Until = c.now()
	}
}

// stopWhenSafe stops a replica as the runbook for routine work does.
func (c *cluster) stopWhenSafe(slot int) {
	began := c.now()
	for code := 1; code != 0; {
		code, _ = c.command(context.Background(), "status", "--safe-to-stop", fmt.Sprint(slot))
		if c.now() > began+3*resumeLimit {
			c.stuck("replica %d never became safe to stop", slot)
		}
	}
	c.terminate(slot)
}

// harmAny harms the primary or another replica, or cuts the power.
func (c *cluster) harmAny() {
	if c.draw.IntN(4) == 0 {
		c.kill(c.all()...)
		c.start(c.all()...)
		c.expect(able)
		return
	}
	victim := []int{c.primary, c.others()[0]}[c.draw.IntN(2)]
	c.harm(victim, []int{victim})
	c.expect(prompt)
}

func (c *cluster) clusterVersion() float64 { return c.endpoints[c.primary].standing().ClusterVersion }

// expectNoFinalize asks for the next version while some replica runs the earlier build.
func (c *cluster) expectNoFinalize() {
	code, text := c.command(context.Background(), "upgrade", "finalize", "--yes", "--allow-absent")
	c.observe("finalize", 1, code, "the exit code of finalize, while builds are mixed: %s", text)
}

// finalize raises the version amid faults. The exit code must say whether it rose.
func (c *cluster) finalize(to float64) {
	for attempt := 0; c.clusterVersion() < to; attempt++ {
		if attempt == 10 {
			c.stuck("a healthy cluster does not go to version %v", to)
		}
		var code int
		var text string
		done := make(chan struct{})
		c.note(fault, "finalize version %v", to)
		go func() {
			defer close(done)
			code, text = c.command(context.Background(), "upgrade", "finalize", "--yes", "--to", fmt.Sprint(to), "--timeout", "3s")
		}()
		if attempt < 5 {
			c.wait(60 + 8*int(c.delay.Milliseconds()))
			c.harmAny()
		}
		<-done
		c.note(role, "the command exits with %d: %q", code, text)
		c.heal()
		if code != 3 {
			c.observe("finalize", code == 0, c.clusterVersion() == to, "the version is %v, after finalize exited with %d: %s", to, code, text)
		}
	}
}

// startTooLate starts the earlier build on a finalised disk. It must exit, and change nothing.
func (c *cluster) startTooLate(slot int) {
	c.stopWhenSafe(slot)
	before := digestOf(c.data(slot))
	ctx, cancel := context.WithTimeout(context.Background(), resumeLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, *earlierPath, c.startArgs(slot, slot, c.config())...)
	text, _ := cmd.CombinedOutput() // the exit code says the same
	c.observe("finalize", 1, cmd.ProcessState.ExitCode(), "the exit code of the earlier build, on a finalised disk: %s", text)
	c.observe("finalize", false, digestOf(c.data(slot)) != before, "the earlier build changed a finalised disk: %s", text)
	c.heal()
}
