package importer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"
	"time"
	_ "time/tzdata"

	"golang.org/x/text/encoding/unicode"

	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const (
	someAccounts  = "id,currency,overdraft\nbank,EUR,unlimited\nann,EUR,\nbob,eur,5\ndollars,USD,0\n"
	partyAccounts = "id,currency,overdraft,party\nbank,EUR,unlimited,\nann,EUR,100,7\nbob,EUR,100,8\n"
	header        = "time,id,debit,credit,amount\n"
	wages         = "2020-01-31T12:00:00Z,w1,bank,ann,100\n"
)

var small = statemachine.Options{Index: idindex.Options{MemoryBytes: 1 << 20}}

func newDisk(t testing.TB) vfs.FS {
	disk, err := vfs.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return disk
}

func optionsFor(accounts, history string) Options {
	return Options{
		Accounts: File{"a.csv", strings.NewReader(accounts)}, History: File{"h.csv", strings.NewReader(history)}, Separator: ',', Now: time.Unix(1.8e9, 0),
		Cluster: "test", Log: vsr.LogID{1}, Membership: vsr.Membership{Members: vsr.FirstSlots(3)},
		Settings: statemachine.DefaultSettings(), Machine: small, Advanced: func(Result) {},
	}
}

// imported runs an import, and describes each of its records.
func imported(t *testing.T, disk vfs.FS, o Options) (lines []string) {
	t.Helper()
	for _, r := range importedRecords(t, disk, o) {
		lines = append(lines, fmt.Sprintf("%s %v %d %q %s", time.Unix(0, r.Time).UTC().Format(time.DateTime), r.Op.Kind, len(r.Moved()), r.Op.Memo, r.Writer.Name))
	}
	return lines
}

// reopen returns the machine of an import. The caller must close it.
func reopen(t *testing.T, disk vfs.FS) *statemachine.Machine {
	t.Helper()
	machine, err := statemachine.Open(disk, small)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := machine.Apply(nil, false); err != nil { // which loads the accounts
		t.Fatal(err)
	}
	return machine
}

func importedRecords(t *testing.T, disk vfs.FS, o Options) (all []ledger.Record) {
	t.Helper()
	result, err := Run(t.Context(), disk, o)
	if err != nil {
		t.Fatal(err)
	}
	machine := reopen(t, disk)
	defer machine.Close()
	for ledger.Position(len(all)) < result.Position {
		records, err := machine.RecordsThrough(ledger.Position(len(all)+1), result.Position, 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, records...)
	}
	return all
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	accounts := "\ufeffName;Account ;Currency;Overdraft;Opened;Party\r\nLate;late;EUR;;2020-07-01;\r\n\"Bank; Ltd\";bank;EUR;Unlimited;;\r\nAnn;ann;EUR;;;7\r\n;;;;;\r\n"
	history, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Date;From;To;Amount;Leg;Memo;Currency\r\n" +
		"2020-01-31 13:00;bank;ann;100;;\"für \"\"Januar\"\"\r\nund mehr\";eur\r\n\r\n2020-07-01;ann;late;60;1;rent;\r\n2020-07-01;ann;bank;1;2;;\r\n2020-07-01;late;ann;5;1;;")
	o := optionsFor(accounts, history)
	o.Separator, o.Zone, o.Ignore = ';', time.FixedZone("east", 3600), []string{"name"}
	want := `2020-01-31 12:00:00 open-account 0 "" import
2020-01-31 12:00:00 open-account 0 "" import
2020-01-31 12:00:00 assign 0 "" import
2020-01-31 12:00:00 transfer 1 "für \"Januar\"\r\nund mehr" import
2020-07-01 00:00:00 open-account 0 "" import
2020-07-01 00:00:00 transaction 2 "rent" import
2020-07-01 00:00:00 transaction 1 "" import`
	if got := strings.Join(imported(t, newDisk(t), o), "\n"); got != want {
		t.Errorf("the records are\n%s\nwant\n%s", got, want)
	}
}

