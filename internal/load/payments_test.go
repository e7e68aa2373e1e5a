package load

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/testing/checker"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A plant changes some calls or records of a sound recording. The checker must then report a rule.
type plant struct {
	name, rule string
	call       func(*recording.Call)
	record     func(*recording.Record)
}

func (p plant) check(t *testing.T, sound *recording.Recording, soundDir string) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(soundDir)))
	var d recording.Decoder
	for _, trace := range sound.Traces {
		must(t, os.Remove(filepath.Join(dir, trace.Name+".trace")))
		out, err := recording.NewRecorder(dir, trace.Witness)
		must(t, err)
		for _, b := range trace.Blocks {
			switch b.Kind {
			case recording.CallsBlock:
				must(t, d.Calls(b, func(c *recording.Call) { p.call(c); out.Call(c) }))
			case recording.PagesBlock:
				must(t, d.Pages(b, func(page *recording.Page) {
					for i := range page.Records {
						p.record(&page.Records[i])
					}
					out.Page(page)
				}))
			default:
				must(t, d.Statements(b, out.Statement))
			}
		}
		must(t, out.Close())
	}
	report, err := checker.Check(dir)
	must(t, err)
	found := slices.ContainsFunc(report.Violations, func(v checker.Violation) bool { return strings.Contains(v.Rule, p.rule) })
	if found != (p.rule != "") {
		t.Errorf("%s: want a violation of %q, got %v", p.name, p.rule, report.Violations)
	}
}

func paymentPlants(script *recording.Script) []plant {
	inCalls := func(name, rule string, kind recording.CallKind, change func(*recording.Call)) plant {
		return plant{name, rule, func(c *recording.Call) {
			if c.Kind == kind {
				change(c)
			}
		}, func(*recording.Record) {}}
	}
	// inLog makes the same change in every receipt and every record, so that only the replay can find it.
	inLog := func(name string, change func(recording.Kind, *recording.Record)) plant {
		return plant{name, "outcomes match", func(c *recording.Call) {
			if r := c.Record(); c.Outcome.Recordable() {
				change(script.Kind(c.Subject), &r)
				c.Outcome, c.Declined = r.Outcome, r.Declined
			}
		}, func(r *recording.Record) { change(script.Kind(r.Operation), r) }}
	}
	return []plant{
		inCalls("no change", "", recording.Write, func(*recording.Call) {}),
		inCalls("an ended hold reads as open", "a hold is read", recording.GetHold, func(c *recording.Call) { c.Sum += recording.Sum(c.End) }),
		inCalls("a hold is missing", "a hold is read", recording.GetHold, func(c *recording.Call) { c.Position, c.End, c.Sum = 0, 0, 0 }),
		inCalls("a cut differs", "a cut and its digest", recording.ReadCut, func(c *recording.Call) { c.Sum++ }),
		inCalls("a cut is missing", "a cut and its digest", recording.ReadCut, func(c *recording.Call) { c.Found = false }),
		inCalls("nothing is held", "balances match", recording.ReadBalance, func(c *recording.Call) { c.Sum = 0 }),
		inCalls("a receipt names no account", "acknowledged write", recording.Write, func(c *recording.Call) { c.Declined = 0 }),
		inLog("a hold ends twice", func(kind recording.Kind, r *recording.Record) {
			if kind == recording.Void {
				r.Outcome = recording.Applied
			}
		}),
		inLog("a limit is passed", func(kind recording.Kind, r *recording.Record) {
			if kind != recording.Transfer && r.Outcome == recording.InsufficientFunds {
				r.Outcome, r.Declined = recording.Applied, 0
			}
		}),
		inLog("a capture exceeds its hold", func(_ recording.Kind, r *recording.Record) {
			if r.Outcome == recording.Outcome(client.ExceedsHold) {
				r.Outcome = recording.Applied
			}
		}),
		inLog("a false condition is passed over", func(_ recording.Kind, r *recording.Record) {
			if r.Outcome == recording.Outcome(client.ConditionFailed) {
				r.Outcome, r.Declined = recording.Applied, 0
			}
		}),
		inLog("a hold expires early", func(kind recording.Kind, r *recording.Record) {
			if kind == recording.Expiry {
				r.Time = script.Shape.Pace.Began
			}
		}),
	}
}

func TestHoldsAreNotOverdueBecauseTheLoadStartedSlowly(t *testing.T) {
	b := found(t)
	b.Plan.Workload.Payments = recording.Payments{Holds: 0.5, Legs: 1, HoldSeconds: 1.5}
	b.Plan.RecordingDir = t.TempDir()
	result, err := b.Run(t.Context())
	must(t, err)
	recorded, err := recording.Open(b.Plan.RecordingDir)
	must(t, err)
	defer recorded.Close()
	sinceLoadBegan := time.Duration(recording.Now() - recorded.Meta.Shape.Pace.Began)
	if early := sinceLoadBegan - time.Since(result.Began); early > 0 {
		t.Errorf("the deadlines of holds count from %v before the load began", early)
	}
}

func TestPaymentsPassAndEachPlantedViolationIsFound(t *testing.T) {
	b := found(t)
	w := &b.Plan.Workload
	w.Duration.Duration *= 3
	w.Payments = recording.Payments{
		Transactions: 0.3, Holds: 0.5, Amendments: 0.03, Legs: 3, Voided: 0.2, Abandoned: 0.2, Contested: 0.2,
		HoldSeconds: 1.5, ResolveSeconds: 0.05, CutSeconds: 0.5, Adjusted: 0.5, Guarded: 0.3,
	}
	b.Plan.CertificateName, b.Plan.RecordingDir = "admin", t.TempDir()
	_, err := b.Run(t.Context())
	must(t, err)
	sound, err := recording.Open(b.Plan.RecordingDir)
	must(t, err)
	defer sound.Close()
	for _, p := range paymentPlants(recording.NewScript(sound.Meta.Shape)) {
		p.check(t, sound, b.Plan.RecordingDir)
	}
}

// Other clients of a shared ledger send kinds of operation that the load does not.
func TestEveryOutcomeThatTheLogHoldsIsRecordable(t *testing.T) {
	unrecorded := []pb.Outcome{pb.Outcome_OUTCOME_UNSPECIFIED, pb.Outcome_OUTCOME_ID_CONFLICT, pb.Outcome_OUTCOME_ID_EXPIRED, pb.Outcome_OUTCOME_ID_IN_DOUBT}
	for number, name := range pb.Outcome_name {
		if recording.Outcome(number).Recordable() == slices.Contains(unrecorded, pb.Outcome(number)) {
			t.Errorf("Recordable is wrong about %s", name)
		}
	}
}
