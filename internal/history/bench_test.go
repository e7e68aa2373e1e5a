package history

import (
	"fmt"
	"testing"
)

// BenchmarkCheck checks a history of b.N calls, one in twenty a balance read, with
// five final logs. Try it with -benchtime 100000000x.
func BenchmarkCheck(b *testing.B) {
	dir, script := b.TempDir(), NewScript(harborline)
	journal, err := Create(dir, Meta{Shape: harborline, Replicas: 5})
	must(b, err)
	must(b, journal.Close())
	calls, err := NewRecorder(dir, Witness{Name: "calls"})
	must(b, err)
	finals := make([]*Recorder, 5)
	for slot := range finals {
		finals[slot], err = NewRecorder(dir, Witness{Name: fmt.Sprint("replica-", slot), Final: true, Slot: slot})
		must(b, err)
	}
	model, position := newModel(script), uint64(0)
	page := Page{From: 1, Done: dawn + int64(b.N)*1000 + 2*beat}
	for n := range uint64(b.N) {
		now := dawn + int64(n)*1000
		call := Call{Subject: n, Sent: now - int64(Below(Hash(1, n), 2e6)), Done: now/1e6*1e6 + 1e6}
		if n%20 == 19 && n > harborline.Accounts {
			call.Kind, call.Subject, call.ReadAt = ReadBalance, script.PickAccount(Hash(2, n)), position
			call.Found, call.Balance = true, model.account(call.Subject).balance
		} else {
			position++
			call.Position, call.Time, call.Outcome = position, now/1e6, model.apply(n, script.terms(n, Original))
			page.Records = append(page.Records, call.record())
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
