package migrate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/archive/migrate/format1"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/tarfs"
)

var (
	members = vsr.FirstSlots(3)
	// The settings that testdata/make-fixtures leaves each cluster with.
	fixtures = map[string]statemachine.Settings{
		"young":   statemachine.DefaultSettings(),
		"expired": {SegmentBytes: 128, CheckpointBytes: 4500, ChunkBytes: 256 << 10, RetainAge: 1500 * time.Millisecond, MaxAccounts: 3},
		"killed":  {SegmentBytes: 2048, CheckpointBytes: 8192, ChunkBytes: 256 << 10},
	}
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v, want an error with %q", err, text)
	}
}

// unpack returns the files of a fixture.
func unpack(t *testing.T, name string) fstest.MapFS {
	files, err := tarfs.Read("testdata/" + name + ".tar.zst")
	must(t, err)
	return files
}

func open(files fs.FS, slot int) (*Source, error) {
	dir, err := fs.Sub(files, fmt.Sprint(slot))
	if err != nil {
		return nil, err
	}
	return Open(dir)
}

func mustOpen(t *testing.T, files fs.FS, slot int) *Source {
	t.Helper()
	source, err := open(files, slot)
	must(t, err)
	return source
}

// best returns the directories of a fixture that may be migrated.
func best(t *testing.T, files fs.FS) []*Source {
	var sources []*Source
	var ends []End
	for slot := range members.Len() {
		sources = append(sources, mustOpen(t, files, slot))
		ends = append(ends, sources[slot].End())
	}
	sources = slices.DeleteFunc(sources, func(s *Source) bool { return s.CheckBest(members, ends, 0) != nil })
	if len(sources) == 0 {
		t.Fatalf("none of %v is the best", ends)
	}
	return sources
}

func newOptions(log byte) Options {
	return Options{
		Log: vsr.LogID{log}, Membership: vsr.Membership{Members: members}, Certs: fstest.MapFS{}, Now: time.Unix(1<<32, 0),
		Machine:  statemachine.Options{Index: idindex.Options{MemoryBytes: 64 << 10, BlockBytes: 256, StepBytes: 512}},
		Progress: func(string, int64, int64) {},
	}
}

// A line is a record or an account, as the old command printed it.
type line struct {
	Position                   ledger.Position
	Time                       time.Time
	Outcome, Kind, Currency    string
	ID, Debit, Credit          client.ID
	Amount, Overdraft, Balance int64
	Memo                       string
	MemoBytes                  []byte `json:"memo_bytes"`
}

func readLines(t *testing.T, files fstest.MapFS, name string) (lines []line) {
	for text := range bytes.Lines(files[name].Data) {
		var l line
		must(t, json.Unmarshal(text, &l))
		lines = append(lines, l)
	}
	return lines
}

func (l line) op() *ledger.Op {
	if l.Kind == "open-account" {
		return &ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID(l.ID), Currency: ledger.Currency([]byte(l.Currency)), Overdraft: l.Overdraft}
	}
	memo := append([]byte(l.Memo), l.MemoBytes...)
	return &ledger.Op{Kind: ledger.Transfer, ID: ledger.ID(l.ID), Debit: ledger.ID(l.Debit), Credit: ledger.ID(l.Credit), Amount: l.Amount, Memo: memo}
}

// checkMigrated compares a new directory with what the old release itself made of the same cluster.
func checkMigrated(t *testing.T, disk vfs.FS, files fstest.MapFS, name string) {
	t.Helper()
	lock, err := datadir.Claim(disk, "old", mustLabel(t, disk).Slot, statemachine.ThisRelease().Versions(), nil)
	must(t, err)
	defer lock.Close()
	report, err := statemachine.Verify(disk)
	must(t, err)
	history := readLines(t, files, "tail.json")
	last := history[len(history)-1].Position
	got := report.Settings
	want := fixtures[name]
	want.Version, want.Predecessor = 1, statemachine.Predecessor{Log: mustOpen(t, files, 1).format1().Log, Position: last}
	want.ForkedAt = max(got.ForkedAt, history[len(history)-1].Time.UnixNano()) // the new log begins no earlier than the last record
	if len(report.Problems) > 0 || report.Position != last || got != want {
		t.Fatalf("got %+v\nwant position %d and %+v", report, last, want)
	}

	machine, err := statemachine.Open(disk, newOptions(0).Machine)
	must(t, err)
	defer machine.Close()
	if began := machine.State().Applied.Time; got.ForkedAt >= began {
		t.Errorf("the log forks at the time %d, which is not before its own entry at %d", got.ForkedAt, began)
	}
	for !machine.Indexed() {
		must(t, machine.Compact())
	}
	if files["acknowledged.json"] != nil {
		history = append(history, readLines(t, files, "acknowledged.json")...)
	}
	for _, l := range history {
		receipts, err := machine.LookupReceipts([]*ledger.Op{l.op()})
		must(t, err)
		if r := receipts[0]; r.Position != l.Position || r.Time != l.Time.UnixNano() || r.Outcome.String() != l.Outcome || !r.Duplicate {
			t.Fatalf("a retry of %+v gets %+v", l, r)
		}
	}
	for _, l := range readLines(t, files, "balances.json") {
		accounts, _, err := machine.Accounts([]ledger.ID{ledger.ID(l.ID)})
		must(t, err)
		want := &ledger.Account{ID: ledger.ID(l.ID), Currency: ledger.Currency([]byte(l.Currency)), Overdraft: l.Overdraft, Balance: l.Balance}
		if !reflect.DeepEqual(accounts[0], want) {
			t.Fatalf("got %+v, want %+v", accounts[0], want)
		}
	}
}

