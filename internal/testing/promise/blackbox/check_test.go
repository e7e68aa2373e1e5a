//go:build linux

package blackbox

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// TestEveryRuleCanFail records a real cluster, and then falsifies the record once for each rule.
func TestEveryRuleCanFail(t *testing.T) {
	options := Options{Binary: filepath.Join(t.TempDir(), "ledgerlog"), WorkDir: t.TempDir(), OutDir: t.TempDir()}
	if output, err := exec.Command("go", "build", "-o", options.Binary, "github.com/ledgerlog/ledgerlog/cmd/ledgerlog").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	settings := Settings{Replicas: 3, Seed: 1, Faults: []string{"pause-majority", "pause-and-wipe"}, FaultMillis: 1000, CallsPerSecond: 100}
	record, err := Run(t.Context(), settings, options)
	if err != nil {
		t.Fatal(err)
	}
	if report := Check(record); !report.Passed {
		t.Fatalf("the true record did not pass: %+v", report)
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range Rules {
		t.Run(string(rule), func(t *testing.T) {
			var falsified Record
			if err := json.NewDecoder(bytes.NewReader(encoded)).Decode(&falsified); err != nil {
				t.Fatal(err)
			}
			falsifications[rule](&falsified)
			report := Check(&falsified)
			if report.Passed || !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == rule }) {
				t.Errorf("the rule did not fire: %+v", report.Violations)
			}
		})
	}
	for name, planted := range wrongAnswers {
		t.Run(name, func(t *testing.T) {
			var falsified Record
			if err := json.Unmarshal(encoded, &falsified); err != nil {
				t.Fatal(err)
			}
			planted.falsify(&falsified)
			if report := Check(&falsified); !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == planted.rule }) {
				t.Errorf("the rule did not fire: %+v", report.Violations)
			}
		})
	}
	t.Run("a position that nobody read is inconclusive", func(t *testing.T) {
		record.Pages = slices.DeleteFunc(record.Pages, func(p Page) bool { return len(p.Entries) > 0 && p.Entries[0].Position == 1 })
		if report := Check(record); report.Passed || len(report.Failures) == 0 {
			t.Errorf("got %+v", report)
		}
	})
}

// wrongAnswers are further ways to break a rule.
var wrongAnswers = map[string]struct {
	rule    Rule
	falsify func(*Record)
}{
	"an empty page before the end of the log": {ReadsAreFresh, func(r *Record) {
		r.Pages = append(r.Pages, Page{From: 2, Current: true, Sent: r.LoadEnded, Done: r.LoadEnded})
	}},
	"an attempt runs long after its caller gave up": {CallsRunOnce, func(r *Record) {
		r.RetainAge = 30 * time.Minute
		executeADepositAgain(r)
		late := *lastDeposit(r)
		late.Ending, late.Receipts = Unknown, nil
		r.Calls = append(r.Calls, late)
	}},
}

