//go:build linux

package lab

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

// chaos runs random episodes, drawn from the seed, until its time is up. In each episode a few
// faults overlap, and are then undone. The next episode usually begins before the cluster has
// recovered.
func (d *stepRun) chaos() error {
	plan := chaosPlan{rand.New(rand.NewPCG(d.scenario.Seed, 1)), d.scenario.founding().Members.Len()}
	clocks := rand.New(rand.NewPCG(d.scenario.Seed, 2)) // wrong clocks come on top of an episode's other faults
	steps := []Step{{Do: "save-image", On: "all"}, {Do: "restore"}}
	for end := time.Now().Add(d.For.Duration); time.Now().Before(end); steps = plan.episode() {
		for _, step := range slices.Insert(steps, 1, drawClockFault(clocks, plan.slots)...) {
			if err := d.take(d.ctx, step); err != nil {
				return err
			}
		}
	}
	return nil
}

type chaosPlan struct {
	*rand.Rand
	slots int
}

func (p chaosPlan) upTo(most time.Duration) config.Duration {
	return config.Duration{Duration: time.Duration(p.Int64N(int64(most)))}
}

func (p chaosPlan) episode() []Step {
	opening := Step{After: p.upTo(2 * time.Second), When: "leader", Timeout: config.Duration{Duration: 5 * time.Minute}}
	if p.IntN(10) == 0 {
		blackout := Step{Do: "power-loss", On: "running", Tear: p.IntN(3) > 0}
		return []Step{opening, blackout, {Do: "restore", After: p.upTo(time.Second)}}
	}
	// The promises hold while at most f disks have forgotten. A disk counts as forgotten until its
	// replica votes again, so an episode that makes disks forget waits until all replicas vote.
	mayForget := 0
	if p.IntN(2) == 0 {
		mayForget, opening.When = p.slots/2, fmt.Sprintf("leader && voters == %d && voters + standbys == replicas", p.slots)
	}
	steps := []Step{opening}
	for i := range 1 + p.IntN(3) {
		// Choose a replica that no fault of this episode has affected.
		victim := "one untouched"
		if i == 0 && p.IntN(2) == 0 {
			victim = "primary"
		}
		fault := p.transient()
		if mayForget > 0 && p.IntN(3) > 0 {
			fault, mayForget = p.forgetting(), mayForget-1
		}
		for j := range fault {
			fault[j].On = "previous"
			if j == 0 {
				fault[j].On, fault[j].After = victim, p.upTo(time.Duration(i)*time.Second+1)
			}
		}
		steps = append(steps, fault...)
	}
	return append(steps, Step{Do: "restore", After: p.upTo(4 * time.Second)})
}

// transient returns a fault after which the disk still holds all that it acknowledged.
func (p chaosPlan) transient() []Step {
	slowLink := Shape{RoundTrip: p.upTo(200 * time.Millisecond), Bandwidth: Bandwidth(1e5 + p.IntN(1e7))}
	faults := [][]Step{
		{{Do: "kill"}},
		{{Do: "kill"}, {Do: "start", After: p.upTo(time.Second)}},
		{{Do: "pause"}},
		{{Do: "power-loss", Tear: p.IntN(3) > 0}},
		{{Do: "partition", Clients: p.IntN(2) == 0}},
		{{Do: "partition", OneWay: "deaf"}},
		{{Do: "partition", OneWay: "mute"}},
		{{Do: "partition", From: "two all"}},
		{{Do: "limit", Shape: slowLink}},
		{{Do: "slow-disk", Factor: float64(2 + p.IntN(100))}},
		{{Do: "stall-disk"}},
		{{Do: "fill-disk"}},
		{{Do: "hold"}, {Do: "kill", After: p.upTo(time.Second)}, {Do: "start"}},
		{{Do: "save-image"}},
		{{Do: "restart"}},
	}
	return faults[p.IntN(len(faults))]
}

// forgetting returns a fault after which a disk may lack what it acknowledged.
func (p chaosPlan) forgetting() []Step {
	faults := [][]Step{
		{{Do: "wipe"}},
		{{Do: "wipe"}, {Do: "kill", After: p.upTo(2 * time.Second)}, {Do: "start"}},
		{{Do: "restore-image"}},
		{{Do: "hold"}, {Do: "wipe", After: p.upTo(time.Second)}},
		{{Do: "replace"}, {Do: "wake", After: p.upTo(2 * time.Second)}},
		// Corruption can destroy a disk's checkpoints. The restart makes that show within the
		// episode.
		{{Do: "flip-bits", Files: "blobs/*", Count: 1 + p.IntN(3)}, {Do: "kill", After: p.upTo(2 * time.Second)}, {Do: "start"}},
		{{Do: "kill"}, {Do: "flip-bits", Files: "wal/*", Count: 1 + p.IntN(8)}, {Do: "start"}},
		{{Do: "bad-sectors", Files: "*/*", Count: 1 + p.IntN(8)}, {Do: "kill", After: p.upTo(2 * time.Second)}, {Do: "start"}},
	}
	return faults[p.IntN(len(faults))]
}
