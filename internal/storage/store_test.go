package storage

import (
	"bytes"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// Most of this package is tested through package statemachine, against a model of the ledger. The
// test here uses a format that is not the ledger's, and so shows how to use a Store by itself.

// A byteTable is a state whose rows have one byte in each column.
type byteTable struct{ immutable, mutable []byte }

func (t *byteTable) snapshot() checkpoint.StateSnapshot {
	table := func(name string, rows []byte) checkpoint.TableSnapshot {
		return checkpoint.TableSnapshot{
			Name: name, AppendOnly: name == checkpoint.AttributesTable, Rows: len(rows),
			Append: func(b []byte, skip, count int) []byte { return append(b, rows[skip:][:count]...) },
		}
	}
	tables := []checkpoint.TableSnapshot{table(checkpoint.AttributesTable, t.immutable), table("empty", nil), table(checkpoint.BalancesTable, t.mutable)}
	return checkpoint.StateSnapshot{Tables: tables, Release: func() {}}
}

func (t *byteTable) Begin(run checkpoint.Run) (checkpoint.Decoder, error) {
	rows := map[string]*[]byte{checkpoint.AttributesTable: &t.immutable, checkpoint.BalancesTable: &t.mutable}[run.Table]
	return checkpoint.Decoder{Decode: func(encoded []byte, _, _ int) error {
		*rows = append(*rows, encoded...)
		return nil
	}}, nil
}

// A fixedRecord is a 16-byte id and a body.
type fixedRecord = [segment.MinRecordBytes]byte

var fixedFormat = Format{
	DecodeIDs: func(ids [][16]byte, data []byte) ([]byte, bool) {
		for i := range ids {
			ids[i] = [16]byte(data)
			data = data[len(fixedRecord{}):]
		}
		return data, true
	},
	NewState: func(*checkpoint.Manifest, work.Team) checkpoint.StateBuilder { return new(byteTable) },
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func resume(t *testing.T, fs vfs.FS) (s *Store, a *Appender, state checkpoint.StateBuilder) {
	s, err := Open(fs, fixedFormat, Options{Thresholds: Thresholds{PartRows: 2}})
	check(t, err)
	t.Cleanup(func() { _ = s.Close() })
	a = s.NewAppender(nil)
	_, err = s.Resume(func(c *OpenCheckpoint) (err error) {
		a = s.NewAppender(c.Contents)
		state, err = c.Loader.Finish(c.Contents)
		return err
	})
	check(t, err)
	s.Publish(new(a.Snapshot()))
	return s, a, state
}

func TestRecordsAndStateOfAnyFormatSurviveARestart(t *testing.T) {
	const count, chunkBytes = 100, 64
	fs, base := memfs.New(), vsr.Base{Point: vsr.Point{Index: 1}, Roster: vsr.Roster{Log: vsr.LogID{1}}}
	s, a, _ := resume(t, fs)
	_, err := s.OpenIndex(base.Roster.Log)
	check(t, err)
	for n := byte(1); n <= count; n++ {
		record := fixedRecord{n, 16: n}
		buffer, twin, _ := a.Open().BeginRecord(1024)
		a.Open().EndRecord(append(buffer, record[:]...), append(twin, record[:]...), 0)
		a.IndexNewest([][16]byte{{n}})
	}
	a.Seal(chunkBytes)
	a.StageCheckpoint(checkpoint.Manifest{Base: base}, (&byteTable{[]byte("abcde"), []byte("12345")}).snapshot(), chunkBytes)
	s.Publish(new(a.Snapshot()))
	a.Submit()
	for s.Status().FlushDue {
		check(t, s.Flush())
	}

	s, a, state := resume(t, fs.Clone())
	if table := state.(*byteTable); string(table.immutable) != "abcde" || string(table.mutable) != "12345" {
		t.Errorf("the state is %q", *table)
	}
	history := a.Snapshot()
	for s.CompactDue(&history) {
		check(t, s.Compact())
	}
	var found Position
	want := fixedRecord{70, 16: 70}
	check(t, s.FindCandidates(&history, func(index *idindex.Index, last uint64) error {
		return index.FindCached(1, last, [][16]byte{{70}}, 1, func(_ int, p uint64) { found = Position(p) })
	}, func() {}))
	if found != 70 {
		t.Fatalf("the index gave position %d", found)
	}
	check(t, s.Read(&history, found, 1, 0, func(b segment.Block) ([]byte, bool) {
		wanted := b.Data[b.Skip*len(want):]
		return wanted[len(want):], bytes.HasPrefix(wanted, want[:])
	}))
}
