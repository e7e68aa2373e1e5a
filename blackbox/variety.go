package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

// This file has the part of the load that meets every outcome. Its groups of accounts have such short histories
// that Porcupine must decide each of them.

// briefGroup follows the run's prefix in the names of those accounts.
const briefGroup = "v"

func isBrief(group string) bool { return strings.Contains(group, "."+briefGroup) }

// vary uses one group after another, each with three callers at once.
func (l *load) vary() {
	for ; l.ctx.Err() == nil; time.Sleep(5 * pause) {
		if l.lull.Load() {
			continue
		}
		group := fmt.Sprintf("%s%s%x.", l.run, briefGroup, l.batches.Add(1))
		openings, number := request{}, l.batches.Add(1)
		for i := range groupSize - rand.N(8)/7 { // now and then the last is never opened
			op := Op{ID: fmt.Sprint(group, i), Currency: pick("EUR", "EUR", "EUR", "EUR", "EUR", "USD"), Amount: pick[int64](unlimited, unlimited, 0, 500)}
			openings.calls = append(openings.calls, Call{Kind: write, Op: op, Batch: number, Index: i})
		}
		var callers sync.WaitGroup
		callers.Go(func() { l.attempt(openings, "", l.anywhere()) })
		for range 3 {
			callers.Go(func() {
				for step := 0; step < 4 && !l.lull.Load(); step++ {
					time.Sleep(rand.N(2 * pause))
					l.varyOnce(group)
				}
			})
		}
		callers.Wait()
	}
}

// varyOnce makes a transfer, or races two bodies for one id, and then reads what that may have changed.
func (l *load) varyOnce(group string) {
	op := oddTransfer(group)
	if other := changed(op); rand.N(4) == 0 {
		var race sync.WaitGroup
		race.Go(func() { l.attempt(single(rival, other), "", l.anywhere()) })
		l.attempt(single(rival, op), "", l.anywhere())
		race.Wait()
	} else {
		l.attempt(single(write, op), "", l.anywhere())
	}
	l.attempt(pick(single(balance, Op{ID: op.Credit}), single(balance, Op{ID: op.Credit}), single(lookup, Op{ID: op.ID})), "", l.anywhere())
}

func oddTransfer(group string) Op {
	debit := rand.N(groupSize)
	op := transferOf(fmt.Sprint(group, debit), fmt.Sprint(group, (debit+pick(0, 1, 1, 1, 2, 2, 2))%groupSize), 1+rand.N[int64](1000))
	switch rand.N(8) {
	case 0, 1:
		op.Amount = math.MaxInt64 - op.Amount
	case 2:
		op.Memo = noise[:1+rand.N(1024)]
	}
	return op
}

// changed returns an operation with the same id, and one other field altered.
func changed(op Op) Op {
	if op.Body != "" {
		return changedBody(op)
	}
	next := func(account string) string { return fmt.Sprint(groupOf(account), (indexOf(account)+1)%groupSize) }
	switch field := rand.N(4); {
	case op.Debit == "" || field == 0:
		op.Amount++
	case field == 1:
		op.Debit = next(op.Debit)
	case field == 2:
		op.Credit = next(op.Credit)
	default:
		op.Memo = "changed"
	}
	return op
}
