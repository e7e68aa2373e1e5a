package statemachine

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A failure prints its seed. With rapid's own defaults, each mutant would also take half a minute, and leave a file in the source tree.
func init() {
	_ = flag.Set("rapid.nofailfile", "true")
	_ = flag.Set("rapid.shrinktime", "2s")
}

// paymentAccounts is how many account ids the property draws from. The last is never opened at the start.
const paymentAccounts = 6

// A paymentsRun holds one machine against the model, entry by entry. A second machine executes the same log in
// other groups, through crashes and wipes, and must reach the same bytes.
type paymentsRun struct {
	t       *rapid.T
	model   paymentsModel
	log     *chain
	entries []*vsr.Entry
	sent    []ledger.Op
	views   map[ledger.Position][]ledger.Account // after each entry
	options Options
	reached map[string]int

	steady, shaken *Machine
	disk           *memfs.FS // of the shaken machine
}

func TestPaymentsFollowTheModel(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	property := func(t *rapid.T) {
		r := newPaymentsRun(t, reached)
		for range rapid.IntRange(10, 80).Draw(t, "entries") {
			r.commit()
			r.compareReads(r.steady)
			if oneOf(t, 0, 1, 2, 3, 4) == 4 {
				r.shake()
			}
		}
		r.append(r.log.next(vsr.KindCheckpoint, nil))
		r.shake()
		if got, want := r.shaken.State().Checkpoint, r.steady.State().Checkpoint; got != want {
			t.Fatalf("the checkpoints differ: %v and %v", got, want)
		}
		if report := must(Verify(r.disk.Clone())); len(report.Problems) > 0 || report.Replayed != (r.model.firstRecord == 1) {
			t.Fatalf("verify replayed: %t, and found %q", report.Replayed, report.Problems)
		}
	}
	for range 5 { // the rarest outcome comes in about one log of twenty
		rapid.Check(t, property)
	}
	for outcome := ledger.Applied; outcome < ledger.TooManyCuts; outcome++ {
		if reached[outcome.String()] == 0 && !slices.Contains([]ledger.Outcome{ledger.AccountExists, ledger.TooManyAccounts, ledger.IDExpired}, outcome) {
			t.Errorf("no operation had the outcome %v", outcome)
		}
	}
	t.Log(reached)
}

func oneOf[T any](t *rapid.T, values ...T) T { return rapid.SampledFrom(values).Draw(t, "") }

func newPaymentsRun(t *rapid.T, reached map[string]int) *paymentsRun {
	r := &paymentsRun{t: t, log: newDatedChain(5), disk: memfs.New(), options: tiny, reached: reached, views: map[ledger.Position][]ledger.Account{}}
	r.options.Thresholds.PartRows = oneOf(t, 2, 100)
	r.steady, r.shaken = open(t, memfs.New(), r.options), open(t, r.disk, r.options)
	settings := Settings{SegmentBytes: 512, ChunkBytes: 128, CheckpointBytes: oneOf[int64](t, 1<<20, 2000), MaxHolds: oneOf[int64](t, 50, 2)}
	settings.RetainBytes = oneOf[int64](t, 0, 600)
	if settings.RetainBytes > 0 {
		settings.RetainIDs = oneOf(t, MinRetainIDs, 0)
	}
	r.model.maxHolds = int(settings.MaxHolds)
	r.append(r.log.next(vsr.KindFounding, settings.Encode()))
	return r
}

func (r *paymentsRun) account() ledger.ID {
	return numbered(oneOf[uint64](r.t, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 4, 5, 3))
}

func (r *paymentsRun) overdraft() int64 {
	return oneOf[int64](r.t, ledger.Unlimited, 20, 0, math.MaxInt64)
}

func (r *paymentsRun) leg() ledger.Leg {
	leg := ledger.Leg{Debit: r.account(), Credit: r.account(), Amount: oneOf[int64](r.t, 1, 5, 10, 20, 1<<62, math.MaxInt64)}
	for tries := 0; leg.Debit == leg.Credit && tries < 2; tries++ {
		leg.Credit = r.account()
	}
	return leg
}

