package archiver

import (
	"cmp"
	"context"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
)

// A worker runs the task that the primary has given this replica, and answers each repetition of the order.
type worker struct {
	host     Host
	config   Config
	send     func(vsr.Slot, Message)
	store    Store
	buckets  *buckets
	lifetime context.Context

	reply   Message // the state of the current task; zero if there is none
	primary vsr.Slot
	heardAt time.Duration // when the primary last repeated the order
	running *job          // perhaps of an earlier task; nil if the lane is free
}

func (w *worker) onOrder(primary vsr.Slot, m Message) {
	if m.Task != w.reply.Task {
		w.abandon()
	}
	if m.Stage == idle || m.Worker != w.host.State().Slot || w.lifetime.Err() != nil {
		return
	}
	w.primary, w.heardAt, w.reply.Reply, w.reply.Task = primary, w.host.Now(), true, m.Task
	// Equal progress shows that this replica has executed the settings that the order rests on.
	if log := &w.host.Stored().Settings.Archive; w.running == nil && !w.reply.Done && log.Progress == m.Progress && log.Knows(m.Note) {
		w.start(m)
	}
	if j := w.running; j != nil && j.order.Task == m.Task {
		w.reply.BytesDone, w.reply.Bytes = j.meter.done.Load(), j.meter.planned.Load()
	}
	w.send(primary, w.reply)
}

func (w *worker) tick() {
	if w.reply.Task != 0 && w.host.Now()-w.heardAt > silenceIntervals*w.config.Interval {
		w.abandon()
	}
}

func (w *worker) abandon() {
	w.reply = Message{}
	if w.running != nil {
		w.running.cancel()
	}
}

// start begins a task, unless this replica's newest confirmed checkpoint does not yet list what the task is about.
func (w *worker) start(m Message) {
	stored := w.host.Stored()
	if stored.Checkpoint.Last+1 < m.Batch.End || !w.store.Storage().Pin(stored.Checkpoint) {
		return
	}
	m.Age = cmp.Or(m.Age, w.host.LogAge()) // a primary of an earlier build sends none
	ctx, cancel := context.WithCancel(w.lifetime)
	j := &job{
		config: w.config, order: m, settings: stored.Settings, checkpoint: stored.Checkpoint, blobs: w.store.Storage().Blobs(),
		store: w.store, oldest: stored.Oldest, remembers: w.store.RemembersArchives(),
		freshMark: w.config.Rand.Uint64() | 1, meter: &meter{sleep: w.config.Sleep}, cancel: cancel,
	}
	j.archive = archive.Archive{Bucket: j.meter, Log: stored.Applied.Roster.Log}
	w.running = j
	w.host.Background().Go(background.Archive, work.Archive, func() func() {
		result := Message{Reply: true, Task: m.Task, Done: true}
		if err := j.run(ctx, w.buckets, &result); err != nil {
			w.buckets.forget()
			result.Problem = clip(err.Error())
		}
		return func() {
			w.store.Storage().Unpin(j.checkpoint)
			w.running = nil
			if ctx.Err() == nil {
				w.reply = result
				w.send(w.primary, result)
			}
			cancel()
		}
	})
}
