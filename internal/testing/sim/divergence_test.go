package sim

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// playLines plays some lines of a script.
func (s *script) playLines(lines ...string) {
	for _, line := range lines {
		s.where = line
		s.play(strings.Fields(line))
	}
}

// flipInMachine flips one bit of a number in the store's state machine, and tells the oracle. It changes the
// check word to match, as a wrong computation would, so only peers can find the fault.
func (p *process) flipInMachine(path string, bit int) {
	v := reflect.ValueOf(p.replica.Store()).Elem().FieldByName("state")
	*(*uint64)(v.FieldByName("scheduleCheck").Addr().UnsafePointer()) ^= 1 << bit
	for name := range strings.SplitSeq(path, ".") {
		v = reflect.Indirect(v).FieldByName(name)
	}
	*(*uint64)(v.Addr().UnsafePointer()) ^= 1 << bit
	p.corruption = memoryCorruption{undetected: true, wrong: true}
	p.disk.memoryEverCorrupted, p.w.memoryEverCorrupted = true, true
}

// runHungJob lets the first job of a hung lane read the store now. Its result waits for the lane.
func (p *process) runHungJob(lane work.Lane) {
	jobs := p.lanes[lane].jobs
	result := jobs[0]()
	jobs[0] = func() func() { return result }
}

// The oracle checks every answer. Two accounts are all there is, so the fault is in one of them.
func TestAFlippedBitInAnAccountGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"balance", "terms", "table"} {
		for _, first := range []string{"read", "write"} {
			t.Run(target+"/"+first, func(t *testing.T) {
				s := &script{t: t}
				s.playLines("cluster 5")
				primary, ids := s.process("0"), []ledger.ID{s.newID(), s.newID()}
				finish := func(r *request) { s.runUntil(10*election, func() bool { return r.ended }) }
				var transfers []*operation
				for i, id := range ids { // with no overdraft
					finish(s.write(primary, s.clients.operation(ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'E', 'U', 'R'}})))
					transfers = append(transfers, s.clients.operation(ledger.Op{Kind: ledger.Transfer, ID: s.newID(), Debit: id, Credit: ids[1-i], Amount: int64(1 + i)}))
				}
				s.playLines("wait 3", "corrupt 0 "+target)
				if first == "read" {
					finish(s.read(primary, replica.Query{Accounts: ids}))
				}
				finish(s.write(primary, transfers...))
				s.playLines("expect reached diverged replica is repaired", "heal")
			})
		}
	}
}

func TestAFlippedBitInTheScheduleIsFoundBeforeAnEntryIsExecuted(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "wait 1", "hold marks Beacon all -> 1", "corrupt 1 schedule", "write x at 0",
		"expect reached replica finds that it has diverged", "lift marks", "heal")
}

func TestLookupThatSpansARepairIsRefused(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "load 20 at 0", "wait 1")
	p := s.process("1")
	p.hang(work.Lookup)
	var answer replica.Answer
	var err error
	p.input(func() {
		p.replica.Read(replica.Query{Operations: []ledger.ID{s.writes["w"].ID}}, func(a replica.Answer, e error) { answer, err = a, e })
	})
	s.playLines("wait 1", "corrupt 1 balance")
	s.runUntil(livenessTimeout, func() bool { return p.replica.Store().Last() == 0 })
	p.runHungJob(work.Lookup)
	s.playLines("expect ready 1")
	p.unhang(work.Lookup)
	s.playLines("wait 1")
	if !errors.Is(err, replica.ErrNotReady) {
		t.Fatalf("a look-up in the rolled-back store was answered with %+v, %v", answer, err)
	}
}

func TestRetryThatSpansARepairGetsTheRightReceipt(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "wait 1")
	p := s.process("1")
	p.hang(work.Precheck)
	p.flipInMachine("settings.MaxAccounts", 0) // so this replica alone declines to open x
	s.playLines("hold marks Beacon all -> 1", "write x at 0")
	s.runUntil(livenessTimeout, func() bool { return p.replica.Store().Last() == 2 })
	s.runFor(election / 2)
	op := s.writes["x"].Op
	var receipts []ledger.Receipt
	var err error
	p.input(func() {
		write := replica.Write{Ops: op.Append(nil), Count: 1}
		p.replica.Submit(&gateway.PreparedWrite{Write: write, ArrivedAt: p.Now(), PossibleDuplicates: []statemachine.PossibleDuplicate{{Op: op}}},
			func(r []ledger.Receipt, e error) { receipts, err = r, e })
	})
	s.runUntil(livenessTimeout, func() bool { return len(p.lanes[work.Precheck].jobs) > 0 })
	p.runHungJob(work.Precheck)
	// A retry waits for half an election timeout. The simulator's is shorter than a repair, and a real one need not be.
	began := reflect.ValueOf(p.replica).Elem().FieldByName("gateway").Elem().FieldByName("precheck").FieldByName("mainJob").Elem().FieldByName("startedAt")
	*(*time.Duration)(began.Addr().UnsafePointer()) += livenessTimeout
	s.playLines("lift marks", "expect probe diverged replica is repaired")
	p.unhang(work.Precheck)
	s.playLines("wait 2")
	if err != nil || len(receipts) != 1 || receipts[0].Outcome == ledger.TooManyAccounts {
		t.Fatalf("the retry was answered with %+v, %v", receipts, err)
	}
}

func TestReadersOutsideTheLoopDistrustARolledBackStore(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "load 20 at 0", "wait 1", "corrupt 1 balance")
	r := s.process("1").replica
	next := r.Store().State().Settings
	next.RetainAge = time.Millisecond
	s.runUntil(livenessTimeout, func() bool { return r.Store().Last() == 0 })
	if records, err := r.History().Records(1, 0); !errors.Is(err, replica.ErrNotReady) {
		t.Errorf("a page of the log was answered with %v, %v", records, err)
	}
	if impact := r.History().RetentionImpact(next); !impact.Shortens {
		t.Errorf("a change that deletes history needs no confirmation: %+v", impact)
	}
	s.playLines("expect ready 1")
	if records, err := r.History().Records(1, 0); err != nil || len(records) == 0 {
		t.Errorf("after the repair, a page of the log was answered with %v, %v", records, err)
	}
}

// The right state has no checkpoint where the wrong one made one, and no later write brings any.
func TestCorruptScheduleThatCheckpointsEarlyIsRepaired(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "wait 1", "hold marks Beacon all -> 1")
	s.process("1").flipInMachine("entryBytes", 40)
	s.playLines("write x at 0", "wait 1", "lift marks", "expect probe diverged replica is repaired")
}

func TestCorruptScheduleIsRepaired(t *testing.T) {
	t.Parallel()
	for path, bit := range map[string]int{
		"entryBytes": 63, "checkpointAge": 50, "history.sealedBytes": 40, "settings.CheckpointBytes": 40, "settings.RetainBytes": 40,
	} {
		t.Run(path, func(t *testing.T) {
			s := &script{t: t}
			s.playLines("cluster 5 tiny unexpiring", "write w at 0", "load 20 at 0", "wait 1")
			s.process("0").flipInMachine(path, bit)
			s.playLines("write x at 0", "expect reached diverged replica is repaired", "heal")
		})
	}
}
