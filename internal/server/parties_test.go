package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// Parties 1, 2 and 3 own a1, a2 and a3. All that party 2 may not see has "secret" or "a3" in it.
var partyBatches = [...]struct{ holder, operations, outcomes string }{
	{
		"admin", `
		{"openAccount": {"id": "secret-bank", "currency": "EUR", "overdraft": -1}}, {"openAccount": {"id": "a1", "currency": "EUR", "overdraft": 100}},
		{"openAccount": {"id": "a2", "currency": "EUR", "overdraft": 100}}, {"openAccount": {"id": "a3", "currency": "EUR"}},
		{"assign": {"id": "secret-s0", "account": "a2", "party": 3}},
		{"assign": {"id": "secret-s1", "account": "a1", "party": 1}}, {"assign": {"id": "s2", "account": "a2", "party": 2}},
		{"assign": {"id": "secret-s3", "account": "a3", "party": 3}}, {"assign": {"id": "secret-s4", "account": "nobody", "party": 2}},
		{"transfer": {"id": "t1", "debit": "secret-bank", "credit": "a3", "amount": 7}}`,
		"APPLIED APPLIED APPLIED APPLIED APPLIED APPLIED APPLIED APPLIED UNKNOWN_ACCOUNT APPLIED",
	},
	{
		"bank-1", `
		{"transfer": {"id": "t1", "debit": "a1", "credit": "a2", "amount": 10, "memo": "rent"}},
		{"transfer": {"id": "secret-t2", "debit": "a1", "credit": "a2", "amount": 5000}},
		{"transfer": {"id": "secret-t3", "debit": "a2", "credit": "a1", "amount": 1}},
		{"transaction": {"id": "x1", "legs": [{"debit": "a1", "credit": "a3", "amount": 2}, {"debit": "a1", "credit": "a2", "amount": 3}]}},
		{"transaction": {"id": "h1", "legs": [{"debit": "a1", "credit": "a2", "amount": 4}], "hold": {"expires": "2100-01-01T00:00:00Z"}}},
		{"transaction": {"id": "h2", "legs": [{"debit": "a1", "credit": "a3", "amount": 1}, {"debit": "a1", "credit": "a2", "amount": 5}], "hold": {"expires": "2100-01-01T00:00:00Z"}}},
		{"transaction": {"id": "h3", "legs": [{"debit": "a1", "credit": "a3", "amount": 6}], "hold": {"expires": "2100-01-01T00:00:00Z"}}},
		{"transaction": {"id": "h4", "legs": [{"debit": "a1", "credit": "a3", "amount": 6}], "hold": {"expires": "2100-01-01T00:00:00Z"}}},
		{"resolve": {"id": "secret-r0", "hold": {"id": "h1"}, "action": "ACTION_VOID"}}`,
		"APPLIED INSUFFICIENT_FUNDS NOT_OWNER APPLIED APPLIED APPLIED APPLIED APPLIED NOT_OWNER",
	},
	{"bank-3", `{"resolve": {"id": "secret-r1", "hold": {"id": "h4", "party": 1}, "action": "ACTION_POST"}}`, "APPLIED"},
	{
		"bank-2", `
		{"transfer": {"id": "t1", "debit": "a2", "credit": "a1", "amount": 1}},
		{"transfer": {"id": "t1", "debit": "a2", "credit": "a1", "amount": 2}},
		{"transfer": {"id": "t2", "debit": "a1", "credit": "a2", "amount": 1}},
		{"transfer": {"id": "t3", "debit": "nobody", "credit": "a2", "amount": 1}},
		{"transaction": {"id": "x1", "legs": [{"debit": "a2", "credit": "a1", "amount": 1}, {"debit": "a1", "credit": "a2", "amount": 1}]}},
		{"resolve": {"id": "r1", "hold": {"id": "h1"}, "action": "ACTION_POST"}},
		{"resolve": {"id": "r2", "hold": {"id": "h1", "party": 1}, "action": "ACTION_POST"}},
		{"resolve": {"id": "r3", "hold": {"id": "h1", "party": 1}, "action": "ACTION_VOID"}},
		{"resolve": {"id": "r4", "hold": {"id": "h2", "party": 1}, "action": "ACTION_POST"}},
		{"resolve": {"id": "r5", "hold": {"id": "h3", "party": 1}, "action": "ACTION_VOID"}},
		{"resolve": {"id": "r6", "hold": {"id": "h4", "party": 1}, "action": "ACTION_VOID"}}`,
		"APPLIED ID_CONFLICT NOT_OWNER NOT_OWNER NOT_OWNER UNKNOWN_HOLD APPLIED HOLD_POSTED NOT_OWNER UNKNOWN_HOLD UNKNOWN_HOLD",
	},
	{"bank-2", `{"resolve": {"id": "r7", "hold": {"id": "h1", "party": 1}, "action": "ACTION_VOID"}}`, "HOLD_POSTED"},
	{"admin", `{"cut": {"id": "c1"}}`, "APPLIED"},
}