func TestAnIgnoredColumnIsNotRead(t *testing.T) {
	o := optionsFor(someAccounts, "time,date,id,debit,credit,amount,memo\n2020-01-31T12:00:00Z,31 January,no id,bank,ann,100,private\n")
	o.Ignore = []string{"Date", "id", "memo"} // the accounts still need their ids
	lines := imported(t, newDisk(t), o)
	if got, want := lines[len(lines)-1], `2020-01-31 12:00:00 transfer 1 "" import`; got != want {
		t.Errorf("the last record is %s, want %s", got, want)
	}
}

func TestTheFirstBadLineIsNamedAndNothingIsLeft(t *testing.T) {
	many := strings.Repeat("2020-02-01T00:00:00Z,,bank,bob,1\n", 3*batchOps)
	for _, c := range [][3]string{
		{"", header, "a.csv, line 1: the file is empty"},
		{"id,currency\n", header, "a.csv, line 1: no account follows"},
		{"id;currency\nann;EUR\n", header, `a.csv, line 1: there is no column "id"`},
		{"id,currency\rann,EUR\r", header, "a.csv, line 1: the lines end with a carriage return alone"},
		{"id,currency\r\"ann\",EUR\r", header, "the lines end with a carriage return alone"},
		{"id,account,currency\n", header, "a.csv, line 1: \"id\" and \"account\" are both"},
		{someAccounts + "ann,USD,\n", header, "a.csv, line 6: the id ann has been used"},
		{someAccounts + "eve,EURO,\n", header, "a.csv, line 6: currency"},
		{someAccounts + "eve,EUR,-1\n", header, "a.csv, line 6: overdraft"},
		{"id,currency,party\nann,EUR,65536\n", header, "a.csv, line 2: party"},
		{"id,currency,overdraft,opened\nbank,EUR,100,\nann,EUR,,2021-01-01T00:00Z\n", header + wages, "h.csv, line 2: account ann is not in the file of accounts, or is opened later"},
		{"id,currency,overdraft,balance\nbank,EUR,100,-100\nann,EUR,,99\n", header + wages, "a.csv, line 3: the balance is 99, and the history gives 100"},
		{someAccounts, "time,from,to,amount,Ccy,status\n", `h.csv, line 1: the columns ["Ccy" "status"] are not known`},
		{someAccounts, "time,from,to,amount,\n2020-01-31T11:00:00Z,bank,ann,1,000\n", "h.csv, line 2: a column without a heading"},
		{someAccounts, "time,from,to,amount,memo\n2020-01-31T11:00:00Z,bank,ann,5,\"oops\n2020-01-31T11:00:00Z,bank,ann,7,5 inch\"\n", "h.csv, line 2: a quotation mark makes"},
		{someAccounts, "time,from,to,amount,memo\n2020-01-31,bank,ann,5,\"oops\n2020-01-31,bank,ann,7.00,5 inch\"\n", "h.csv, line 2: a quotation mark makes"},
		{someAccounts, "reference,time,from,to,amount,memo\n\"Smith, J\",2020-01-31,bank,ann,5,\"\nJones,2020-01-31,bank,bob,6,\"\n", "h.csv, line 2: a quotation mark makes"},
		{someAccounts, "time,memo,from,to,amount\n2020-01-30,\"rent, March,bank,ann,5\n2020-01-31,pipe 5\",bank,bob,6\n", "h.csv, line 2: a quotation mark makes"},
		{someAccounts, "time,from,to,amount,memo\n2020-01-30,bank,ann,5,\"\n31 Jan 2020,bank,nobody,six,\"\n", "h.csv, line 2: a quotation mark makes"},
		{someAccounts, "time,from,to,amount,memo\n2020-01-30,bank,ann,5,\"\n31/01/2020 10:00,bank,nobody,6,\"\n", "h.csv, line 2: a quotation mark makes"},
		{someAccounts, "time,from,to,amount,memo\n2020-01-30,bank,ann,5,\"\nyesterday,bank,bob,6,\"\n", "h.csv, line 2: a quotation mark makes"},
		{someAccounts, "time,from,to,amount,id,memo\n2020-01-30,bank,ann,5,a,\"\nbank,bob,6,\"\n", "h.csv, line 2: a quotation mark makes"},
		{"opened,id,currency\n\",ann,EUR\n1 May, 2020\",robert,USD\n", header, "a.csv, line 2: a quotation mark makes"},
		{"id,currency,opened\nann,EUR,\"\nbob,EUR,\"\n", header, "a.csv, line 2: a quotation mark makes"},
		{someAccounts, "time,from,to,amount,memo\n2020-01-31,bank,ann,1,000\n", `h.csv, line 2: "1,000" may be one amount`},
		{someAccounts, "time,from,to,amount,id,memo\n2020-01-31,bank,ann,25,50,\n", `h.csv, line 2: "25,50" may be one amount`},
		{someAccounts, "time,from,to,amount,leg\n2020-01-31,bank,ann,1,001\n", `h.csv, line 2: "1,001" may be one amount`},
		{someAccounts, "time,from,to,leg,amount\n2020-01-31,bank,ann,0,5\n", "h.csv, line 2: leg: give a number from 1"},
		{someAccounts, "time,from,to,memo,amount,id\n2020-01-31,bank,ann,EUR 1,250,9000\n", `h.csv, line 2: "EUR 1,250" may be one amount`},
		{"id,currency,overdraft,party\nann,EUR,2,500\n", header, `a.csv, line 2: "2,500" may be one amount`},
		{someAccounts, header + "2020-01-31,00000000000000000000000000000000,bank,ann,1\n", "h.csv, line 2: id: an id cannot be all zeros"},
		{partyAccounts, header + wages + "2020-02-01,rent,ann,bob,1\n", "h.csv, line 3: party 7 owns"},
		{partyAccounts, "time,from,to,amount,party\n2020-01-31,bob,ann,1,7\n", "h.csv, line 2: the payment's party does not own account bob"},
		{partyAccounts, "time,from,to,amount,leg,party\n2020-01-31,ann,bob,1,1,7\n2020-01-31,ann,bob,1,2,0\n", "h.csv, line 3: this leg has another"},
		{someAccounts, header + wages + wages, "h.csv, line 3: the id w1 has been used"},
		{someAccounts, header + "2020-01-31T12:00:00Z,bob,bank,ann,1\n", "h.csv, line 2: the id bob has been used"},
		{someAccounts, header + wages + "2020-01-31T11:00:00Z,w2,bank,ann,1\n", "h.csv, line 3: \"2020-01-31T11:00:00Z\" is earlier"},
		{someAccounts, header + "2020-01-31 12:00,w2,bank,ann,1\n", "h.csv, line 2: time: \"2020-01-31 12:00\" has no time zone"},
		{someAccounts, header + "1/31/2020,w2,bank,ann,1\n", "h.csv, line 2: time: \"1/31/2020\" is not a time"},
		{someAccounts, header + ",w2,bank,ann,1\n", "h.csv, line 2: time: \"\" is not a time"},
		{someAccounts, header + "2099-01-31T11:00:00Z,w2,bank,ann,1\n", "is in the future"},
		{someAccounts, header + "2020-01-31T11:00:00Z,w2,bank,ann,1,000\n", "h.csv, line 2: there are 6 fields"},
		{someAccounts, header + "2020-01-31T11:00:00Z,w2,bank,ann,10.00\n", "h.csv, line 2: amount"},
		{someAccounts, header + "2020-01-31T11:00:00Z,w2,bank,ann,-5\n", "h.csv, line 2: the amount is not positive"},
		{someAccounts, header + "2020-01-31T11:00:00Z,w2,bank,dollars,5\n", "h.csv, line 2: the ledger declines it as currency-mismatch"},
		{someAccounts, header + wages + "\"2020-02-01T11:00:00Z,w2,bank,ann,5\n" + wages, "h.csv, line 3: extraneous or missing"},
		{someAccounts, header + "2020-01-31T11:00:00Z,w\xfc,bank,ann,5\n", "h.csv, line 2: the text is not UTF-8"},
		{someAccounts, header + many + "2020-03-01T00:00:00Z,w2,ann,bob,1\nnonsense\n" + many, fmt.Sprintf("h.csv, line %d: account ann lacks the funds", 3*batchOps+2)},
		{someAccounts, "time,from,to,amount,currency\n2020-01-31T11:00:00Z,bank,ann,5,USD\n", `h.csv, line 2: the currency is "USD"`},
		{someAccounts, "time,from,to,amount,memo\n2020-01-31T11:00:00Z,bank,ann,5," + strings.Repeat("m", 2000), "h.csv, line 2: the memo"},
		{someAccounts, "time,from,to,amount,leg\n2020-01-31T11:00:00Z,bank,ann,5,1\n2020-01-31T11:00:00Z,bank,ann,5,3\n", "h.csv, line 3: leg 3 follows no leg 2"},
		{someAccounts, "time,from,to,amount,leg\n2020-01-31T11:00:00Z,bank,ann,5,1\n2020-01-31T12:00:00Z,bank,ann,5,2\n", "h.csv, line 3: this leg has another"},
		{someAccounts, "time,from,to,amount,leg\n2020-01-31T11:00:00Z,ann,bob,5,1\n2020-01-31T11:00:00Z,bank,ann,five,2\n", "h.csv, line 3: amount"},
	} {
		disk := newDisk(t)
		_, err := Run(t.Context(), disk, optionsFor(c[0], c[1]))
		left, _ := disk.List(".")
		if _, named := errors.AsType[*LineError](err); !named || !strings.Contains(err.Error(), c[2]) || len(left) > 0 {
			t.Errorf("the import gave %v, and left %v; want %s", err, left, c[2])
		}
	}
}