func mustLabel(t *testing.T, disk vfs.FS) datadir.Label {
	label, err := datadir.Read(disk)
	must(t, err)
	return label
}

func TestEveryRecordIsKept(t *testing.T) {
	for name := range fixtures {
		t.Run(name, func(t *testing.T) {
			files := unpack(t, name)
			for _, source := range best(t, files) {
				disk := memfs.New()
				result, err := source.Run(t.Context(), disk, newOptions(1))
				must(t, err)
				if result.Version != statemachine.OldestLiveVersion || mustLabel(t, disk).Version != result.Version {
					t.Fatalf("got %+v", result)
				}
				checkMigrated(t, disk, files, name)
				_, err = source.Run(t.Context(), disk, newOptions(2))
				wantError(t, err, "not empty")
			}
		})
	}
}

// A replica may have been killed before its checkpoints were durable. In the fixture with expiry, the same ids
// are sent again and again, so the records differ if any checkpoint falls on another entry than it did.
func TestTheLogAloneGivesTheSameRecords(t *testing.T) {
	for name := range fixtures {
		t.Run(name, func(t *testing.T) {
			files := unpack(t, name)
			markers, err := fs.Glob(files, "?/checkpoints/*-held-*")
			must(t, err)
			maps.DeleteFunc(files, func(name string, _ *fstest.MapFile) bool {
				return strings.Contains(name, "/checkpoints/") || strings.Contains(name, "/blobs/")
			})
			source, disk := best(t, files)[0], memfs.New()
			_, err = source.Run(t.Context(), disk, newOptions(1))
			must(t, err)
			checkMigrated(t, disk, files, name)

			index := 0
			must(t, source.format1().Replay(func(step format1.Step) error {
				index++
				if step.Checkpoint {
					markers = slices.DeleteFunc(markers, func(name string) bool { return strings.Contains(name, fmt.Sprintf("/%020d-", index)) })
				}
				return nil
			}))
			if len(markers) > 0 {
				t.Fatalf("the schedule misses the checkpoints %v", markers)
			}
		})
	}
}

func TestAnInterruptedMigrationIsRefusedAndCanBeRepeated(t *testing.T) {
	files := unpack(t, "expired")
	source, random := best(t, files)[0], rand.New(rand.NewPCG(1, 1))
	for calls := 0; ; calls++ {
		disk := memfs.New()
		disk.FailAfter(calls, syscall.EIO)
		if _, err := source.Run(t.Context(), disk, newOptions(1)); err == nil {
			return
		}
		disk = disk.Crash(random)
		names, err := disk.List(".")
		must(t, err)
		_, refusal := datadir.Claim(disk.Clone(), "old", source.format1().Slot, statemachine.ThisRelease().Versions(), nil)
		if len(names) == 0 || errors.Is(refusal, datadir.ErrMigrating) {
			_, err = source.Run(t.Context(), disk, newOptions(2))
			must(t, err)
		}
		checkMigrated(t, disk, files, "expired")
	}
}

func TestEveryStageReportsItsProgressAndCanBeStopped(t *testing.T) {
	files := unpack(t, "killed")
	source, disk := best(t, files)[0], memfs.New()
	for i, last := range []string{"Copying history", "Indexing ids", "Executing the log"} {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		options := newOptions(byte(i + 2))
		options.Progress = func(stage string, done, total int64) {
			if stage == last && done == total {
				cancel()
			}
		}
		if _, err := source.Run(ctx, disk, options); !errors.Is(err, context.Canceled) {
			t.Fatalf("%s: got %v", last, err)
		}
	}
	_, err := source.Run(t.Context(), disk, newOptions(1))
	must(t, err)
	checkMigrated(t, disk, files, "killed")
}

