package load

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

const sampleEvery = 100 * time.Millisecond

// A watcher polls the replicas' status during a [Bench].
type watcher struct {
	journal *recording.Journal // may be nil
	cancel  context.CancelFunc
	group   sync.WaitGroup

	mutex sync.Mutex
	first absence
}

// An absence is the time for which a replica was seen to run without a vote.
type absence struct {
	slot     int
	from, to time.Time // zero until seen
	copied   []int64   // bytes, by donor
}

func (a *absence) ongoing() bool { return !a.from.IsZero() && a.to.IsZero() }

func (w *watcher) start(ctx context.Context, b *Bench) error {
	ctx, w.cancel = context.WithCancel(context.WithoutCancel(ctx))
	for _, address := range b.Addresses {
		c, err := b.client(address)
		if err != nil {
			return err
		}
		w.group.Go(func() { w.watch(ctx, c) })
	}
	return nil
}

func (w *watcher) watch(ctx context.Context, c *client.Client) {
	defer c.Close()
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for voted := false; ctx.Err() == nil; <-ticker.C {
		sent := recording.Now()
		s := c.Status(ctx)[0].Status
		if s == nil {
			continue
		}
		if w.journal != nil {
			w.journal.Sample(recording.Sample{
				Sent: sent, Done: recording.Now(), Slot: s.Slot, Incarnation: s.Incarnation,
				Voter: s.Role.Seated(), Primary: s.Role == status.Primary, View: s.View, Applied: s.Applied, Hash: s.StateHash,
				Spare:   status.Assess(status.Report{Replica: s}).Spare,
				Members: recording.SlotsOf(s.Members), Outgoing: recording.SlotsOf(s.Outgoing),
			})
		}
		voted = voted || s.Role.Seated()
		if voted {
			w.note(s)
		}
	}
}

func (w *watcher) note(s *status.Replica) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch a := &w.first; {
	case a.from.IsZero() && !s.Role.Seated():
		a.slot, a.from = s.Slot, time.Now()
	case a.ongoing() && a.slot == s.Slot && s.Role.Seated():
		a.to, a.copied = time.Now(), s.Rebuild.BytesByDonor
	}
}

func (w *watcher) firstAbsence() absence {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.first
}

func (w *watcher) stop() error {
	w.cancel()
	w.group.Wait()
	if w.journal == nil {
		return nil
	}
	return w.journal.Close()
}
