package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// foundWithShop opens buyer, courier and shop, gives shop to party 1, and returns the addresses of a replica and of a front.
func foundWithShop(t *testing.T, change func(*config.Cluster)) (_ *cluster, addresses []string) {
	c := foundWith(t, change)
	for party := uint16(1); party <= 2; party++ {
		c.must(pki.IssueClient(c.config.Certs, fmt.Sprint("bank-", party), pki.PartyRole(party)))
	}
	c.submit(`{"openAccount": {"id": "buyer", "currency": "EUR", "overdraft": 10000}}, {"openAccount": {"id": "courier", "currency": "EUR"}},
		{"openAccount": {"id": "shop", "currency": "EUR"}}, {"assign": {"id": "to-1", "account": "shop", "party": 1}}`)
	return c, []string{c.config.Replicas[1].Client, c.startFront("front-1", "party/*").address}
}

// patientCaller is jsonCaller, but repeats a call for as long as a busy cluster turns it away or leaves it unanswered.
func (c *cluster) patientCaller(holder string, http2 bool) func(address, method, body string) (int, map[string]any) {
	call := c.jsonCaller(holder, http2)
	return func(address, method, body string) (code int, decoded map[string]any) {
		c.eventually(method+" was answered", func() bool {
			code, decoded = call(address, method, body)
			return !passingFailure.MatchString(fmt.Sprint(decoded["details"]))
		})
		return code, decoded
	}
}

var passingFailure = regexp.MustCompile(`REASON_(NOT_READY|OVERLOADED|OUTCOME_UNKNOWN)`)

// submit commits some operations as the admin, whatever their outcomes.
func (c *cluster) submit(operations string) {
	if _, body := c.patientCaller("admin", true)(c.config.Replicas[0].Client, "LedgerService/Submit", `{"operations": [`+operations+`]}`); body["receipts"] == nil {
		c.Fatalf("%s got %v", operations, body)
	}
}

// readIDs returns the ids of the records that a reader gets.
func readIDs(ctx context.Context, reader *client.Client, query client.LogQuery) (ids []string, last client.LogPage, _ error) {
	err := reader.ReadLog(ctx, query, func(page client.LogPage) error {
		for _, r := range page.Records {
			ids = append(ids, r.Op.ID.String())
		}
		last = page
		return nil
	})
	return ids, last, err
}

func (c *cluster) wantIDs(what string, got []string, want string) {
	c.Helper()
	if strings.Join(got, " ") != want {
		c.Errorf("%s has %v, want %s", what, got, want)
	}
}

const (
	purchase    = `"legs": [{"debit": "buyer", "credit": "shop", "amount": 500}, {"debit": "buyer", "credit": "courier", "amount": 90}], "hold": {"expires": "2100-01-01T00:00:00Z"}`
	spentHolds  = `{"transaction": {"id": "voided", ` + purchase + `}}, {"transaction": {"id": "used-up", ` + purchase + `}}, {"transaction": {"id": "open", ` + purchase + `}},`
	shopsShares = `{"adjust": {"id": "goods-1", "hold": {"id": "voided"}, "changes": [{"capture": 500}]}},
		{"adjust": {"id": "goods-2", "hold": {"id": "used-up"}, "changes": [{"capture": 500}]}},
		{"adjust": {"id": "goods-3", "hold": {"id": "open"}, "changes": [{"capture": 500}]}},`
	othersShares = `{"resolve": {"id": "void", "hold": {"id": "voided"}, "action": "ACTION_VOID", "memo": "secret"}},
		{"adjust": {"id": "postage-2", "hold": {"id": "used-up"}, "changes": [{"leg": 1, "capture": 90}], "memo": "secret"}},
		{"adjust": {"id": "postage-3", "hold": {"id": "open"}, "changes": [{"leg": 1, "capture": 40}], "memo": "secret"}}`
)

