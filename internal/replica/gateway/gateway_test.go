package gateway

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

var tuning = flow.Tuning{}.WithDefaults()

// A fixture is a follower's gateway and its [Host]. The test plays the primary and the disk.
type fixture struct {
	*Gateway
	t        *testing.T
	now      time.Duration
	state    vsr.State
	forgets  bool // retain_ids is set
	sent     []Forward
	lookups  []func([]ledger.Receipt)
	searched [][]*ledger.Op // by each of those jobs
	claims   []ledger.Claim // of the latest call of Vouch
	vouched  []func([]byte)
}

type fakeHost struct{ f *fixture }

func (h fakeHost) Now() time.Duration     { return h.f.now }
func (h fakeHost) Applied() vsr.Index     { return 0 }
func (h fakeHost) DropsReceipts() bool    { return h.f.forgets }
func (h fakeHost) UnexecutedBytes() int64 { return 0 }
func (h fakeHost) WorkBytes() int64       { return 0 }
func (h fakeHost) Report(Usage)           {}
func (h fakeHost) Probe(string)           {}

func (h fakeHost) FirstRemembered() ledger.Position { return 10 }

func (h fakeHost) Vouch(claims []ledger.Claim, done func([]byte)) {
	h.f.claims, h.f.vouched = claims, append(h.f.vouched, done)
}

func (h fakeHost) Forward(m Forward, body [][]byte) {
	m.Body = bytes.Join(body, nil)
	h.f.sent = append(h.f.sent, m)
}

func (h fakeHost) LookUp(ops []*ledger.Op, done func([]ledger.Receipt)) {
	h.f.searched = append(h.f.searched, ops)
	h.f.lookups = append(h.f.lookups, done)
}

// executed is the last position that the fixture's replica has executed.
const executed = 100

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Minute}
	f.state.InTouch, f.state.View = true, 1
	f.Gateway = New(Config{ID: 7, Tuning: tuning}, fakeHost{f})
	return f
}

// An outcome is what a client has been told of a write.
type outcome struct {
	calls     int // of its callback
	positions []ledger.Position
	err       error
}

// prepare returns a write of some transfers, of which those at the given places may be old retries.
func prepare(count int, possible ...int) (w PreparedWrite) {
	w.Count = count
	for place := range count {
		op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{1, byte(place)}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
		w.Ops = op.Append(w.Ops)
		if slices.Contains(possible, place) {
			w.PossibleDuplicates = append(w.PossibleDuplicates, statemachine.PossibleDuplicate{Op: op, Place: place})
		}
	}
	return w
}

func receiptsAt(positions ...ledger.Position) (receipts []ledger.Receipt) {
	for _, p := range positions {
		receipts = append(receipts, ledger.Receipt{Position: p})
	}
	return receipts
}

func (f *fixture) submit(w PreparedWrite) *outcome {
	o := &outcome{}
	w.ArrivedAt = f.now
	f.Submit(f.now, w, func(receipts []ledger.Receipt, err error) {
		o.calls++
		o.err = err
		for _, receipt := range receipts {
			o.positions = append(o.positions, receipt.Position)
		}
	})
	return o
}

// forward returns the one batch that the gateway must have to send.
func (f *fixture) forward() Forward {
	f.t.Helper()
	f.sent = nil
	f.SendDue(f.now, &f.state, true)
	if len(f.sent) != 1 {
		f.t.Fatalf("%d batches were sent, want 1", len(f.sent))
	}
	return f.sent[0]
}

func (f *fixture) answer(m Forward, verdict Verdict, positions ...ledger.Position) {
	f.OnResult(f.now, &f.state, Result{Attempt: m.Attempt, Verdict: verdict, Receipts: receiptsAt(positions...)})
}

func (f *fixture) changeView() {
	f.state.View++
	f.OnNewView()
}

func (f *fixture) expect(o *outcome, err error, positions ...ledger.Position) {
	f.t.Helper()
	if o.calls != 1 || !errors.Is(o.err, err) || !slices.Equal(o.positions, positions) {
		f.t.Errorf("the client was told %+v, want %v at %v", *o, err, positions)
	}
}

// The first result waits behind entries, in a stream that the primary has since found congested.
func TestTheWaitOfAnOvertakenBatchRunsFromTheLaterBatch(t *testing.T) {
	f := newFixture(t)
	f.submit(prepare(1))
	f.forward()
	f.now += time.Second
	f.submit(prepare(1))
	second := f.forward()
	f.now += 10 * time.Millisecond
	if wait := f.WaitSinceOvertaken(f.now); wait != 1010*time.Millisecond {
		t.Errorf("before any answer, the wait is %v", wait)
	}
	f.answer(second, Committed, 102)
	if wait := f.WaitSinceOvertaken(f.now); wait != 10*time.Millisecond {
		t.Errorf("after the second answer, the wait is %v", wait)
	}
}