var falsifications = map[Rule]func(*Record){
	ReceiptsHold:   func(r *Record) { lastDeposit(r).Receipts[0].UnixNanos++ },
	FinalLogsReach: func(r *Record) { r.FinalLogs[0].Last = 1 },
	ExpiryIsDue: func(r *Record) {
		r.RetainAge = time.Hour
		r.Pages = append(r.Pages, Page{From: 1, Oldest: 2, Done: r.LoadEnded})
	},
	ReadersAgree:  func(r *Record) { finalPage(r).Entries[0].Op.Overdraft++ },
	PagesAreWhole: func(r *Record) { finalPage(r).Entries = slices.Delete(finalPage(r).Entries, 1, 2) },
	WritesInOrder: func(r *Record) { lastDeposit(r).Sent = time.Hour },
	ReadsAreFresh: func(r *Record) { lastBalance(r, "a").ReadAt = 1 },
	ReadsMatch:    func(r *Record) { lastBalance(r, "a").Account.Balance++ },
	Linearizable:  func(r *Record) { lastBalance(r, registerPrefix).Account.Balance = 0 },
	IDsRunOnce:    executeADepositAgain,
	CallsRunOnce:  executeADepositAgain,
	RefusalsHold:  func(r *Record) { lastDeposit(r).Ending = Refused },
	BatchesInOrder: func(r *Record) {
		slices.Reverse(r.Calls[0].Ops) // the opening of the accounts
		slices.Reverse(r.Calls[0].Receipts)
	},
	OutcomesMatch:   func(r *Record) { changeEntry(r, lastDeposit(r).Receipts[0].Position, insufficientFunds) },
	LimitHolds:      func(r *Record) { r.Limits = []LimitChange{{Accounts: accountCount, Ending: Answered}} },
	BlankIsSilent:   func(r *Record) { prolong(r, BlankIsSilent) },
	MinorityIsMute:  func(r *Record) { prolong(r, MinorityIsMute) },
	WritesResume:    func(r *Record) { r.LoadEnded += time.Minute },
	VotesReturn:     func(r *Record) { r.Faults[0].Unrecovered = "recovering" },
	RolesHold:       func(r *Record) { forbid(r, RolesHold) },
	InvalidIsVoid:   func(r *Record) { forbid(r, InvalidIsVoid) },
	RevocationHolds: func(r *Record) { forbid(r, RevocationHolds) },
	ExitStatusHolds: func(r *Record) {
		lastCall(r, func(c *Call) bool { return c.Via == viaCommandLine }).Ending = Refused
	},
	DirectoryIsGood: func(r *Record) { r.Verifications[0].Complaint = "damaged" },
}

func lastCall(r *Record, matches func(*Call) bool) *Call {
	for i := len(r.Calls) - 1; ; i-- {
		if call := &r.Calls[i]; call.Ending == Answered && matches(call) {
			return call
		}
	}
}

// lastDeposit returns a write that no other call repeats.
func lastDeposit(r *Record) *Call {
	return lastCall(r, func(c *Call) bool { return len(c.Ops) == 1 && c.Ops[0].Debit == registerBank })
}

// lastBalance returns a read that followed its caller's own acknowledged deposit, if the account is a register.
func lastBalance(r *Record, prefix string) *Call {
	return lastCall(r, func(read *Call) bool {
		deposited := func(c Call) bool {
			return c.Ending == Answered && c.Done < read.Sent && len(c.Ops) == 1 && c.Ops[0].Credit == read.BalanceOf
		}
		return strings.HasPrefix(read.BalanceOf, prefix) && (prefix != registerPrefix || slices.ContainsFunc(r.Calls, deposited))
	})
}

func finalPage(r *Record) *Page {
	return &r.Pages[slices.IndexFunc(r.Pages, func(p Page) bool { return p.Final && len(p.Entries) > 2 })]
}

func changeEntry(r *Record, position uint64, outcome string) {
	for _, page := range r.Pages {
		for i := range page.Entries {
			if page.Entries[i].Position == position {
				page.Entries[i].Outcome = outcome
			}
		}
	}
}

func executeADepositAgain(r *Record) {
	var end uint64
	for _, page := range r.Pages {
		for _, entry := range page.Entries {
			end = max(end, entry.Position)
		}
	}
	r.Calls = append(r.Calls, Call{Ops: []Op{{ID: "unused"}}, Ending: Refused}) // so that one more position is plausible
	again := Entry{Position: end + 1, Outcome: applied, Op: lastDeposit(r).Ops[0]}
	r.Pages = append(r.Pages, Page{From: end + 1, Done: time.Hour, Entries: []Entry{again}})
}

// prolong claims that a fault lasted while the cluster was in fact committing.
func prolong(r *Record, silence Rule) {
	r.Faults[slices.IndexFunc(r.Faults, func(f Fault) bool { return f.Silence == silence })].Undoing = time.Hour
}

// forbid claims that a write which is in the log was forbidden, and that its caller saw it fail.
func forbid(r *Record, rule Rule) {
	call := lastDeposit(r)
	call.Forbidden, call.Ending, call.Receipts = rule, Unknown, nil
}