// checkSpentHolds checks what party 1 learns of holds whose legs to its shop have been captured in full.
func (c *cluster) checkSpentHolds(addresses []string) {
	for _, address := range addresses {
		bank := c.clientAt("bank-1", address)
		for name, want := range map[string]client.HoldState{"voided": client.StateVoided, "used-up": client.StatePosted, "open": client.StateOpen} {
			hold, _, err := bank.GetHoldOf(c.Context(), 0, named(name))
			if err != nil || hold == nil || hold.Record == nil || hold.State() != want || want == client.StateOpen && new(hold.Record.Remaining()).Ended() {
				c.Errorf("at %s, the hold %q is %+v, %v", address, name, hold, err)
			}
			_, body := c.patientCaller("bank-1", true)(address, "LedgerService/GetHold", `{"hold": {"id": "`+name+`", "party": 0}, "understands": 7}`)
			text, _ := json.Marshal(body)
			if body["hold"] == nil || (body["end"] == nil) != (want == client.StateOpen) || strings.Contains(string(text), "secret") || strings.Contains(string(text), "courier") {
				c.Errorf("at %s, the hold %q is %s", address, name, text)
			}
		}
		ids, page, err := readIDs(c.Context(), bank, client.LogQuery{From: 8, Through: 15})
		c.must(err)
		c.wantIDs("the party's log", ids, "goods-1 goods-2 goods-3 void postage-2")
		for _, r := range page.Records {
			if !strings.HasPrefix(r.Op.ID.String(), "goods") {
				if len(r.Op.Memo) > 0 || len(r.HoldLegs) > 0 || len(r.Moved()) > 0 || r.Remainder != nil && !r.Remainder.Ended() {
					c.Errorf("an ending is %+v", r)
				}
			} else if r.Remainder.Ended() || !slices.Equal(r.Moved(), []client.Leg{{Debit: named("buyer"), Credit: named("shop"), Amount: 500}}) {
				c.Errorf("%v has moved %v, and left %+v", r.Op.ID, r.Moved(), r.Remainder)
			}
		}
	}
}

func TestAPartyIsToldTheStateOfAHoldInWhichItsLegIsSpent(t *testing.T) {
	t.Parallel()
	c, addresses := foundWithShop(t, func(*config.Cluster) {})
	c.submit(spentHolds + shopsShares + othersShares)
	c.checkSpentHolds(addresses)
}

func TestTheArchiveGivesAPartyTheSameHoldsAndLines(t *testing.T) {
	if testing.Short() {
		t.Skip("history expires only after ten seconds")
	}
	t.Parallel()
	c, addresses := foundWithShop(t, func(file *config.Cluster) {
		file.Log.SegmentSize, file.Log.CheckpointInterval, file.Log.ChunkSize = 64<<10, 64<<10, 16<<10
	})
	c.must(c.client.SetArchive(t.Context(), "file://"+t.TempDir(), nil))
	c.must(c.client.ShortenRetention(t.Context(), 256<<10, 0, func(string) bool { return true }))
	c.submit(spentHolds + shopsShares + othersShares + "," + namingOnly)
	c.eventually("the holds' records have expired", func() bool {
		ops := make([]client.Op, 100)
		for i := range ops {
			ops[i] = client.Transfer{ID: client.NewID(), Debit: named("courier"), Credit: named("nobody"), Amount: 1}.Op()
		}
		_, err := c.client.Submit(t.Context(), ops)
		c.must(err)
		return !slices.ContainsFunc(c.client.Status(t.Context()), func(r client.Report) bool { return r.Status.Oldest <= 30 })
	})
	c.checkSpentHolds(addresses)
	c.checkStatementsOfShop(addresses, "voided used-up open goods-1 goods-2 goods-3 ")
}