// holdID draws an open hold, a hold that may have ended, or an id of another kind.
func (r *paymentsRun) holdID() ledger.ID {
	ids := []ledger.ID{numbered(0)}
	for _, record := range slices.Concat(r.model.records, r.model.holds) {
		if record.Op.IsHold() && record.Outcome == ledger.Applied {
			ids = append(ids, record.Op.ID)
		}
	}
	slices.Reverse(ids)
	return oneOf(r.t, ids...)
}

func (r *paymentsRun) operation(now int64) ledger.Op {
	t, n := r.t, uint64(len(r.sent))
	if n < paymentAccounts-1 {
		return ledger.Op{Kind: ledger.OpenAccount, ID: numbered(n), Currency: ledger.Currency{'E' + byte(n/4), 'U', 'R'}, Overdraft: r.overdraft()}
	}
	id, memo := numbered(n+1), oneOf(t, nil, []byte("memo"), nil, make([]byte, 200))
	switch rapid.IntRange(0, 11).Draw(t, "id") {
	case 8:
		id = r.holdID()
	case 9:
		id = ledger.EndingKey(ledger.ScopedID{ID: r.holdID()})
	case 10, 11:
		return oneOf(t, r.sent...)
	}
	switch kind := oneOf(t, "hold", "resolve", "transfer", "transaction", "amend", "hold", "resolve", "amend", "cut", "transfer"); kind {
	case "transfer":
		leg := r.leg()
		return ledger.Op{Kind: ledger.Transfer, ID: id, Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Memo: memo}
	case "hold", "transaction":
		terms := ledger.TransactionTerms{Memo: memo, Reference: oneOf(t, "", "é"), RefersTo: oneOf(t, ledger.ID{}, id)}
		for range oneOf(t, 1, 2, 1, 3, 0, 10, 2) {
			terms.Legs = append(terms.Legs, r.leg())
		}
		if kind == "hold" {
			terms.Expires = now + oneOf(t, int64(year), 2000, 5000, 4001, 0, int64(year))
		}
		return must(ledger.NewTransaction(id, terms))
	case "resolve":
		return must(ledger.NewResolve(numbered(n+1), ledger.ResolveTerms{Hold: r.holdID(), Action: oneOf(t, ledger.Post, ledger.Void), Memo: memo}))
	case "amend":
		terms := oneOf(t, []ledger.AmendTerms{
			{Overdraft: new(r.overdraft())}, {DebitsBlocked: new(false), CreditsBlocked: new(false)}, {DebitsBlocked: new(true)}, {Close: true}, {CreditsBlocked: new(true)},
		}...)
		terms.Account, terms.IfVersion, terms.Memo = r.account(), oneOf(t, nil, nil, new(uint64(0)), new(uint64(1))), memo
		return must(ledger.NewAmend(id, terms))
	}
	return ledger.Op{Kind: ledger.Cut, ID: id}
}

// commit draws an entry of a few requests, and compares its receipts.
func (r *paymentsRun) commit() {
	t, m := r.t, &r.model
	r.log.wait(oneOf(t, 0, 0, 0, time.Minute, 25*time.Hour))
	now, open := r.log.head.Time+1000, m.holds
	m.expire(now)
	var body []byte
	var want []ledger.Receipt
	for range oneOf(t, 1, 2, 0) {
		var request []byte
		writer := oneOf(t, ledger.Writer{Name: "ann"}, ledger.Writer{}, ledger.Writer{Name: "ann", Admin: true},
			ledger.Writer{Name: "ann", Front: "front-1"}, ledger.Writer{Name: fmt.Sprint("bank-", len(r.sent))})
		for range oneOf(t, 3, 1, 6) {
			op := r.operation(now)
			r.sent, request, want = append(r.sent, op), op.Append(request), append(want, m.submit(op, writer, now, open))
		}
		gateway := oneOf(t, r.steady, r.shaken) // the shaken machine is behind, and knows fewer ordinals
		directory := gateway.snapshot.Load().accounts
		shortened := gateway.ShortenRequest(ledger.RequestOf(request, 0), directory.Sign(writer, oneOf(t, gateway.Last(), 0)))
		short, sum := shortened.Ops, shortened.Checksum
		if sum != ledger.ChecksumOf(short) {
			t.Fatal("the short form is not the request")
		}
		body = append(body, short...)
	}
	if got := r.append(r.log.next(vsr.KindOperations, body)); !slices.Equal(got, want) {
		t.Fatalf("the receipts are\n%v, want\n%v", got, want)
	}
	for _, receipt := range want {
		r.reached[receipt.Outcome.String()]++
	}
}

