package headroom

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestOpeningTheAccountsOfANewLedgerForecastsNoFullDisk(t *testing.T) {
	forecastOpeningsAndTransfers(t, false)
}

func TestOpeningsWithUUIDv7sHideNoReceiptsOfTransfers(t *testing.T) {
	forecastOpeningsAndTransfers(t, true)
}

func forecastOpeningsAndTransfers(t *testing.T, datedAccounts bool) {
	machine, err := statemachine.Open(memfs.New(), statemachine.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer machine.Close()
	execute := func(e vsr.Entry, body []byte, after time.Duration) {
		last := machine.State().Applied
		e.Index, e.View, e.Parent, e.Commit = last.Index+1, 1, last.Hash, last.Index
		e.Time, e.Age = last.Time+int64(after), last.Age+after
		if err := salvage.Execute(machine, []*vsr.Entry{e.Seal(body)}); err != nil {
			t.Fatal(err)
		}
	}
	settings := statemachine.DefaultSettings()
	settings.RetainAge = 24 * time.Hour
	roster := vsr.Roster{Log: vsr.LogID{1}, Members: vsr.FirstSlots(3), Version: statemachine.ThisRelease().Versions().Newest}
	execute(vsr.Entry{Kind: vsr.KindFounding, Roster: &roster}, settings.Encode(), time.Second)
	random := rand.NewChaCha8([32]byte{})
	burst := func(op ledger.Op) {
		for range 100 {
			var body []byte
			for range 1000 {
				_, _ = random.Read(op.ID[:])
				if datedAccounts && op.Kind == ledger.OpenAccount {
					copy(op.ID[:], []byte{0, 0, 0, 0, 4, 0, 0x70, 0, 0x80}) // a UUIDv7 of the log's first seconds
				}
				body = op.Append(body)
			}
			execute(vsr.Entry{Kind: vsr.KindOperations}, body, 10*time.Millisecond)
		}
	}
	burst(ledger.Op{Kind: ledger.OpenAccount, Currency: ledger.Currency{'E', 'U', 'R'}})
	execute(vsr.Entry{Kind: vsr.KindCheckpoint}, nil, 5*time.Minute)

	const warnsWithin = 90 * 24 * time.Hour
	if disk := Forecast(machine.Growth(), 20<<30).Kept.Disk; disk.Expected && disk.In < warnsWithin {
		t.Errorf("after one second of openings and five idle minutes, kept receipts are to fill 20 GiB in %.0f days", disk.In.Hours()/24)
	}

	burst(ledger.Op{Kind: ledger.Transfer, Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1})
	execute(vsr.Entry{Kind: vsr.KindCheckpoint}, nil, time.Second)
	if datedAccounts { // the mix of ids is known only from those that the index has written out
		burst(ledger.Op{Kind: ledger.Transfer, Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1})
		burst(ledger.Op{Kind: ledger.OpenAccount, Currency: ledger.Currency{'E', 'U', 'R'}})
		execute(vsr.Entry{Kind: vsr.KindCheckpoint}, nil, time.Second)
	}
	if disk := Forecast(machine.Growth(), 20<<30).Kept.Disk; !disk.Expected || disk.In >= warnsWithin {
		t.Errorf("after as many transfers with random ids, the forecast is %+v, from %+v", disk, machine.Growth())
	}
}