func TestAnImportThatIsStoppedCanRunAgain(t *testing.T) {
	disk, o := newDisk(t), optionsFor(someAccounts, header+wages)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, disk, o); !errors.Is(err, context.Canceled) {
		t.Errorf("an interrupted import gave %v", err)
	}
	o = optionsFor(someAccounts, "")
	o.History.Reader = iotest.ErrReader(iotest.ErrTimeout)
	if _, err := Run(t.Context(), disk, o); !errors.Is(err, iotest.ErrTimeout) {
		t.Errorf("an unreadable file gave %v", err)
	}
	if err := errors.Join(datadir.BeginImport(disk), disk.MkdirAll("blobs/half")); err != nil { // as after a crash
		t.Fatal(err)
	}
	if got := imported(t, disk, optionsFor(someAccounts, header+wages)); len(got) != 5 {
		t.Errorf("the records are %q", got)
	}
	_, err := Run(t.Context(), disk, optionsFor(someAccounts, header))
	if _, labelErr := datadir.Read(disk); err == nil || labelErr != nil {
		t.Errorf("an import over a finished one gave %v, and left the label with %v", err, labelErr)
	}
}

func TestValidRowsAreNotTakenForSplitNumbersOrHiddenRows(t *testing.T) {
	const accounts = "id,currency,overdraft,balance,address\n101,EUR,500,,\"Ann\nMain Street, 4, Berlin, 10115, DE\"\n202,EUR,500,250,\n"
	for _, history := range []string{
		"time,id,debit,credit,amount,leg\n2020-01-31 09:00,17,101,202,250,1\n",
		"time,debit,credit,amount,memo\n2020-01-31,101,202,250,\"12\"\n",
		"time,debit,credit,amount,memo,reference\n2020-01-31,101,202,250,invoice 12,345\n",
		"time,debit,credit,amount,memo\n2020-01-31,101,202,250,\"Invoice 12\nMain Street, 4, Berlin, 10115, DE\"\n",
		"time,debit,credit,amount,memo\n2020-01-31,101,202,250,\"Invoice 1, 2020-01-05, 101\nInvoice 2, 2020-01-06, 149\"\n",
		"time,debit,credit,amount,memo\n2020-01-31,101,202,250,\"Ann\nMain Street, 101, Berlin, 202, DE\"\n",
		"time,memo,debit,credit,amount\n2020-01-31,\"Main Street, 4, Berlin, 10115\nFloor 2, left\",101,202,250\n",
		"memo,time,debit,credit,amount\n\"Invoice 12\nMain Street\",2020-01-31,101,202,250\n",
	} {
		o := optionsFor(accounts, history)
		o.Ignore, o.Zone = []string{"address"}, time.UTC
		if result, err := Run(t.Context(), newDisk(t), o); err != nil || result.Payments != 1 {
			t.Errorf("%q gives %+v and %v", history, result, err)
		}
	}
}

