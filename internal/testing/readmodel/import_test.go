package readmodel

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A history is another system's books: the rows of two CSV files, and the records that importing those must give.
type history struct {
	generator
	accounts, payments [][]string
	owners             []uint32              // of the accounts, by index
	records            map[string]*pb.Record // by id, with only the fields that a sender chooses
	times              map[string]string     // by id: the time in UTC, or only the date if the file has no more
}

// The zone is east of UTC, so its days begin on the day before.
const (
	zone       = "Asia/Tokyo"
	zoneOffset = 9 * time.Hour
)

// busyDay has so many imported payments, all with only a date, that they fill several segments.
var busyDay = time.Date(2021, 3, 10, 0, 0, 0, 0, time.UTC)

func newHistory(g generator) *history {
	h := &history{
		generator: g, owners: slices.Concat(spaces, spaces[1:2]), records: map[string]*pb.Record{}, times: map[string]string{},
		accounts: [][]string{{"id", "currency", "overdraft", "party"}},
		payments: [][]string{{"time", "id", "leg", "debit", "credit", "amount", "memo", "reference"}},
	}
	for i, party := range h.owners {
		h.accounts = append(h.accounts, []string{importedAccount(i), "EUR", "100000", fmt.Sprint(party)})
		h.records[importedAccount(i)] = &pb.Record{Operation: g.opening(importedAccount(i), "EUR", 100000), Writer: "import"}
	}
	for day := -5; day < 0; day++ {
		for hour := range 5 {
			at := busyDay.AddDate(0, 0, day).Add(time.Duration(3*hour)*time.Hour + time.Duration(g.random.IntN(3600))*time.Second)
			h.pay(at.Add(zoneOffset).Format(time.DateTime), at.Format(time.DateTime))
		}
	}
	for range 250 {
		h.pay(busyDay.Format(time.DateOnly), busyDay.Format(time.DateOnly))
	}
	h.pay(busyDay.AddDate(0, 0, 1).Format(time.DateOnly), busyDay.AddDate(0, 0, 1).Format(time.DateOnly))
	return h
}

func importedAccount(index int) string { return fmt.Sprint("old-", index) }

// pay adds a transfer or a transaction. It has one payer, whose owner would send it again.
func (h *history) pay(local, utc string) {
	id, payer := fmt.Sprint("paid-", len(h.times)), h.random.IntN(len(h.owners))
	t := &pb.Transaction{Id: id, Note: &pb.Transaction_Memo{Memo: h.text(125)}}
	isTransfer := !h.oneIn(3)
	for len(t.Legs) == 0 || !isTransfer && h.oneIn(2) {
		payee := (payer + 1 + h.random.IntN(len(h.owners)-1)) % len(h.owners)
		leg := &pb.Leg{Debit: importedAccount(payer), Credit: importedAccount(payee), Amount: 1 + h.random.Int64N(99)}
		t.Legs = append(t.Legs, leg)
		number := strconv.Itoa(len(t.Legs))
		if isTransfer {
			number = ""
		}
		h.payments = append(h.payments, []string{local, id, number, leg.Debit, leg.Credit, fmt.Sprint(leg.Amount), t.GetMemo(), ""})
	}
	r := &pb.Record{Operation: &pb.Operation{Kind: &pb.Operation_Transaction{Transaction: t}}, Writer: "import"}
	if leg := t.Legs[0]; isTransfer {
		r.Operation.Kind = &pb.Operation_Transfer{Transfer: &pb.TransferRequest{
			Id: id, Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Note: &pb.TransferRequest_Memo{Memo: t.GetMemo()},
		}}
	}
	if h.owners[payer] != 0 {
		r.Party = &h.owners[payer]
	}
	h.records[id], h.times[id] = r, utc
}

// importHistory founds the cluster on a random history, and checks that the log has just that history.
func (w *world) importHistory() {
	h := newHistory(w.generator(admin))
	for name, rows := range map[string][][]string{"accounts.csv": h.accounts, "history.csv": h.payments} {
		file, err := os.Create(filepath.Join(w.Dir, name))
		w.Must(err)
		w.Must(csv.NewWriter(file).WriteAll(rows))
		w.Must(file.Close())
	}
	w.command("import", w.Path(0, ""), "--accounts", "accounts.csv", "--history", "history.csv", "--zone", zone, "--sent-by", "owner")
	w.version = understands
	w.start(true)
	w.catchUp(func(r *pb.Record) *pb.Record {
		if r.Operation.GetAssign() != nil { // its id is the importer's choice, and its effect is checked below
			return &pb.Record{Operation: r.Operation, Writer: "import"}
		}
		return h.records[textOf(bookedOp(r.Operation, 0).ID)]
	})
	for i, party := range h.owners {
		if got := w.model.accountAt(importedAccount(i), w.model.end()); got == nil || got.GetParty() != party {
			w.Fatalf("the account %s of party %d was imported as {%v}", importedAccount(i), party, got)
		}
	}
	for id, want := range h.times {
		e := w.model.byKey[keyOf(h.records[id].Operation, h.records[id].GetParty())]
		if e == nil {
			w.Fatalf("the payment %s was not imported", id)
		} else if got := e.Time.AsTime().Format(time.DateTime); got[:len(want)] != want {
			w.Fatalf("the payment %s of %s was imported at %s", id, want, got)
		}
	}
}