// namingOnly names shop in every way that moves none of its money.
const namingOnly = `{"assign": {"id": "to-2", "account": "shop", "party": 2}}, {"assign": {"id": "back", "account": "shop", "party": 1}},
	{"guarded": {"transaction": {"id": "tests", "legs": [{"debit": "buyer", "credit": "courier", "amount": 1}]}, "conditions": [{"account": "shop", "value": "VALUE_BALANCE", "atLeast": 0}]}},
	{"guarded": {"transaction": {"id": "fails", "legs": [{"debit": "buyer", "credit": "courier", "amount": 1}]}, "conditions": [{"account": "shop", "value": "VALUE_BALANCE", "atMost": -1}]}},
	{"guarded": {"transaction": {"id": "sweeps", "legs": [{"debit": "buyer", "credit": "courier", "amount": 1}]}, "sweep": {"debit": "shop", "credit": "buyer", "keep": 5000}}}`

// checkStatementsOfShop compares the statement, the activity and the filtered log, for an auditor and for the owner.
func (c *cluster) checkStatementsOfShop(addresses []string, payments string) {
	for _, address := range addresses {
		for holder, lines := range map[string]string{"read": "to-2 back tests sweeps", "bank-1": "back sweeps"} {
			reader, want := c.clientAt(holder, address), "shop to-1 "+payments+lines
			call := func(method, fields string) (ids []string) {
				for page := any(""); page != nil; {
					_, body := c.patientCaller(holder, true)(address, "LedgerService/"+method, fmt.Sprintf(`{"account": "shop", %s, "page": "%v"}`, fields, page))
					lines, ok := body["lines"].([]any)
					if !ok {
						c.Fatalf("%s: %v", method, body)
					}
					for _, line := range lines {
						for _, op := range line.(map[string]any)["record"].(map[string]any)["operation"].(map[string]any) {
							terms := op.(map[string]any)
							if inner, guarded := terms["transaction"].(map[string]any); guarded {
								terms = inner
							}
							ids = append(ids, terms["id"].(string))
						}
					}
					page = body["nextPage"]
					if page == "" {
						page = nil
					}
				}
				return ids
			}
			c.wantIDs(holder+"'s statement", call("Statement", `"start": {"position": 1}, "understands": 8`), want)
			newestFirst := call("Activity", `"understands": 8`)
			slices.Reverse(newestFirst)
			c.wantIDs(holder+"'s activity", newestFirst, want)
			ids, _, err := readIDs(c.Context(), reader, client.LogQuery{From: 1, Account: named("shop")})
			c.must(err)
			c.wantIDs(holder+"'s log", ids, strings.Replace(want, "tests", "tests fails", 1))
		}
	}
}

func TestAnAccountHasEveryRecordThatNamesIt(t *testing.T) {
	t.Parallel()
	c, addresses := foundWithShop(t, func(*config.Cluster) {})
	c.submit(namingOnly)
	c.checkStatementsOfShop(addresses, "")
	c.submit(`{"transaction": {"id": "hotel", ` + purchase + `}}, {"adjust": {"id": "too-much", "hold": {"id": "hotel"}, "changes": [{"reserve": 99999}]}}`)
	ids, _, err := readIDs(t.Context(), c.client, client.LogQuery{From: 10, Account: named("buyer")})
	c.must(err)
	c.wantIDs("the payer's log", ids, "hotel too-much")
}

func sale(id string) string {
	return `{"transfer": {"id": "` + id + `", "debit": "buyer", "credit": "shop", "amount": 1}}`
}