func TestAPaymentIsStoredAsTheRequestThatWouldRepeatIt(t *testing.T) {
	const history = "time,id,from,to,amount,leg,reference,party\n2020-01-31,wages,bank,ann,9,,,\n2020-01-31,rent,ann,bob,9,,,\n2020-01-31,fee,ann,bank,9,1,,0\n" +
		"2020-01-31,back,bob,ann,9,, R1 ,8\n2020-01-31,swap,ann,bob,9,1,,\n2020-01-31,,bob,ann,9,2,,\n"
	for sender, rent := range map[Sender]int{SentByOwner: 7, SentByOperator: 0} {
		o := optionsFor(partyAccounts, history)
		o.SentBy = sender
		var got []string
		for _, r := range importedRecords(t, newDisk(t), o)[5:] {
			reference := ""
			if r.Op.Kind == ledger.Transaction {
				reference = r.Op.Transaction().Reference
			}
			got = append(got, fmt.Sprintf("%v %d %q", r.Op.Kind, r.Op.Party, reference))
		}
		want := fmt.Sprintf(`transfer 0 "", transfer %d "", transaction 0 "", transaction 8 " R1 ", transaction 0 ""`, rent)
		if got := strings.Join(got, ", "); got != want {
			t.Errorf("sent by the %s, the payments are %s, want %s", sender, got, want)
		}
	}
}

