package blackbox

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// A register is an account that receives a few deposits, each a different power
// of two, while its balance is read. Its history is small enough for Porcupine,
// which searches for a valid order by itself. So this check, unlike the others,
// does not depend on the positions that the replicas report.
const (
	registerPrefix      = "r"
	registerCallers     = 3
	depositsPerCaller   = 4
	linearizabilityTime = time.Minute // for one register
)

// useRegisters opens one register after another, and has several callers use each at once.
func (l *load) useRegisters(ctx context.Context, caller *caller) {
	for ctx.Err() == nil {
		register := caller.newID(registerPrefix)
		opening := l.write(caller.anyAPI(), []Op{{ID: register, Currency: "EUR"}}, l.deadline)
		if len(opening.Receipts) != 1 || opening.Receipts[0].Outcome != applied {
			sleep(ctx, 50*time.Millisecond)
			continue
		}
		var callers sync.WaitGroup
		for i := range registerCallers {
			depositor := caller.fork()
			callers.Go(func() {
				for n := range depositsPerCaller {
					deposit := Op{ID: depositor.newID("d"), Debit: registerBank, Credit: register, Amount: 1 << (i*depositsPerCaller + n)}
					l.write(depositor.anyAPI(), []Op{deposit}, l.deadline)
					l.readBalance(depositor.anyAPI(), register)
					sleep(ctx, time.Duration(depositor.IntN(20))*time.Millisecond)
				}
			})
		}
		callers.Wait()
	}
}

// In registerModel the state is the balance. An input is the amount of a deposit, or zero for a read.
var registerModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(balance, amount, read any) (bool, any) {
		if amount.(int64) == 0 {
			return read == balance, balance
		}
		return true, balance.(int64) + amount.(int64)
	},
}

func (c *checker) checkRegisters() {
	histories := map[string][]porcupine.Operation{}
	for _, call := range c.Calls {
		operation := porcupine.Operation{Call: int64(call.Sent), Return: int64(call.Done)}
		switch {
		case strings.HasPrefix(call.BalanceOf, registerPrefix) && call.Ending == Answered:
			operation.Input, operation.Output = int64(0), call.Account.Balance
			histories[call.BalanceOf] = append(histories[call.BalanceOf], operation)
		case len(call.Ops) == 1 && call.Ops[0].Debit == registerBank && call.Ending != Refused:
			operation.Input = call.Ops[0].Amount
			if call.Ending == Unknown {
				operation.Return = int64(never) // it may take effect at any later time, also after every read
			}
			histories[call.Ops[0].Credit] = append(histories[call.Ops[0].Credit], operation)
		}
	}
	for register, history := range histories {
		c.coverage[Linearizable].Checked += int64(len(history))
		switch porcupine.CheckOperationsTimeout(registerModel, history, linearizabilityTime) {
		case porcupine.Illegal:
			c.violate(Linearizable, "no order explains the calls on account %s: %v", register, history)
		case porcupine.Unknown:
			c.inconclusive("Porcupine ran out of time on account %s", register)
		case porcupine.Ok:
		}
	}
}
