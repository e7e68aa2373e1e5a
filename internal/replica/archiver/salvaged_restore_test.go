package archiver

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// salvagedAhead returns a log that was salvaged at position 732, while the archive of its predecessor ended at 702.
func salvagedAhead(t *testing.T) *fixture {
	f := archived(t)
	f.pay(3)
	f.salvageAs(8)
	f.backUp()
	return f
}

func TestTheLastWritesBeforeASalvageCanBeRestoredTo(t *testing.T) {
	f := salvagedAhead(t)
	f.restoredAs(9, archive.Target{Position: 705}, f.clock())

	old, err := archive.Archive{Bucket: f.bucket, Log: vsr.LogID{7}}.TakeInventory(t.Context())
	f.must(err)
	_, err = restore.NewPlan(t.Context(), old, archive.Target{Position: 705}, math.MaxInt64)
	if !errors.Is(err, archive.ErrBeyondEnd) || !strings.Contains(err.Error(), "--log "+f.id().String()) {
		t.Errorf("the old log says %v", err)
	}
}

// Each salvage finds its archive behind, and some logs are salvaged again before their first upload.
func TestEveryPointAcrossSalvagesCanBeRestoredFromSomeLog(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := &observedLog{fixture: newFixture(t, 1024)}
			s := story{random: rand.New(rand.NewPCG(seed, 1)), logs: []*observedLog{l}, unrecorded: map[ledger.ID]bool{}}
			l.backUp()
			for heir := range byte(3) {
				s.outage = s.random.IntN(4) == 0
				for i := range 50 {
					s.outage = s.outage || i > 35
					s.step()
				}
				l.pay(0) // the fixture has no write-ahead log
				l.salvageAs(8 + heir)
				l.execute(vsr.Entry{Kind: vsr.KindNoop}, nil) // which builds the id index
			}
			l.pay(1)
			l.backUp()
			for range 40 {
				i, target := s.pickPoint(l)
				if target.Position == l.seen[len(l.seen)-1].Position || target.Position != 0 && target.Position <= 2 {
					continue // a position includes what happened before or after the observations
				}
				s.checkRestoreFromEachLog(target, l.seen[i])
			}
		})
	}
}

// checkRestoreFromEachLog requires that some log restores to a target, and that the last log which does gives what was observed there.
func (s *story) checkRestoreFromEachLog(target archive.Target, want observation) {
	f := s.live()
	var refusals error
	for log := byte(10); log >= 7; log-- {
		found, err := archive.Archive{Bucket: f.bucket, Log: vsr.LogID{log}}.TakeInventory(f.Context())
		f.must(err)
		plan, err := restore.NewPlan(f.Context(), found, target, math.MaxInt64)
		if err != nil {
			refusals = errors.Join(refusals, err)
			continue
		}
		disk := memfs.New()
		f.must(f.run(plan, disk, 20))
		restored := f.endsAt(disk, want.Position)
		restored.execute(vsr.Entry{Kind: vsr.KindNoop}, nil) // which builds the id index
		got := s.observe(restored)
		if got.Settings.Limits() != want.Settings.Limits() {
			f.Fatalf("log %d restores %+v with the limits %+v, and not %+v", log, target, got.Settings.Limits(), want.Settings.Limits())
		}
		for j, answer := range want.answers {
			if answer != nil && got.answers[j] == nil {
				f.Fatalf("log %d restores %+v, and frees the id that was paid by position %d", log, target, s.paidAt[j])
			}
		}
		return
	}
	f.Fatalf("no log restores %+v, at position %d and %v:\n%v", target, want.Position, time.Unix(0, want.Applied.Time), refusals)
}
