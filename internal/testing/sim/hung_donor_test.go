package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// Three replicas are healthy throughout, and any one of them holds all that the returning replica needs.
func TestARebuildEndsAlthoughAnotherReplicasDiskHasHung(t *testing.T) {
	t.Parallel()
	t.Run("no disk call returns", func(t *testing.T) {
		rebuildBesideABadDisk(t, func(m *machine, lane work.Lane) { m.process.hang(lane) })
	})
	t.Run("each job takes a second", func(t *testing.T) {
		rebuildBesideABadDisk(t, func(m *machine, lane work.Lane) { m.slowness[lane] = time.Second })
	})
}

func rebuildBesideABadDisk(t *testing.T, spoil func(*machine, work.Lane)) {
	cluster := newOverloadCluster(t, func(p *plan) {
		*p = steadyPlan(5)
		p.auditing = 0
		p.settings = statemachine.Settings{SegmentBytes: 128 << 10, CheckpointBytes: 256 << 10, ChunkBytes: 64 << 10}
		p.replica = replica.Config{Cluster: "sim", Sites: p.replica.Sites}
		p.replica.Log.FileBytes, p.replica.Protocol.WindowBytes = 256<<10, 256<<10
	})
	c := &greyCluster{cluster, cluster.everyone()}
	hung, away := c.follower(3), c.follower(4)
	c.gateways &^= only(hung.slot)
	c.serve(100, 3*time.Second)

	c.kill(away, killed)
	c.serve(100, time.Second)
	for lane := range work.Lanes {
		spoil(hung, lane)
	}
	c.serve(100, 15*time.Second) // the others make checkpoints, and trim their logs

	c.start(away, 0)
	began := c.now
	for !c.seated(away.slot) && c.now-began < 3*time.Minute {
		c.serve(100, time.Second)
	}
	if !c.seated(away.slot) {
		t.Fatalf("%v after its restart, replica %d has no vote, and has received %d bytes\n  %s",
			c.now-began, away.slot, away.process.replica.Status().Rebuild.BytesDone, c.describeAll())
	}
	t.Logf("replica %d voted after %v", away.slot, c.now-began)
}