// writeAsParties commits partyBatches. Party 2 writes through the front that is returned.
func (c *cluster) writeAsParties() *testFront {
	for party := uint16(1); party <= 3; party++ {
		c.must(pki.IssueClient(c.config.Certs, fmt.Sprint("bank-", party), pki.PartyRole(party)))
	}
	f := c.startFront("front-1", "party/2", "bank-1")
	for _, batch := range partyBatches {
		address := c.config.Replicas[0].Client
		if batch.holder == "bank-2" {
			address = f.address
		}
		_, body := c.patientCaller(batch.holder, true)(address, "LedgerService/Submit", `{"operations": [`+batch.operations+`]}`)
		var outcomes []string
		receipts, _ := body["receipts"].([]any)
		for _, receipt := range receipts {
			outcomes = append(outcomes, strings.TrimPrefix(receipt.(map[string]any)["outcome"].(string), "OUTCOME_"))
		}
		if got := strings.Join(outcomes, " "); got != batch.outcomes {
			c.Fatalf("%s got %s, want %s: %v", batch.holder, got, batch.outcomes, body)
		}
	}
	return f
}

// nothing is an answer that has only a position.
const nothing = `{"position":"N"}`

// A partyCall is a call by party 2, with its status and a part of its answer.
type partyCall struct {
	method, body string
	code         int
	want         string
}

var onlyPosition = regexp.MustCompile(`^\{"position":"\d+"\}$`)

func (c *cluster) checkPartyCalls(f *testFront, calls []partyCall) {
	for i, address := range []string{c.config.Replicas[1].Client, f.address, c.config.Replicas[1].Client, f.address} {
		call := c.patientCaller("bank-2", i < 2)
		for _, test := range calls {
			code, body := call(address, test.method, test.body)
			encoded, _ := json.Marshal(body)
			got := onlyPosition.ReplaceAllString(string(encoded), nothing)
			leaks := code == http.StatusOK && (strings.Contains(got, "secret") || strings.Contains(got, `"a3"`) || strings.Contains(got, "bank-1"))
			if code != test.code || !strings.Contains(got, test.want) || leaks {
				c.Errorf("%s %s, way %d: %d %s\nwant %d and %s", test.method, test.body, i, code, got, test.code, test.want)
			}
		}
	}
}