func TestWritesShareABatchAndGetTheirOwnReceipts(t *testing.T) {
	f := newFixture(t)
	first, second := f.submit(prepare(2)), f.submit(prepare(1))
	m := f.forward()
	f.answer(m, Committed, 101, 102, 103)
	f.answer(m, Committed, 101, 102, 103) // the network repeats it
	f.expect(first, nil, 101, 102)
	f.expect(second, nil, 103)
	if !f.Idle() || f.shares.LocalBytes() != 0 || f.Counters().Committed != 3 {
		t.Errorf("%d bytes are unanswered, and %d operations committed", f.shares.LocalBytes(), f.Counters().Committed)
	}
}

func TestARefusalIsDefiniteOnlyIfEveryAttemptWasAnswered(t *testing.T) {
	for firstAnswered, want := range map[bool]error{true: ErrOverloaded, false: ErrUnknown} {
		f := newFixture(t)
		o := f.submit(prepare(1))
		first := f.forward()
		if firstAnswered {
			f.answer(first, NotPrimary)
		}
		f.changeView()
		f.answer(f.forward(), Overloaded)
		f.expect(o, want)
	}
}

func TestARefusalOfAnEarlierAttemptIsIgnored(t *testing.T) {
	f := newFixture(t)
	o := f.submit(prepare(1))
	first := f.forward()
	f.OnReconnect()
	second := f.forward()
	f.answer(first, Overloaded)
	f.answer(second, Committed, 101)
	f.expect(o, nil, 101)
}

func TestLosingThePrimaryRefusesOnlyWhatWasNotSent(t *testing.T) {
	f := newFixture(t)
	sent := f.submit(prepare(1))
	f.forward()
	unsent := f.submit(prepare(1))
	f.state.InTouch = false
	f.Tick(f.now, &f.state, Route{Lost: true})
	f.expect(sent, ErrUnknown)
	f.expect(unsent, ErrNotReady)
}

func TestAFullGatewayRefusesAtOnce(t *testing.T) {
	f := newFixture(t)
	for f.shares.Admits(0, 0, 1) {
		f.submit(prepare(100))
	}
	f.expect(f.submit(prepare(1)), ErrOverloaded)
	if !f.RecentlyShed(f.now) || f.RecentlyShed(f.now+tuning.OverloadHold) {
		t.Errorf("the overload does not last for %v", tuning.OverloadHold)
	}
}

func TestThePrecheckAnswersOnlyRetriesFromSinceOn(t *testing.T) {
	f := newFixture(t)
	w := prepare(4, 0, 1, 2)
	w.SetSince(10)
	o := f.submit(w)
	f.StartPrecheck(f.now)
	f.lookups[0](receiptsAt(9, 10, 0)) // too old to rely on, found, and not found
	f.answer(f.forward(), Committed, 101, 102, 103)
	f.expect(o, nil, 101, 10, 102, 103)
}

func TestAStalledPrecheckLetsAFewThroughAndRefusesTheRest(t *testing.T) {
	f := newFixture(t)
	var last *outcome
	for range 1000 {
		last = f.submit(prepare(1, 0))
	}
	f.StartPrecheck(f.now)
	f.now += tuning.PrecheckStall + 1
	f.Tick(f.now, &f.state, Route{})
	f.expect(last, ErrOverloaded)
	want := stalledLookupsPerTick * int(tuning.PrecheckStall/tuning.Tick)
	if got := f.forward().Count; got != want {
		t.Errorf("%d operations went on, want %d", got, want)
	}
	f.lookups[0](make([]ledger.Receipt, lookupsPerJob)) // the late result must find nothing to release
}

// Status takes an answered write as proof that the cluster has not stalled.
func TestACheckpointIsNoAnsweredWrite(t *testing.T) {
	f := newFixture(t)
	answer := errors.New("there was no answer")
	f.SubmitEntry(vsr.KindCheckpoint, nil, func(err error) { answer = err })
	f.answer(f.forward(), Committed)
	if answer != nil || f.AnsweredWrite() {
		t.Errorf("the checkpoint got %v, and counts as a write: %v", answer, f.AnsweredWrite())
	}
	f.submit(prepare(1))
	f.answer(f.forward(), Committed, executed+1)
	if !f.AnsweredWrite() {
		t.Error("a transfer does not count")
	}
}