func TestATimeIsKeptOrRefused(t *testing.T) {
	for _, c := range []struct{ zone, text, want string }{
		{"Europe/Berlin", "2024-02-01", "2024-02-01 00:00:00"},
		{"Pacific/Kiritimati", "2024-02-01", "2024-02-01 00:00:00"},
		{"America/New_York", "2024-02-01", "2024-02-01 05:00:00"},
		{"America/Santiago", "2024-09-08", "2024-09-08 04:00:00"}, // which has no midnight
		{"America/Havana", "2024-11-03", "2024-11-03 04:00:00"},   // which has two
		{"America/New_York", "2024-03-10 01:59", "2024-03-10 06:59:00"},
		{"America/New_York", "2024-03-10 02:30", "never came"},
		{"America/New_York", "2024-03-10 03:00", "2024-03-10 07:00:00"},
		{"Europe/Berlin", "2024-10-27 02:10", "add +02:00 to each such time of the first pass, and +01:00"},
		{"Europe/Berlin", "2024-10-27 02:10+01:00", "2024-10-27 01:10:00"},
		{"Europe/Berlin", "2024-10-27 03:00", "2024-10-27 02:00:00"},
		{"Australia/Lord_Howe", "2024-04-07 01:45", "came twice"}, // within half an hour
	} {
		o := optionsFor("", "")
		o.Zone, _ = time.LoadLocation(c.zone)
		given, err := o.parseTime(c.text)
		if got := fmt.Sprint(time.Unix(0, given.at).UTC(), err); !strings.Contains(got, c.want) {
			t.Errorf("%s in %s gives %s, want %s", c.text, c.zone, got, c.want)
		}
	}
}

func TestTheHourThatComesTwice(t *testing.T) {
	const rows = "2020-10-25 02:30%s,,bank,ann,1\n2020-10-25 02:10%s,,bank,ann,1\n2020-10-25 02:40%[2]s,,bank,ann,1\n"
	o := optionsFor(someAccounts, header+fmt.Sprintf(rows, "", ""))
	o.Zone, _ = time.LoadLocation("Europe/Berlin")
	if _, err := Run(t.Context(), newDisk(t), o); !strings.Contains(fmt.Sprint(err), "line 2: time") {
		t.Errorf("without offsets, the import gives %v", err)
	}
	o.History = optionsFor("", header+fmt.Sprintf(rows, "+02:00", "+01:00")).History
	o.Accounts = optionsFor(someAccounts, "").Accounts
	got := imported(t, newDisk(t), o)[4:]
	if got[0][11:16]+got[1][10:16]+got[2][10:16] != "00:30 01:10 01:40" {
		t.Errorf("the records are %q", got)
	}
}