var readsOfThePast = []partyCall{
	{"LedgerService/Lookup", `{"id": "t1", "understands": 7}`, 200, `"credit":"a1"`},
	{"LedgerService/Lookup", `{"id": "secret-t2", "understands": 7}`, 200, nothing},
	{"LedgerService/Lookup", `{"id": "a3"}`, 200, nothing},
	{"LedgerService/BatchLookup", `{"ids": ["secret-s1", "h1", "x1"], "understands": 7}`, 200, `[{},{},{"record":{"declinedAccount":"a1"`},
	{"LedgerService/ReadLog", `{"from": 1, "understands": 7}`, 200, `"memo":"rent"`},
	{"LedgerService/ReadLog", `{"from": 1, "understands": 7, "account": "a3"}`, 200, `"records":[]`},
	{"LedgerService/ReadLog", `{"from": 11, "understands": 5}`, 400, `involves a party`},
	{"LedgerService/Statement", `{"account": "a2", "start": {"position": 1}, "end": {"position": 34}, "understands": 7}`, 200, `"closingBalance":"16"`},
	{"LedgerService/Statement", `{"account": "a1", "understands": 7}`, 404, `there is no account a1`},
	{"LedgerService/Activity", `{"account": "a2", "end": {"position": 34}}`, 200, `"balance":"16"`},
	{"LedgerService/Activity", `{"account": "a1"}`, 404, `there is no account a1`},
	{"LedgerService/ListAccounts", `{}`, 200, `{"accounts":[{"balance":"16","closed":false,"creditsBlocked":false,"currency":"EUR","debitsBlocked":false,"held":"0","id":"a2","overdraft":"100","party":2,"version":"0"}],"nextPage":""`},
	{"LedgerService/ListAccounts", `{"party": 1}`, 403, `only its own accounts`},
	{"LedgerService/ListHolds", `{"account": "a2"}`, 200, `"legs":[{"amount":"5","credit":"a2","debit":"a1"}]`},
	{"LedgerService/ListHolds", `{"account": "a1"}`, 404, `there is no account a1`},
	{"LedgerService/GetBalance", `{"account": "a2", "at": {"position": 11}}`, 200, `"balance":"10"`},
	{"LedgerService/GetBalance", `{"account": "a1", "at": {"position": 11}}`, 200, nothing},
	{"LedgerService/GetHold", `{"hold": {"id": "h1", "party": 1}, "understands": 7}`, 200, `"ACTION_POST"`},
	{"LedgerService/GetHold", `{"hold": {"id": "h1", "party": 1}, "understands": 7}`, 200, `"transaction":{"hold"`},
	{"LedgerService/GetHold", `{"hold": {"id": "x1", "party": 1}, "understands": 7}`, 200, nothing},
	{"LedgerService/GetHold", `{"hold": {"id": "h2", "party": 1}, "understands": 7}`, 200, `"legs":[{"amount":"5","credit":"a2","debit":"a1"}]`},
	{"LedgerService/GetHold", `{"hold": {"id": "h3", "party": 1}, "understands": 7}`, 200, nothing},
	{"LedgerService/GetHold", `{"hold": {"id": "h4", "party": 1}, "understands": 7}`, 200, nothing},
	{"LedgerService/ReadCut", `{"id": "c1", "understands": 7}`, 200, `"accounts":[{"balance":"16"`},
	{"LedgerService/ReadCut", `{"id": "c1", "account": "a1", "understands": 7}`, 200, `"accounts":[]`},
}

