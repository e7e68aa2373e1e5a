package archiver

import (
	"context"
	"path"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	oldreads "github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// A swappable is a log whose position 3 has expired, and whose bucket a test may exchange for a copy's at any moment.
type swappable struct {
	*fixture
	atURL   struct{ bucket.Bucket }
	foreign bucket.Bucket
	cache   *oldreads.Cache
	want    ledger.ID
}

func newSwappable(t *testing.T) *swappable {
	live, other := withTestCopy(t, 20)
	live.pay(20)
	want, err := live.idAt(3, oldreads.NewCache())
	live.must(err)
	live.backUp()
	live.expireAll()
	s := &swappable{fixture: live, foreign: other.bucket, cache: oldreads.NewCache(), want: want}
	s.putBack()
	return s
}

func (s *swappable) putCopy() { s.atURL.Bucket = s.foreign }
func (s *swappable) putBack() { s.atURL.Bucket = s.bucket }

// step runs a script as one step of a read of position 3. The step may fail, but must not give a wrong answer.
func (s *swappable) step(script func(read func())) error {
	s.Helper()
	past := s.machine.Past()
	log := past.Archive()
	view := history.View{Retained: past, Archive: oldreads.Reader{
		Context: s.Context(), Archive: archive.Archive{Bucket: &s.atURL, Log: s.inventory().Log},
		Mark: log.Progress.Mark, Through: log.Progress.Through, Log: log, Cache: s.cache,
	}}
	var id ledger.ID
	err := view.Read(func(v *history.View) (failure error) {
		script(func() {
			records, _, err := v.Records(ledger.Selection{}, 3, 1)
			failure = err
			if err == nil {
				id = records[0].Op.ID
			}
		})
		return failure
	})
	if err == nil && id != s.want {
		s.Errorf("position 3 has %v, want %v", id, s.want)
	}
	return err
}

func TestPuttingTheBucketBackConfirmsNoReadOfTheCopy(t *testing.T) {
	s := newSwappable(t)
	s.putCopy()
	_ = s.step(func(read func()) {
		read()
		s.putBack()
	})
	s.must(s.step(func(read func()) { read() }))
}

func TestNoStepSeesWhatAnotherHasReadFromTheCopy(t *testing.T) {
	s := newSwappable(t)
	fetched, refused, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	_ = s.step(func(read func()) {
		s.atURL.Bucket = beforeSegments{s.bucket, s}
		read()
		go func() {
			defer close(done)
			_ = s.step(func(read func()) {
				read()
				close(fetched)
				<-refused
				s.putBack()
			})
		}()
		<-fetched
	})
	close(refused)
	<-done
	s.must(s.step(func(read func()) { read() }))
}

func TestACopyThatComesAndGoesWithinOneStepIsNotServed(t *testing.T) {
	newSwappable(t).checkComingAndGoing()
}

func TestACopyFromManyElectionsAgoThatComesAndGoesIsNotServed(t *testing.T) {
	s := newSwappable(t)
	s.forgetSignatures()
	s.pay(1)
	s.backUp()
	s.checkComingAndGoing()
}

func (s *swappable) checkComingAndGoing() {
	_ = s.step(func(read func()) {
		s.atURL.Bucket = beforeSegments{s.bucket, s}
		read()
		s.putBack()
	})
	s.must(s.step(func(read func()) { read() }))
}

// beforeSegments is the log's own bucket, which the copy replaces just before the segments are listed.
type beforeSegments struct {
	bucket.Bucket
	log *swappable
}

func (b beforeSegments) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	if path.Base(dir) != "segments" {
		return b.Bucket.List(ctx, dir, after, limit)
	}
	b.log.putCopy()
	return b.log.foreign.List(ctx, dir, after, limit)
}