func TestAnAccountWithOnlyADateIsOpenForAllOfThatLocalDay(t *testing.T) {
	o := optionsFor("id,currency,overdraft,opened\nann,EUR,5,2020-02-01\nbob,EUR,0,2020-02-01 00:10\n", header+"2020-02-01 00:30,,ann,bob,1\n")
	o.Zone, _ = time.LoadLocation("Europe/Berlin")
	if got := imported(t, newDisk(t), o); got[0][11:16]+got[1][10:16]+got[2][10:16] != "23:10 23:10 23:30" {
		t.Errorf("the records are %q", got)
	}
}

func TestImportedHistoryIsNoTraffic(t *testing.T) {
	disk, o := newDisk(t), optionsFor(someAccounts, header+strings.Repeat("2020-02-01,,bank,bob,1\n", 3*batchOps))
	o.Settings.SegmentBytes = 16 << 10
	importedRecords(t, disk, o)
	machine := reopen(t, disk)
	defer machine.Close()
	executeAfter(t, machine, time.Hour, ledger.Writer{Name: "shop"}, ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{'x'}, Debit: bank, Credit: ann, Amount: 1})
	if g := machine.Growth(); g.MeanIDsPerSecond*3600 > 1.5 || g.MeanIDsPerSecond == 0 || g.BytesPerSecond*3600 > 200 {
		t.Errorf("after one transfer in an hour, the pace is %v ids and %v bytes an hour", g.MeanIDsPerSecond*3600, g.BytesPerSecond*3600)
	}
}

func TestAPartysPaymentRepeatsNoneThatWasImportedAsTheOperators(t *testing.T) {
	disk, o := newDisk(t), optionsFor(partyAccounts, header+"2020-02-01,rent,ann,bank,9\n")
	o.SentBy = SentByOperator
	records := importedRecords(t, disk, o)
	machine, twin := reopen(t, disk), records[len(records)-1].Op
	defer machine.Close()
	twin.Party = 7
	request := ledger.RequestOf(twin.Append(nil), 0)
	request.Party = 7
	receipts, err := machine.ImportedReceipts([]*ledger.Op{&twin})
	if places := machine.MayRepeatImported(&request); len(places) != 0 || err != nil || receipts[0].Position != 0 {
		t.Errorf("the gateway looks up %v, and finds %+v and %v", places, receipts, err)
	}
}

var bank, ann = ledger.ID{'b', 'a', 'n', 'k'}, ledger.ID{'a', 'n', 'n'}

// executeAfter executes one operation, once the log has run for some more time.
func executeAfter(t *testing.T, machine *statemachine.Machine, wait time.Duration, writer ledger.Writer, op ledger.Op) ledger.Receipt {
	t.Helper()
	last, ops := machine.State().Applied, op.Append(nil)
	e := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: last.View}, Kind: vsr.KindOperations, Parent: last.Hash, Time: last.Time + int64(wait), Age: last.Age + wait}
	body := machine.ShortenRequest(ledger.RequestOf(ops, ledger.ChecksumOf(ops)), machine.Sign(writer, machine.Last())).Ops
	receipts, err := salvage.ExecuteForReceipts(machine, []*vsr.Entry{e.Seal(body)})
	if err != nil {
		t.Fatal(err)
	}
	return receipts[0]
}

// Each payment has a time of its own, and so an entry of its own.
func BenchmarkImport(b *testing.B) {
	const payments = 500_000
	var accounts, history strings.Builder
	accounts.WriteString("id,currency,overdraft\n")
	for i := range payments / 2 {
		fmt.Fprintf(&accounts, "a%d,EUR,unlimited\n", i)
	}
	history.WriteString("time,id,debit,credit,amount,memo\n")
	for i := range payments {
		at := time.Unix(1.6e9+int64(i), 0).UTC().Format(time.DateTime)
		fmt.Fprintf(&history, "%s,p%d,a%d,a%d,25,\"invoice %[2]d, thanks\"\n", at, i, i%1000, 1000+i*7919%(payments/2-1000))
	}
	for b.Loop() {
		o := optionsFor(accounts.String(), history.String())
		o.Zone, o.Machine = time.UTC, statemachine.Options{}
		if _, err := Run(b.Context(), newDisk(b), o); err != nil {
			b.Fatal(err)
		}
	}
}