func TestDamageIsNamed(t *testing.T) {
	files := unpack(t, "killed")
	source := best(t, files)[0]
	slot, manifest := int(source.format1().Slot), source.format1().Checkpoint
	run := func() error {
		source, err := open(files, slot)
		if err == nil {
			_, err = source.Run(t.Context(), memfs.New(), newOptions(1))
		}
		return err
	}
	for _, ref := range append(manifest.State(), manifest.Segments[0].Ref) {
		name := fmt.Sprint(slot, "/", ref.Path())
		file := files[name]
		file.Data[ref.Size-1] ^= 1
		wantError(t, run(), ref.Path())
		file.Data[ref.Size-1] ^= 1
		delete(files, name)
		wantError(t, run(), ref.Path())
		files[name] = file
	}

	// The last entry has its parent's hash in its header, so this damages the entry before the last.
	logs, err := fs.Glob(files, fmt.Sprint(slot, "/wal/*.log"))
	must(t, err)
	data := files[logs[0]].Data
	const parentOffset = 16 + 4 + 1 + 4*8
	at := bytes.Index(data, source.format1().Head.Hash[:]) + parentOffset
	data[bytes.Index(data, data[at:at+16])+parentOffset] ^= 1
	wantError(t, run(), logs[0][2:])
}

func TestOnlyTheBestLogOfAQuorumIsMigrated(t *testing.T) {
	files := unpack(t, "killed")
	var sources []*Source
	for slot := range members.Len() {
		sources = append(sources, mustOpen(t, files, slot))
	}
	slices.SortFunc(sources, func(a, b *Source) int { return int(b.format1().Head.Index) - int(a.format1().Head.Index) })
	first, second, third := sources[0].End(), sources[1].End(), sources[2].End()
	stale, foreign := first, second
	stale.Head.Index--
	foreign.Log++
	laterView := third
	laterView.Head.View++
	for _, c := range []struct {
		source  int
		ends    []End
		without vsr.SlotSet
		want    string
	}{
		{0, []End{third, first, second}, 0, ""},
		{0, []End{first, third}, vsr.SetOf(second.Slot), ""},
		{1, []End{second, third}, vsr.SetOf(first.Slot), ""},
		{2, []End{first, second, third}, 0, fmt.Sprintf("replica %d holds more", first.Slot)},
		{0, []End{first, second, laterView}, 0, fmt.Sprintf("replica %d holds more", third.Slot)},
		{0, []End{first, second}, 0, "may hold acknowledged writes"},
		{0, []End{second, third}, vsr.SetOf(first.Slot), "may hold acknowledged writes"},
		{0, []End{first}, vsr.SetOf(second.Slot, third.Slot), "only the logs of 2"},
		{0, []End{first, first}, vsr.SetOf(second.Slot, third.Slot), "named twice"},
		{0, []End{stale, second, third}, 0, "read every end again"},
		{0, []End{first, foreign, third}, 0, "another log"},
	} {
		if err := sources[c.source].CheckBest(members, c.ends, c.without); c.want == "" {
			must(t, err)
		} else {
			wantError(t, err, c.want)
		}
	}
	wantError(t, sources[0].CheckBest(vsr.SetOf(0, 1, 3), nil, 0), "does not list as members")

	var parsed End
	if err := parsed.UnmarshalText([]byte(first.String())); err != nil || parsed != first {
		t.Fatalf("%v is read as %v, %v", first, parsed, err)
	}
	wantError(t, parsed.UnmarshalText([]byte(first.String()+"x")), "not the end of a log")
}

func TestRevocationsMoveIntoTheLog(t *testing.T) {
	source, disk, options := best(t, unpack(t, "young"))[0], memfs.New(), newOptions(1)
	options.Certs = fstest.MapFS{"revoked.txt": {Data: []byte("shop tomorrow\n")}}
	_, err := source.Run(t.Context(), disk, options)
	wantError(t, err, "revoked.txt, line 1")

	options.Certs = fstest.MapFS{"revoked.txt": {Data: []byte("# comment\nold%20shop 2027-01-02T03:04:05Z\nold%20shop 2026-01-01T00:00:00Z\n")}}
	_, err = source.Run(t.Context(), disk, options)
	must(t, err)
	report, err := statemachine.Inspect(disk)
	must(t, err)
	if got := report.Settings.Revoked.Cutoffs(); len(got) != 1 || !got["old shop"].Equal(time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)) {
		t.Fatalf("got %v", got)
	}
}

func TestALogThatIsAheadOfTheClockDoesNotCloseThePresent(t *testing.T) {
	options := newOptions(1)
	options.Now = time.Unix(1, 0)
	_, err := best(t, unpack(t, "expired"))[0].Run(t.Context(), memfs.New(), options)
	wantError(t, err, "ahead of this machine's clock")
	_, err = best(t, unpack(t, "killed"))[0].Run(t.Context(), memfs.New(), options) // nothing has expired
	must(t, err)
}

func (s *Source) format1() *format1.Dir { return s.converter.(*migration).old }
