package readmodel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/testing/books"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func (w *world) generator(by role) generator { return generator{w.random, w.model, by} }

// fork returns a source for draws whose number depends on timing, and so must not change the world's later draws.
func (w *world) fork() *rand.Rand { return rand.New(rand.NewPCG(w.random.Uint64(), 0)) }

// writerAs returns a caller at a replica or at the front. Admins must write to replicas.
func (w *world) writerAs(by role) *caller {
	return w.caller(by, w.random.IntN(2) == 0 && by != admin)
}

// openAccounts opens one in euros for each space and one in dollars, and assigns them in the same batch. The last is closed at once.
func (w *world) openAccounts() {
	g := w.generator(admin)
	var ops []*pb.Operation
	var id string
	for i, party := range append(slices.Clone(spaces), pick(w.random, spaces)) {
		id = fmt.Sprintf("account-%d", len(w.model.accounts)+i)
		currency := map[bool]string{true: "EUR", false: "USD"}[i < len(spaces)]
		ops = append(ops, g.opening(id, currency, pick(w.random, []int64{books.Unlimited, 5000, 5000, 300})), g.assignment(id, party))
	}
	closing := &pb.Amend{Id: g.id(), Account: id, Close: true}
	w.write(w.writerAs(admin), append(ops, &pb.Operation{Kind: &pb.Operation_Amend{Amend: closing}}))
}

// trade sends random batches as every role that writes. It returns once the log stands still.
func (w *world) trade(batches int) {
	for range batches {
		g := w.generator(pick(w.random, []role{admin, admin, writer, writer, writer, roles[3], roles[4], roles[5]}))
		ops := make([]*pb.Operation, 1+w.random.IntN(4))
		for i := range ops {
			ops[i] = g.operation()
		}
		w.write(w.writerAs(g.by), ops)
	}
	g := w.generator(admin)
	w.write(w.writerAs(admin), []*pb.Operation{g.assign(), g.cut()})
	w.write(w.writerAs(writer), w.generator(writer).lapsingHolds())
	w.caller(admin, false).await("the expiry of holds", func(context.Context) error {
		w.catchUp(w.sentRecord)
		for _, h := range w.model.openHolds() {
			if deadline := cmp.Or(w.model.asOpenHold(h).Remainder.GetExpires(), transactionOf(h.Operation).Hold.Expires); time.Until(deadline.AsTime()) < 24*time.Hour {
				return errors.New("a hold is still open")
			}
		}
		return nil
	})
}

func keyOf(op *pb.Operation, party uint32) books.ID { return new(bookedOp(op, party)).Key() }

// write sends operations, enters their records into the model, and checks their receipts.
func (w *world) write(c *caller, ops []*pb.Operation) {
	for _, op := range slices.Backward(ops) { // of two with one id, the first runs
		sent := &pb.Record{Operation: op, Writer: c.name}
		if c.front != "" {
			sent.Front = &c.front
		}
		if c.party != 0 {
			sent.Party = &c.party
		}
		w.sent[keyOf(op, c.party)] = sent
	}
	before := w.model.end()
	receipts := mustCall(c, c.Submit, &pb.SubmitRequest{Operations: ops, AcceptsExpired: true, Understands: understands}).Receipts
	w.catchUp(w.sentRecord)
	for i, op := range ops {
		got, first := receipts[i], w.model.byKey[keyOf(op, c.party)]
		if got.Outcome == pb.Outcome_OUTCOME_ID_EXPIRED && w.expires && isUUIDv7(bookedOp(op, 0).ID) {
			continue
		} else if first == nil {
			c.fatalf("{%v} has the receipt {%v}, and no record", op, got)
		}
		// A new operation is a duplicate too if it had to be sent twice.
		want := &pb.Receipt{Position: first.Position, Time: first.Time, Outcome: first.Outcome, Duplicate: got.Duplicate || first.Position <= before}
		if !proto.Equal(op, first.Operation) {
			want.Outcome, want.Duplicate = pb.Outcome_OUTCOME_ID_CONFLICT, false
		} else if got.DeclinedAccount != nil || !got.Duplicate || !w.expires {
			want.DeclinedAccount = first.DeclinedAccount
		}
		c.same(op, got, want)
	}
}

// retry sends old operations again, in the spaces of their ids, and some other operations with those ids. None may run.
func (w *world) retry() {
	random := w.fork()
	for _, by := range roles[2:] {
		var ops []*pb.Operation
		for _, e := range w.model.log {
			if e.isByCluster() || e.GetParty() != by.party || random.IntN(3) > 0 {
				continue
			}
			op := proto.CloneOf(e.Operation)
			if t := op.GetTransfer(); t != nil && random.IntN(5) == 0 {
				t.Amount++
			}
			ops = append(ops, op)
		}
		if len(ops) > 0 {
			w.write(w.caller(by, by != admin && random.IntN(2) == 0), ops)
		}
	}
}

// sentRecord returns the parts of a record that its sender has chosen.
func (w *world) sentRecord(r *pb.Record) *pb.Record { return w.sent[keyOf(r.Operation, r.GetParty())] }

// catchUp enters the log's new records into the model. Each must follow the ledger's rules and, unless the cluster wrote it, be what was sent.
func (w *world) catchUp(sent func(*pb.Record) *pb.Record) {
	c := w.caller(admin, false)
	for end := mustCall(c, c.GetBalance, &pb.GetBalanceRequest{Id: unknownID}).Position; w.model.end() < end; {
		for _, r := range mustCall(c, c.ReadLog, &pb.ReadLogRequest{From: w.model.end() + 1, LogId: w.logID, Understands: understands}).Records {
			terms := books.Terms{Admin: r.Writer == admin.name, Version: w.version}
			if w.expires {
				terms.Oldest = math.MaxUint64
			}
			if r.Operation.GetExpiry() == nil && r.Operation.GetHoldEnd() == nil {
				c.same(r, &pb.Record{Operation: r.Operation, Writer: r.Writer, Front: r.Front, Party: r.Party}, sent(r))
			}
			if err := w.model.enter(r, terms); err != nil {
				c.fatalf("%v\n%v", err, r)
			}
		}
	}
}
