package legacy

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// Stages execute the operations of the frozen versions, a group of consecutive entries at a time. Each stage is a pass over the operations.
//
//	stages.go       [Stages.Add]: the entries' plans ──► a list of operations
//	deduplicate.go  [Stages.Deduplicate]: which operations are repeats within the group, or are refused
//	decide.go       [Stages.Execute]: one entry's expiries, receipts and changes to the accounts, and then its records
//
// The state machine searches history for the ids beforehand, and ends each entry afterwards. The zero value is an empty group.
type Stages struct {
	known ledger.Directory // the accounts that were open before the group
	ends  []int            // of each entry's operations

	// These have an element for each operation.
	ops       []ledger.Op
	named     []ledger.Parties // zero unless the operation has the short form
	writers   []ledger.WriterRef
	receipts  []ledger.Receipt  // zero if the operation may be new; Execute fills those in
	firstCopy []int32           // index of the group's first unanswered operation with the same id; usually its own
	resolved  []ledger.Resolved // Execute sets these

	// These are working memory.
	table     []int32 // findRepeats's hash table: an operation's index plus one, or zero
	lookahead ledger.Lookahead
	decision  ledger.Decision
	verdict   ledger.Verdict
	results
}

// A State is the replicated state, as far as the stages need more than the accounts.
type State interface {
	// RefuseIfClosed gives an operation the outcome "id expired" if its id is dated in a closed second, unless its receipt so far takes precedence.
	RefuseIfClosed(op *ledger.Op, receipt *ledger.Receipt)
	// MayHaveLost reports whether an id that has run may have left no trace in history.
	MayHaveLost(id ledger.ID) bool
	// AddToHash adds a word to the running hash.
	AddToHash(word uint64)
	// AppendRecord adds a record to history, and returns a hash of its bytes.
	AppendRecord(op *ledger.Op, v *ledger.Verdict) (digest uint64)
	// MakeCut takes the snapshot for a cut that has just been applied, and updates the context.
	MakeCut(id ledger.ID, c *ledger.Context)
	// ReportLostHold says that memory is corrupt, since a hold that is due can't be ended.
	ReportLostHold()
}

// Reset starts a group, given the accounts that are open. It lets go of the last group's entries.
func (g *Stages) Reset(known ledger.Directory) {
	g.Truncate(0)
	g.known, g.receipts = known, nil
}

// Len returns the number of entries in the group.
func (g *Stages) Len() int { return len(g.ends) }

// span returns the indexes of the operations of the group's n-th entry.
func (g *Stages) span(n int) (from, to int) {
	if n > 0 {
		from = g.ends[n-1]
	}
	return from, g.ends[n]
}

// Truncate keeps only the group's first few entries.
func (g *Stages) Truncate(entries int) {
	count := 0
	if entries > 0 {
		count = g.ends[entries-1]
	}
	g.ends, g.named = g.ends[:entries], g.named[:count]
	g.ops, g.writers = slices.Delete(g.ops, count, len(g.ops)), slices.Delete(g.writers, count, len(g.writers))
}

// Add appends an entry to the group, given the rules of its version. It reports false if the
// entry must begin a group of its own, because it may name an account that this group opens.
func (g *Stages) Add(plan *ledger.Plan, rules *Rules) (added bool, err error) {
	from := len(g.ops)
	g.ops, g.ends = slices.Grow(g.ops, plan.Len())[:from+plan.Len()], append(g.ends, from+plan.Len())
	added = true
	for i := range plan.Len() {
		op, writer := &g.ops[from+i], plan.Writer(i)
		named := plan.Op(i, op)
		g.named, g.writers = append(g.named, named), append(g.writers, writer)
		added = added && (g.Len() == 1 || g.known.Holds(named))
		switch {
		case op.Kind.NeedsVersion7() || op.NamesParty():
			err = errors.New("the entry has a kind of operation that came after cluster version 6")
		case !rules.Payments && (op.Kind > ledger.Transfer || writer != ledger.WriterRef{}):
			err = errors.New("a cluster version before 5 has only openings and transfers, and no writers")
		}
	}
	if !added {
		g.Truncate(g.Len() - 1)
	}
	return added, err
}

// expanded returns a copy of operation i with its accounts' ids filled in.
func (g *Stages) expanded(i int) *ledger.Op {
	op := g.ops[i]
	g.known.Expand(&op, g.named[i])
	return &op
}

func resize[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }
