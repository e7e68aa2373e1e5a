package statemachine

import (
	"sync"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// Every transfer moves one unit, so a balance says exactly at which position it was read.
func TestReadsBesideExecutionSeeTheStateAtTheirPosition(t *testing.T) {
	m, log := open(t, memfs.New(), Options{}), chain{version: 7}
	applyAll(t, m, log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(opening(1), opening(2)))
	opened, stop := m.Last(), make(chan struct{})
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for !closed(stop) {
				accounts, at, err := m.Accounts([]ledger.ID{numbered(1), numbered(2)})
				if moved := int64(at - opened); err != nil || accounts[0].Balance != -moved || accounts[1].Balance != moved {
					t.Errorf("after %d transfers: %v, %v", moved, accounts, err)
					return
				}
			}
		})
	}
	ops := make([]ledger.Op, 200)
	for entry := range 200 {
		for i := range ops {
			ops[i] = transfer(uint64(3+entry*len(ops)+i), 1, 2)
			ops[i].Amount = 1
		}
		applyAll(t, m, log.operations(ops...))
	}
	close(stop)
	readers.Wait()
}

func TestExecutionRunsOnlyTheReadsThatItHasAccepted(t *testing.T) {
	var c readCombiner
	ran := 0
	for round := 1; round <= 3; round++ {
		if c.add(func() { ran++ }) != nil {
			t.Fatal("a read was left with nobody to run it")
		}
		c.accept()
		first, second := c.add(func() { ran++ }), c.add(func() { ran++ })
		c.run()
		first.done.Wait()
		second.done.Wait()
		if ran != 2*round {
			t.Fatalf("%d reads have run in %d rounds", ran, round)
		}
	}
}
