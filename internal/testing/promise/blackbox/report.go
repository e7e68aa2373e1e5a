package blackbox

import "fmt"

// A Rule is one statement that [Check] tests. promises.toml refers to the rules by these names.
type Rule string

// The rules.
const (
	ReceiptsHold    Rule = "every receipt matches the log"
	FinalLogsReach  Rule = "every final log reaches the last position seen"
	ExpiryIsDue     Rule = "history expires no sooner than its retention"
	ReadersAgree    Rule = "readers agree on every position"
	PagesAreWhole   Rule = "pages have no gaps"
	WritesInOrder   Rule = "no position is seen before its operation is sent"
	ReadsAreFresh   Rule = "reads reflect every earlier response"
	ReadsMatch      Rule = "reads match the model"
	Linearizable    Rule = "deposits and balances are linearizable"
	IDsRunOnce      Rule = "an id runs once within the window"
	CallsRunOnce    Rule = "a call explains at most one execution"
	RefusalsHold    Rule = "refused calls are not in the log"
	BatchesInOrder  Rule = "batches keep their order"
	OutcomesMatch   Rule = "outcomes match the model"
	LimitHolds      Rule = "openings are refused at the limit and not before"
	BlankIsSilent   Rule = "a blank or old disk completes no quorum"
	MinorityIsMute  Rule = "a minority answers nothing"
	WritesResume    Rule = "writes never stop for ten seconds while a quorum is healthy"
	VotesReturn     Rule = "every replica votes again after each fault"
	RolesHold       Rule = "a call without the role fails and commits nothing"
	InvalidIsVoid   Rule = "an invalid batch fails and commits nothing"
	RevocationHolds Rule = "a call with a revoked certificate fails and commits nothing"
	ExitStatusHolds Rule = "the exit status of ledgerlog transfer matches the log"
	DirectoryIsGood Rule = "a stopped replica passes ledgerlog verify"
)

// Rules lists every rule.
var Rules = []Rule{
	ReceiptsHold, FinalLogsReach, ExpiryIsDue, ReadersAgree, PagesAreWhole, WritesInOrder, ReadsAreFresh, ReadsMatch,
	Linearizable, IDsRunOnce, CallsRunOnce, RefusalsHold, BatchesInOrder, OutcomesMatch, LimitHolds,
	BlankIsSilent, MinorityIsMute, WritesResume, VotesReturn, RolesHold, InvalidIsVoid, RevocationHolds, ExitStatusHolds, DirectoryIsGood,
}

// A Report is the verdict on a run. Its JSON form is a subset of the lab's report.
type Report struct {
	Passed       bool        `json:"passed"`
	Acknowledged int64       `json:"acknowledged"` // operations
	Violations   []Violation `json:"violations"`   // the first few of each rule
	Failures     []string    `json:"failures"`     // reasons why the run is inconclusive
	Coverage     []*Coverage `json:"coverage"`
}

// A Violation is one instance of a broken rule.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Detail string `json:"detail"`
}

// Coverage counts the items to which a rule was applied, and those that broke it.
type Coverage struct {
	Rule    Rule  `json:"rule"`
	Checked int64 `json:"checked"`
	Failed  int64 `json:"failed"`
}

const examplesPerRule = 5

// count notes that a rule was applied to one more item.
func (c *checker) count(rule Rule) { c.coverage[rule].Checked++ }

// violate notes that an item broke a rule.
func (c *checker) violate(rule Rule, format string, args ...any) {
	c.coverage[rule].Failed++
	if c.coverage[rule].Failed <= examplesPerRule {
		c.report.Violations = append(c.report.Violations, Violation{rule, fmt.Sprintf(format, args...)})
	}
}

// inconclusive notes that part of the record could not be checked.
func (c *checker) inconclusive(format string, args ...any) {
	c.report.Failures = append(c.report.Failures, fmt.Sprintf(format, args...))
}