func TestAPartyMovesAndSeesOnlyItsOwn(t *testing.T) {
	t.Parallel()
	c := found(t)
	f := c.writeAsParties()
	c.checkPartyCalls(f, append([]partyCall{
		{"LedgerService/GetBalance", `{"id": "a2"}`, 200, `"party":2`},
		{"LedgerService/GetBalance", `{"id": "a1"}`, 200, nothing},
		{"LedgerService/BatchGetBalance", `{"ids": ["a3", "secret-bank", "a2"]}`, 200, `[{},{},{"account":{`},
		{"LedgerService/Lookup", `{"id": "t1", "party": 1, "understands": 7}`, 403, `only its own ids`},
		{"LedgerService/BatchLookup", `{"ids": ["t1"], "party": 0}`, 403, `only its own ids`},
		{"LedgerService/Lookup", `{"id": "t1", "party": 65536}`, 400, `highest number`},
		{"LedgerService/ReadCut", `{"id": "secret-s1"}`, 404, `no cut has the id secret-s1"`},
		{"LedgerService/Transfer", `{"id": "t1", "debit": "a2", "credit": "a1", "amount": 1}`, 200, `"duplicate":true`},
		{"LedgerService/OpenAccount", `{"id": "mine", "currency": "EUR", "overdraft": -1}`, 403, `party-2`},
		{"LedgerService/Submit", `{"operations": [{"openAccount": {"id": "mine", "currency": "EUR"}}]}`, 403, `a party may only`},
		{"LedgerService/Submit", `{"operations": [{"assign": {"id": "s", "account": "a1", "party": 2}}]}`, 403, `a party may only`},
		{"LedgerService/Submit", `{"operations": [{"amend": {"id": "s", "account": "a2", "overdraft": -1}}]}`, 403, `a party may only`},
		{"LedgerService/Submit", `{"operations": [{"cut": {"id": "s"}}]}`, 403, `a party may only`},
		{"AdminService/GetStatus", `{}`, 403, ``},
		{"AdminService/GetMembership", `{}`, 403, ``},
	}, readsOfThePast...))

	// An amount that would overflow another's balance must look like any other that the party lacks, whatever its overdraft.
	_, err := c.client.Amend(t.Context(), client.Amend{ID: client.NewID(), Account: named("a2"), Overdraft: new(int64(client.Unlimited))})
	c.must(err)
	const most = `"debit": "a2", "credit": "a3", "amount": "9223372036854775807"`
	c.checkPartyCalls(f, []partyCall{
		{"LedgerService/Transfer", `{"id": "p0", "debit": "a2", "credit": "a3", "amount": "9000000000000000000"}`, 200, `INSUFFICIENT_FUNDS`},
		{"LedgerService/Transfer", `{"id": "p1", ` + most + `}`, 200, `INSUFFICIENT_FUNDS`},
		{"LedgerService/Submit", `{"operations": [{"transaction": {"id": "p2", "legs": [{` + most + `}]}}]}`, 200, `INSUFFICIENT_FUNDS`},
		{"LedgerService/Submit", `{"operations": [{"transaction": {"id": "p3", "legs": [{"debit": "a2", "credit": "a3", "amount": 1}], "hold": {"expires": "2100-01-01T00:00:00Z"}}},
			{"adjust": {"id": "p4", "hold": {"id": "p3"}, "changes": [{"reserve": "9223372036854775806"}]}}]}`, 200, `INSUFFICIENT_FUNDS`},
	})

	// A grant of a certificate's name is no grant of its party.
	if code, body := c.patientCaller("bank-1", true)(f.address, "LedgerService/Transfer", `{"id": "t9", "debit": "a1", "credit": "a2", "amount": 1}`); code != http.StatusServiceUnavailable || !isDenial(body) {
		t.Errorf("a front wrote for party 1: %v", body)
	}
	c.checkGoClientOfParty(c.clientAt("bank-2", f.address))
	c.checkGoClientOfParty(c.clientAt("bank-2", c.config.Replicas[2].Client))

	auditor := c.clientAt("read", f.address)
	if records, _, err := auditor.LookupsOf(t.Context(), 1, []client.ID{named("t1")}, nil); err != nil || records[0].Party != 1 || records[0].Writer != "bank-1" {
		t.Errorf("an auditor found %+v, %v", records, err)
	}
	_, err = c.client.Assign(t.Context(), client.Assign{ID: client.NewID(), Account: named("a2")})
	c.must(err)
	c.checkPartyCalls(f, []partyCall{
		{"LedgerService/GetBalance", `{"id": "a2"}`, 200, nothing},
		{"LedgerService/Transfer", `{"id": "t9", "debit": "a2", "credit": "a1", "amount": 1}`, 200, `NOT_OWNER`},
	})
	_, err = c.client.Cut(t.Context(), named("c2"))
	c.must(err)
	_, err = auditor.VerifyCut(t.Context(), named("c2"), nil)
	c.must(err)
}

func named(name string) (id client.ID) {
	copy(id[:], name)
	return id
}

func (c *cluster) checkGoClientOfParty(bank *client.Client) {
	var seen []string
	c.must(bank.ReadLog(c.Context(), client.LogQuery{Through: 20}, func(page client.LogPage) error {
		for _, r := range page.Records {
			seen = append(seen, fmt.Sprint(r.Party, "/", r.Op.ID, "/", len(r.Op.Legs)))
		}
		return nil
	}))
	if want := []string{"0/a2/0", "0/s2/0", "1/t1/0", "1/x1/1", "1/h1/1", "1/h2/1"}; !slices.Equal(seen, want) {
		c.Errorf("party 2 reads %v, want %v", seen, want)
	}
	if hold, _, err := bank.GetHoldOf(c.Context(), 1, named("h1")); err != nil || hold.State() != client.StatePosted || *hold.End.Op.HoldParty != 1 {
		c.Errorf("party 2 finds the hold %+v, %v", hold, err)
	}
	if _, err := bank.VerifyCut(c.Context(), named("c1"), nil); !errors.Is(err, client.ErrDenied) {
		c.Errorf("party 2 verifies a cut: %v", err)
	}
	if _, _, err := bank.LookupsOf(c.Context(), 1, []client.ID{named("t1")}, nil); !errors.Is(err, client.ErrDenied) {
		c.Errorf("party 2 looks up another's id: %v", err)
	}
}

