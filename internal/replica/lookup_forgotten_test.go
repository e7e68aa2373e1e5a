package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// forgetsDuringASearch returns a reader of a log of declined transfers, which a search reads twice. During the second
// reading, the log forgets their ids, and gains one more record.
func forgetsDuringASearch(t *testing.T, declined []ledger.ID) *reader {
	var machine *statemachine.Machine
	execute := func(e vsr.Entry, body []byte) {
		last := machine.State().Applied
		e.Index, e.View, e.Parent, e.Commit = last.Index+1, 1, last.Hash, last.Index
		e.Time, e.Age = last.Time+int64(time.Hour), last.Age+time.Hour
		if err := salvage.Execute(machine, []*vsr.Entry{e.Seal(body)}); err != nil {
			t.Fatal(err)
		}
	}
	decline := func(ids ...ledger.ID) {
		var body []byte
		for _, id := range ids {
			body = (&ledger.Op{Kind: ledger.Transfer, ID: id, Debit: ledger.ID{7}, Credit: ledger.ID{8}, Amount: 1}).Append(body)
		}
		execute(vsr.Entry{Kind: vsr.KindOperations}, body)
	}
	var options statemachine.Options
	searches := 0
	options.Thresholds.SampleStrideIDs = len(declined) / 2
	options.Probe = func(name string) {
		if name != "store: repeated batch found from a sample" {
			return
		}
		searches++
		if searches == 2 {
			for range 3 {
				execute(vsr.Entry{Kind: vsr.KindCheckpoint}, nil)
			}
			decline(ledger.ID{5})
		}
	}
	machine, err := statemachine.Open(memfs.New(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { machine.Close() })
	settings := statemachine.Settings{SegmentBytes: 4 << 10, CheckpointBytes: 1 << 20, ChunkBytes: 256, RetainAge: 90 * time.Minute, RetainIDs: time.Hour}
	execute(vsr.Entry{Kind: vsr.KindFounding, Roster: &vsr.Roster{Log: vsr.LogID{1}, Members: vsr.FirstSlots(3), Version: 6}}, settings.Encode())
	decline(declined...)
	execute(vsr.Entry{Kind: vsr.KindCheckpoint}, nil)
	return &reader{shared: &shared{machine: machine}}
}

func TestNoIDIsInDoubtAsOfAPositionBeforeAnyWasForgotten(t *testing.T) {
	query := Query{Operations: []ledger.ID{{1}, {2}, {3}, {4}, {9}}}
	for name, search := range map[string]func(*reader) (Answer, error){
		"alone": func(s *reader) (Answer, error) { return s.readWhole(&query) },
		"together": func(s *reader) (Answer, error) {
			parts := []partResult{{lookupPart: lookupPart{read: &read{Query: query}, to: len(query.Operations)}}}
			s.searchTogether(parts, 0)
			return parts[0].found, parts[0].err
		},
	} {
		answer, err := search(forgetsDuringASearch(t, query.Operations[:4]))
		if err != nil {
			t.Fatal(err)
		}
		unused := answer.Operations[4]
		if inDoubt := unused != nil && unused.Outcome == ledger.IDInDoubt; !inDoubt || answer.OperationsAt != 5 {
			t.Errorf("%s: as of position %d, whether the unused id is in doubt is %t", name, answer.OperationsAt, inDoubt)
		}
	}
}
