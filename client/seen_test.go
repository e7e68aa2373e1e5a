package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// forkAt restarts a machine with a fork of the log: its first record, and then some others.
func (w *world) forkAt(m *machine, others int) *apitest.Log {
	fork := w.log.Fork(1)
	for range others {
		op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID(client.NewID()), Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}
		fork.Commit(op.Append(nil))
	}
	m.kill()
	m.Replica = &apitest.Replica{Log: fork}
	m.start()
	return fork
}

// paidThrice returns a client of the first replica that has had receipts for three positions.
func paidThrice(w *world) *client.Client {
	c, _ := paid(w)
	_, err := c.Submit(w.Context(), []client.Op{payment().Op(), payment().Op()})
	w.must(err)
	return c
}

func TestAClientRefusesAClusterThatWentBack(t *testing.T) {
	for name, others := range map[string]int{"behind": 0, "caught up with other operations": 5} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, []float64{1}, func(w *world) {
				c, transfer := paidThrice(w), payment()
				fork := w.forkAt(w.machines[0], others)
				time.Sleep(time.Second)
				_, err := c.Transfer(w.Context(), transfer)
				if at := fork.Position(ledger.ID(transfer.ID)); at != 0 {
					w.Fatalf("the write committed in the fork, at position %d", at)
				}
				w.wantFailure(err, client.ErrRefused, client.ErrWrongLog)
				_, _, err = c.Balance(w.Context(), transfer.Debit)
				w.wantFailure(err, client.ErrWrongLog)
				err = c.Tail(w.within(time.Hour), 1, func([]client.Record) error { return errors.New("got a page of the fork") })
				w.wantFailure(err, client.ErrWrongLog)
			})
		})
	}
}

func TestAClientPassesOverAForkToReachTheRealCluster(t *testing.T) {
	inWorld(t, []float64{1, 2, 3, 4}, func(w *world) {
		c, transfer := paidThrice(w), payment()
		w.forkAt(w.machines[1], 0)
		w.forkAt(w.machines[2], 5)
		w.machines[0].kill()
		_, err := c.Transfer(w.Context(), transfer)
		w.must(err)
		if at := w.position(transfer.ID); at != 4 {
			w.Errorf("the real log has the write at position %d, want 4", at)
		}
	})
}

func TestWhatTailHasShownProtectsWritesToo(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		paidThrice(w)
		c := w.client(client.Options{})
		w.firstPage(c, 1)
		w.forkAt(w.machines[0], 0)
		time.Sleep(time.Second)
		_, err := c.Transfer(w.Context(), payment())
		w.wantFailure(err, client.ErrRefused, client.ErrWrongLog)
	})
}

// The deadline may fall during an attempt, so the call may end as refused or as unknown.
func TestAForkIsNamedAtTheDeadlineIfTheRealClusterIsUnreachable(t *testing.T) {
	inWorld(t, []float64{100, 100}, func(w *world) {
		c := paidThrice(w)
		w.machines[0].kill()
		w.forkAt(w.machines[1], 0)
		for range 10 {
			_, err := c.Transfer(w.within(3*time.Second), payment())
			w.wantFailure(err, client.ErrWrongLog)
		}
	})
}

// Receipts and records are confirmed by a second replica. The position that comes with them is not.
func TestOneReplicasWrongPositionMakesNoClientRefuseTheCluster(t *testing.T) {
	for name, use := range map[string]func(*world, *client.Client){
		"a write": func(w *world, c *client.Client) {
			_, err := c.Transfer(w.Context(), payment())
			w.must(err)
		},
		"a page": func(w *world, c *client.Client) { w.firstPage(c, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, []float64{1, 2, 3}, func(w *world) {
				paid(w)
				wrong := w.machines[0]
				wrong.kill()
				wrong.Replica = &apitest.Replica{Log: w.log, Overcount: 1}
				wrong.start()
				c := w.connected(client.Options{InOrder: true})
				use(w, c)
				wrong.kill()
				_, err := c.Transfer(w.Context(), payment())
				w.must(err)
			})
		})
	}
}

func TestWhatAnyReadHasShownExposesALogThatGrewAgain(t *testing.T) {
	for name, read := range map[string]func(*world, *client.Client, client.ID) error{
		"a look-up": func(w *world, c *client.Client, id client.ID) error {
			_, _, err := c.Lookup(w.Context(), id)
			return err
		},
		"a balance": func(w *world, c *client.Client, _ client.ID) error {
			_, _, err := c.Balance(w.Context(), client.ID{'a'})
			return err
		},
		"a filter that matches nothing": func(w *world, c *client.Client, _ client.ID) error {
			return c.ReadLog(w.Context(), client.LogQuery{From: 1, Account: client.ID{'z'}}, func(client.LogPage) error { return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, []float64{1}, func(w *world) {
				paid(w)
				_, lost := paid(w)
				c := w.client(client.Options{})
				w.must(read(w, c, lost.ID))
				w.forkAt(w.machines[0], 5)
				time.Sleep(time.Second)
				_, _, err := c.Lookup(w.Context(), lost.ID)
				w.wantFailure(err, client.ErrWrongLog)
			})
		})
	}
}