func TestAPartySeesOnlyItsOwnInTheArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("history expires only after ten seconds")
	}
	t.Parallel()
	c := foundWith(t, func(file *config.Cluster) {
		file.Log.SegmentSize, file.Log.CheckpointInterval, file.Log.ChunkSize = 64<<10, 64<<10, 16<<10
	})
	c.must(c.client.SetArchive(t.Context(), "file://"+t.TempDir(), nil))
	c.must(c.client.ShortenRetention(t.Context(), 256<<10, 0, func(string) bool { return true }))
	f := c.writeAsParties()
	payer, other := c.clientAt("bank-1", c.config.Replicas[0].Client), c.clientAt("bank-2", f.address)
	pay := func() client.ID {
		ops := make([]client.Op, 100)
		for i := range ops {
			ops[i] = client.Transfer{ID: client.NewID(), Debit: named("a1"), Credit: named("a3"), Amount: 1, Memo: []byte("secret")}.Op()
		}
		_, err := payer.Submit(t.Context(), ops)
		c.must(err)
		return ops[0].ID
	}
	lapsed := client.Transaction{ID: client.NewID(), Legs: []client.Leg{{Debit: named("a1"), Credit: named("a3"), Amount: 1}}, Hold: &client.Hold{Expires: time.Now().Add(2 * time.Second)}}
	receipt, err := payer.Transact(t.Context(), lapsed)
	c.must(err)
	early := pay()
	var end uint64
	c.eventually("the hold has expired", func() bool {
		hold, at, _ := payer.GetHold(t.Context(), lapsed.ID)
		end = at
		return receipt.Outcome != client.Applied || hold != nil && hold.End != nil
	})
	c.eventually("the first payments have expired", func() bool {
		pay()
		return !slices.ContainsFunc(c.client.Status(t.Context()), func(r client.Report) bool { return r.Status.Oldest <= end })
	})
	c.checkPartyCalls(f, append([]partyCall{
		{"LedgerService/Lookup", fmt.Sprintf(`{"id": "%v", "understands": 7}`, early), 200, nothing},
		{"LedgerService/Transfer", `{"id": "t1", "debit": "a2", "credit": "a1", "amount": 1}`, 200, `"duplicate":true`},
	}, readsOfThePast...))
	if record, _, err := payer.Lookup(t.Context(), early); err != nil || string(record.Op.Memo) != "secret" {
		t.Errorf("the payer finds %+v, %v", record, err)
	}
	if hold, _, err := payer.GetHold(t.Context(), lapsed.ID); receipt.Outcome == client.Applied && (err != nil || hold.State() != client.StateExpired || hold.Record.Position != receipt.Position) {
		t.Errorf("the payer finds the hold %+v, %v", hold, err)
	}
	if hold, _, err := other.GetHoldOf(t.Context(), 1, named("h1")); err != nil || hold.State() != client.StatePosted || hold.Record.Writer != "" {
		t.Errorf("party 2 finds the hold %+v, %v", hold, err)
	}
	if hold, _, err := c.clientAt("read", f.address).GetHoldOf(t.Context(), 1, named("h1")); err != nil || hold == nil || hold.Record.Writer != "bank-1" {
		t.Errorf("an auditor finds the hold %+v through a front, %v", hold, err)
	}
	if _, body := c.patientCaller("read", true)(f.address, "LedgerService/GetHold", `{"hold": {"id": "h1", "party": 1}, "understands": 7}`); body["hold"] == nil || body["end"] == nil {
		t.Errorf("an auditor finds %v through a front", body)
	}
	if hold, _, err := other.GetHoldOf(t.Context(), 1, lapsed.ID); err != nil || hold != nil {
		t.Errorf("party 2 finds another's hold %+v, %v", hold, err)
	}
	if record, _, err := other.Lookup(t.Context(), named("t1")); err != nil || record.Op.Debit != named("a2") {
		t.Errorf("party 2 finds %+v, %v", record, err)
	}
}