func (r *paymentsRun) append(e *vsr.Entry) []ledger.Receipt {
	r.entries = append(r.entries, e)
	receipts := applyAll(r.t, r.steady, e)
	m, snap := &r.model, r.steady.snapshot.Load()
	m.oldest, m.firstRecord, m.forgottenThrough = snap.history.Oldest(), snap.history.FirstRecord(), snap.spent.forgottenThrough
	r.views[m.next()-1] = m.view()
	return receipts
}

func readPaymentAccounts(s *Machine) (accounts []ledger.Account, at ledger.Position, err error) {
	var ids []ledger.ID
	for n := range uint64(paymentAccounts) {
		ids = append(ids, numbered(n))
	}
	found, at, err := s.Accounts(ids)
	for _, a := range found {
		if a != nil {
			accounts = append(accounts, *a)
		}
	}
	return accounts, at, err
}

// checkAccounts requires that a read shows the state after some whole entry, in which money is conserved and no limit is passed.
func (r *paymentsRun) checkAccounts(accounts []ledger.Account, at ledger.Position) {
	if want, ok := r.views[at]; !ok || !slices.Equal(accounts, want) {
		r.t.Fatalf("at position %d the accounts are\n%+v, want\n%+v", at, accounts, want)
	}
	sum := new(big.Int)
	for _, a := range accounts {
		sum.Add(sum, big.NewInt(a.Balance))
		if a.Held < 0 || a.Version == 0 && a.Overdraft != ledger.Unlimited && a.Balance-a.Held < -a.Overdraft {
			r.t.Fatalf("account %+v is past its limit", a)
		}
	}
	if sum.Sign() != 0 {
		r.t.Fatalf("the balances sum to %v", sum)
	}
}

func (r *paymentsRun) requireEqual(what string, got, want any) {
	r.t.Helper()
	if !reflect.DeepEqual(got, want) {
		r.t.Fatalf("%s is\n%+v, want\n%+v", what, got, want)
	}
}

func (r *paymentsRun) compareReads(s *Machine) {
	m := &r.model
	accounts, at, err := readPaymentAccounts(s)
	check(r.t, err)
	r.requireEqual("the position", at, m.next()-1)
	r.checkAccounts(accounts, at)
	for from := max(m.oldest+20, at) - 20; from <= at; {
		for _, record := range must(s.Records(from, 1000)) {
			r.requireEqual("a record", record, m.records[from-1])
			from++
		}
	}
	id := r.holdID()
	holds, endings, _, err := s.Holds(ledger.Party(0).Scoped(id))
	check(r.t, err)
	hold, ending := m.firstUse(id, m.holds), m.ending(id)
	if hold != nil && hold.Position < m.oldest && !slices.ContainsFunc(m.holds, func(h ledger.Record) bool { return h.Op.ID == id }) {
		hold = &ledger.Record{Position: hold.Position, Time: hold.Time, Outcome: hold.Outcome, Op: ledger.Op{ID: id}}
	}
	if hold != nil && ending != nil && ending.Position < hold.Position {
		ending = nil
	}
	r.requireEqual("a hold", holds[0], hold)
	r.requireEqual("a hold's ending", endings[0], ending)
}

// readWholeCut joins the pages of a cut.
func readWholeCut(s *Machine, id ledger.ID, pageBytes int) (whole ledger.CutPage, err error) {
	for first := true; err == nil && (first || whole.Next != 0); first = false {
		holds, accounts := whole.OpenHolds, whole.Accounts
		whole, err = s.ReadCut(id, whole.Next, pageBytes)
		whole.OpenHolds, whole.Accounts = append(holds, whole.OpenHolds...), append(accounts, whole.Accounts...)
	}
	return whole, err
}

