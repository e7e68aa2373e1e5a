package checker

import (
	"fmt"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// BenchmarkCheck checks a history of b.N calls, one in twenty a balance read, with
// five final logs. Try it with -benchtime 100000000x.
func BenchmarkCheck(b *testing.B) {
	dir, script := b.TempDir(), recording.NewScript(harborline)
	journal, err := recording.Create(dir, recording.Meta{Shape: harborline, Replicas: 5})
	must(b, err)
	must(b, journal.Close())
	calls, err := recording.NewRecorder(dir, recording.Witness{Name: "calls"})
	must(b, err)
	finals := make([]*recording.Recorder, 5)
	for slot := range finals {
		finals[slot], err = recording.NewRecorder(dir, recording.Witness{Name: fmt.Sprint("replica-", slot), Final: true, Slot: slot})
		must(b, err)
	}
	model, position := newModel(script), uint64(0)
	page := recording.Page{From: 1, Done: startTime + int64(b.N)*1000 + 2*callGap}
	for n := range uint64(b.N) {
		now := startTime + int64(n)*1000
		call := recording.Call{Subject: n, Sent: now - int64(recording.Below(recording.Hash(1, n), 2e6)), Done: now/1e6*1e6 + 1e6}
		if n%20 == 19 && n > harborline.Accounts {
			call.Kind, call.Subject, call.ReadAt = recording.ReadBalance, script.PickAccount(recording.Hash(2, n)), position
			call.Found, call.Balance = true, model.account(call.Subject).balance
		} else {
			position++
			call.Position, call.Time, call.Outcome = position, now/1e6, model.apply(n, script.Terms(n, recording.Original))
			page.Records = append(page.Records, call.Record())
		}
		calls.Call(&call)
		if len(page.Records) == 4096 || n+1 == uint64(b.N) {
			for _, final := range finals {
				final.Page(&page)
			}
			page.From, page.Records = position+1, page.Records[:0]
		}
	}
	for _, recorder := range append(finals, calls) {
		must(b, recorder.Close())
	}
	b.ResetTimer()
	report, err := Check(dir)
	must(b, err)
	if len(report.Violations) > 0 {
		b.Fatal(printed(report))
	}
}
