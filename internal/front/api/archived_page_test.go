package api

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// quietRecords is the length of a quiet log. One read of the archive covers 32 segments.
const quietRecords = 60

// A quietReplica has a segment for each record. It retains only the last few, and has all in an archive.
type quietReplica struct {
	*apitest.Replica
	machine *statemachine.Machine
	reader  archived.Reader
	// beforeRead, unless it is nil, may fail a read of history.
	beforeRead func(context.Context) error
}

func newQuietReplica(t *testing.T) *quietReplica {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	machine, err := statemachine.Open(memfs.New(), statemachine.Options{Index: idindex.Options{MemoryBytes: 1 << 20, BlockBytes: 256}})
	must(err)
	t.Cleanup(func() { must(machine.Close()) })
	execute := func(e vsr.Entry, body []byte) {
		last := machine.State().Applied
		e.Index, e.Parent, e.Commit, e.Time, e.Age = last.Index+1, last.Hash, last.Index, last.Time+int64(time.Hour), last.Age+time.Hour
		must(salvage.Execute(machine, []*vsr.Entry{e.Seal(body)}))
	}
	roster := vsr.Roster{Log: vsr.LogID{1}, Members: vsr.FirstSlots(3), Version: statemachine.ThisRelease().Versions().Newest}
	settings := statemachine.Settings{SegmentBytes: 512, CheckpointBytes: 1 << 20, ChunkBytes: 256, RetainBytes: 512}
	execute(vsr.Entry{Kind: vsr.KindFounding, Roster: &roster}, settings.Encode())

	bucket := archive.Archive{Bucket: new(membucket.Bucket), Log: roster.Log}
	_, err = bucket.Begin(t.Context(), archive.Origin{Mark: 1})
	must(err)
	r := &quietReplica{Replica: &apitest.Replica{Log: apitest.NewLog(1)}, machine: machine, reader: archived.Reader{
		Archive: bucket, Mark: 1, Through: quietRecords, Log: new(statemachine.Archive), Cache: archived.NewCache(),
	}}
	for p := ledger.Position(1); p <= quietRecords; p++ {
		op := ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{byte(p)}, Currency: ledger.Currency{'E', 'U', 'R'}}
		r.Log.Commit(op.Append(nil))
		execute(vsr.Entry{Kind: vsr.KindOperations}, op.Append(nil))
		execute(vsr.Entry{Kind: vsr.KindCheckpoint}, nil)
		manifest, err := checkpoint.Read(machine.Storage().Blobs(), machine.State().Checkpoint.Manifest)
		must(err)
		sealed := manifest.SealedFrom(p)
		must(bucket.Upload(t.Context(), machine.Storage().Blobs(), sealed[0].Ref))
		must(bucket.PublishSegments(t.Context(), r.reader.Log, sealed, 1))
	}
	if oldest := machine.Past().Oldest(); oldest < 40 || oldest >= quietRecords {
		t.Fatalf("history is retained from position %d", oldest)
	}
	return r
}

func (r *quietReplica) HasArchive() bool { return true }

func (r *quietReplica) Records(from ledger.Position, maxBytes int) ([]ledger.Record, error) {
	return r.machine.RecordsThrough(from, quietRecords, maxBytes)
}

func (r *quietReplica) ReadHistory(ctx context.Context, _ bool, read func(*history.View) error) error {
	if r.beforeRead != nil {
		if err := r.beforeRead(ctx); err != nil {
			return err
		}
	}
	reader := r.reader
	reader.Context = ctx
	return (&history.View{Retained: r.machine.Past(), Archive: reader}).Read(read)
}

// expectPage reads a page from position 1, which must end at a given position.
func (r *quietReplica) expectPage(t *testing.T, limit uint32, last ledger.Position) {
	t.Helper()
	s := New(Options{Backend: r})
	defer s.Close(t.Context())
	page, err := s.readPage(t.Context(), s.quota.open("reader", nil), &pageQuery{from: 1, format: messagePages, limit: limit})
	time.Sleep(time.Second) // the turn outlasts the read
	var got, want []ledger.Position
	for _, record := range page.records {
		got = append(got, record.Position)
	}
	for p := range last {
		want = append(want, p+1)
	}
	if err != nil || !slices.Equal(got, want) || page.next != last+1 || page.atEnd != (last == quietRecords) {
		t.Errorf("got positions %v, next %d, at_end %v and %v, want a page through %d", got, page.next, page.atEnd, err, last)
	}
}

func TestAPageThatBeginsInTheArchiveGoesOnWhileItHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuietReplica(t)
		r.expectPage(t, 0, quietRecords)
		r.expectPage(t, 35, 35)
	})
}

func TestAReaderGetsTheRecordsBeforeALostSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuietReplica(t)
		if err := r.reader.Archive.Bucket.Delete(t.Context(), r.reader.Archive.SegmentName(archive.Range{First: 36, Last: 36})); err != nil {
			t.Fatal(err)
		}
		r.expectPage(t, 0, 35)
	})
}

func TestAReaderGetsWhatABucketGaveBeforeItHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuietReplica(t)
		r.beforeRead = func(context.Context) error {
			r.beforeRead = func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			}
			return nil
		}
		r.expectPage(t, 0, 32)
	})
}