func TestAnAssignmentEndsTheFeedsOfBothOwners(t *testing.T) {
	t.Parallel()
	c, addresses := foundWithShop(t, func(*config.Cluster) {})
	c.submit(sale("old"))
	type feed struct {
		holder, address string
		reader          *client.Client
		stored          client.LogPage
		ended           chan error
	}
	var feeds []*feed
	for _, address := range addresses {
		for _, holder := range []string{"bank-1", "bank-2"} {
			f, begun := &feed{holder: holder, address: address, reader: c.clientAt(holder, address), ended: make(chan error, 1)}, make(chan bool, 100)
			var err error
			_, f.stored, err = readIDs(t.Context(), f.reader, client.LogQuery{From: 1})
			c.must(err)
			go func() {
				f.ended <- f.reader.ReadLog(t.Context(), client.LogQuery{From: 1, Follow: true}, func(page client.LogPage) error { begun <- page.Next == f.stored.Next; return nil })
			}()
			for atEnd := range begun {
				if atEnd {
					break
				}
			}
			feeds = append(feeds, f)
		}
	}
	c.submit(sale("last") + `, {"assign": {"id": "to-2", "account": "shop", "party": 2}},` + sale("new"))
	for _, f := range feeds {
		_, _, resumed := readIDs(t.Context(), f.reader, client.LogQuery{From: f.stored.Next, Ownership: f.stored.Ownership})
		if resumed == nil {
			t.Fatalf("%s resumes at %s as if nothing had changed", f.holder, f.address)
		}
		for _, err := range []error{resumed, <-f.ended} {
			advice, ok := errors.AsType[*client.ReassignedError](err)
			if !ok || !slices.Equal(advice.Accounts, []client.ID{named("shop")}) || advice.Next != 6 {
				t.Fatalf("%s at %s: %+v", f.holder, f.address, err)
			}
			past, _, pastErr := readIDs(t.Context(), f.reader, client.LogQuery{From: 1, Through: advice.Next - 1, Account: named("shop")})
			rest, _, err := readIDs(t.Context(), f.reader, client.LogQuery{From: advice.Next, Ownership: advice.Ownership})
			c.must(errors.Join(pastErr, err))
			c.wantIDs(f.holder+"'s mended feed", append(past, rest...), map[string]string{"bank-2": "shop old last to-2 new"}[f.holder])
		}
		request := fmt.Sprintf(`{"from": %d, "ownership": "%d", "understands": 7}`, f.stored.Next, f.stored.Ownership)
		if code, body := c.patientCaller(f.holder, true)(f.address, "LedgerService/ReadLog", request); !strings.Contains(fmt.Sprint(body), "REASON_REASSIGNED") || code != 400 {
			t.Errorf("%s polls %s: %d %v", f.holder, f.address, code, body)
		}
	}
}

func TestAFeedGoesOnThroughAssignmentsThatChangeNoEarlierPage(t *testing.T) {
	t.Parallel()
	c, addresses := foundWithShop(t, func(*config.Cluster) {})
	bank := c.clientAt("bank-1", addresses[0])
	_, stored, err := readIDs(t.Context(), bank, client.LogQuery{From: 1})
	c.must(err)
	c.submit(`{"openAccount": {"id": "kiosk", "currency": "EUR"}}, {"assign": {"id": "new", "account": "kiosk", "party": 1}},
		{"assign": {"id": "again", "account": "shop", "party": 1}}, {"assign": {"id": "other", "account": "courier", "party": 2}}`)
	c.stops[1]() // a version outlasts a restart
	c.start(1)
	resumed := client.LogQuery{From: stored.Next, Ownership: stored.Ownership}
	ids, _, err := readIDs(t.Context(), bank, resumed)
	c.must(err)
	c.wantIDs("the feed", ids, "kiosk new again")

	c.submit(`{"assign": {"id": "third", "account": "courier", "party": 1}},` + sale("sale"))
	resumed.Account = named("shop")
	ids, _, err = readIDs(t.Context(), bank, resumed)
	c.must(err)
	c.wantIDs("the feed of one account", ids, "again sale")

	_, _, err = readIDs(t.Context(), c.clientAt("bank-2", addresses[1]), resumed)
	if advice, ok := errors.AsType[*client.ReassignedError](err); !ok || advice.Accounts != nil || advice.Next != 0 {
		t.Errorf("another party's ownership gets %+v", err)
	}
}
