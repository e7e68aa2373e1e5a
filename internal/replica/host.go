package replica

import (
	"github.com/ledgerlog/ledgerlog/internal/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// host is a replica as its rebuild agent sees it.
type host struct{ r *Replica }

func (h host) Go(lane work.Lane, job work.Job) { h.r.env.Go(lane, job) }
func (h host) Pace(to vsr.Slot, rate int64)    { h.r.env.Pace(to, rate) }
func (h host) Learn(committed []*vsr.Entry)    { h.r.protocol.Learn(committed) }
func (h host) CaughtUp()                       { h.r.protocol.CaughtUp() }
func (h host) Fail(err error)                  { h.r.fail(err) }
func (h host) Probe(name string)               { h.r.probe(name) }

func (h host) Checkpoint() { h.r.askForCheckpoint() }

func (h host) Install(c storage.Checkpoint, done func(error)) { h.r.install(c, done) }

func (h host) Send(to vsr.Slot, parts ...[]byte)     { h.r.env.Send(to, h.frame(parts)...) }
func (h host) SendBulk(to vsr.Slot, parts ...[]byte) { h.r.env.SendBulk(to, h.frame(parts)...) }

func (h host) frame(parts [][]byte) [][]byte {
	return append([][]byte{header(rebuildChannel, h.r.protocol.Self())}, parts...)
}

func (r *Replica) local() rebuild.Local {
	s := r.protocol.State()
	return rebuild.Local{
		Log: s.Log, Commit: s.Commit.Index, Stored: s.Stored, Leading: s.Leading, CatchUpThrottled: r.courtesy.rest > 0,
		Behind: s.Behind, Room: s.UnwrittenBytes < backlogBytes && !r.space.gauge.Full(),
		Blocked: r.executor.blocked || r.divergence.phase == copying, Diverged: r.divergence.repairing(),
		DiskFull: r.space.gauge.Full(), DiskFreeBytes: r.space.report.FreeBytes - r.space.report.BallastBytes,
		LiveBytes: s.AppendedBytes, CommitLatency: r.front.worstLatency, OutsideQuorum: r.gossip.bystander,
		Store: r.rebuildStoreState(),
	}
}

// rebuildStoreState is the part of the store's state that a rebuild needs.
func (r *Replica) rebuildStoreState() rebuild.StoreState {
	s := r.store.State()
	return rebuild.StoreState{
		Applied: s.Applied.Index, Oldest: s.Oldest, HasHistory: s.Position > 0, Damaged: s.Damaged,
		Checkpoint: s.Checkpoint, Checkpointing: s.Checkpointing,
		SinceCheckpoint: s.SinceCheckpoint, CheckpointBytes: s.Settings.CheckpointBytes,
	}
}