// compareStatements checks each account's filtered records against all that are retained.
func (r *paymentsRun) compareStatements(s *Machine) {
	for _, account := range r.model.accounts {
		var got, want []ledger.Record
		for from := r.model.oldest; from <= s.Last(); {
			records, next, err := s.RecordsOf(ledger.Selection{Account: account.ID}, from, min(from+6, s.Last()), 100)
			check(r.t, err)
			got, from = append(got, records...), next
		}
		for _, record := range r.model.records[r.model.oldest-1:] {
			if record.Names(account.ID) {
				want = append(want, record)
			}
		}
		r.requireEqual("a statement", got, want)
	}
}

func (r *paymentsRun) compareCuts(s *Machine) {
	seen := map[ledger.ID]bool{}
	byAdmins := 0
	for i, want := range slices.Backward(r.model.cuts) {
		if want.byAdmin {
			byAdmins++
		}
		lasts := want.byAdmin && byAdmins <= KeptCuts && s.state.rules().MarksLastingCuts
		got, err := readWholeCut(s, want.id, oneOf(r.t, 200, 0, 1<<20))
		switch {
		case seen[want.id]: // the id was forgotten, and named a later cut
		case i < len(r.model.cuts)-KeptCuts && !lasts:
			r.requireEqual("the error for an old cut", errors.Is(err, ErrNoCut), true)
		default:
			check(r.t, err)
			r.requireEqual("a cut", got, want.CutPage)
		}
		seen[want.id] = true
	}
}

// shake disturbs the second machine, and then has it catch up.
func (r *paymentsRun) shake() {
	t := r.t
	switch oneOf(t, "crash", "nothing", "roll back", "wipe") {
	case "crash":
		r.disk = r.disk.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "crash"), 0)))
		r.shaken = open(t, r.disk, r.options)
		check(t, r.shaken.SkipToBookmark(func(vsr.Point) bool { return true }))
		if state := r.shaken.State(); state.Applied.Index > state.Checkpoint.Base.Index {
			r.reached["bookmark"]++
		} else if r.shaken.state.unloaded != nil {
			t.Fatal("the records up to a bookmark could not be redone")
		}
	case "roll back":
		check(t, r.shaken.RollBack())
	case "wipe":
		r.disk = memfs.New()
		r.shaken = open(t, r.disk, r.options)
		if stored := r.steady.State().Checkpoint; stored.Base.Index > 0 {
			check(t, copyCheckpoint(t, r.steady, r.shaken))
			check(t, r.shaken.Install(stored))
		}
	}
	r.readDuring(r.catchUp)
	r.requireEqual("the state hash", r.shaken.State().Hash, r.steady.State().Hash)
	r.compareReads(r.shaken)
	r.compareCuts(r.shaken)
	r.compareStatements(r.shaken)
}

func (r *paymentsRun) catchUp() {
	for rest := r.entries[r.shaken.State().Applied.Index:]; len(rest) > 0; {
		count := min(oneOf(r.t, 100, 1, 3), len(rest))
		if oneOf(r.t, true, false) {
			r.shaken.QueuePrefetch(rest)
			check(r.t, r.shaken.Prefetch())
		}
		r.shaken.Bookmark()
		applyAll(r.t, r.shaken, rest[:count]...)
		rest = rest[count:]
	}
	settle(r.t, r.shaken)
}

// readDuring checks all that a reader sees of the second machine while some work runs.
func (r *paymentsRun) readDuring(work func()) {
	var reader sync.WaitGroup
	var checks []func()
	done, s := make(chan bool, 1), r.shaken
	reader.Go(func() {
		for len(done) == 0 && len(checks) < 300 {
			accounts, at, err := readPaymentAccounts(s)
			checks = append(checks, func() {
				check(r.t, err)
				r.checkAccounts(accounts, at)
			})
		}
	})
	work()
	done <- true
	reader.Wait()
	for _, each := range checks {
		each()
	}
}
