package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/client"
)

// leg moves euros.
func (d *day) leg(from, to any, amount int64) client.Leg {
	return client.Leg{Debit: d.euros(from), Credit: d.euros(to), Amount: amount}
}

func (d *day) transfer(key string, from, to any, amount int64) client.Op {
	return client.Transfer{ID: d.id(key), Debit: d.euros(from), Credit: d.euros(to), Amount: amount}.Op()
}

func (d *day) transaction(reference string, legs ...client.Leg) client.Op {
	return client.Transaction{ID: d.id(reference), Reference: reference, Legs: legs}.Op()
}

func (d *day) hold(key string, expires time.Time, legs ...client.Leg) client.Op {
	return client.Transaction{ID: d.id(key), Legs: legs, Hold: &client.Hold{Expires: expires}}.Op()
}

// resolve names the bank that placed the hold, because each party has ids of its own.
func (d *day) resolve(payer int, key string, action client.Action) client.Op {
	return client.Resolve{ID: d.id(key, action), Hold: d.id(key), HoldParty: new(partyOf(payer)), Action: action}.Op()
}

// onboard opens, funds and assigns the accounts, and fixes the day's opening balances.
func (d *day) onboard(ctx context.Context) (string, error) {
	var ops []client.Op
	for _, code := range currencies {
		open := func(owner any, overdraft int64) client.Op {
			return client.Op{Kind: client.KindOpenAccount, ID: d.id(code, owner), Currency: client.Currency([]byte(code)), Overdraft: overdraft}
		}
		ops = append(ops, open("central bank", client.Unlimited), open("fees", 0), open("clearing", 0))
		for bank := range banks {
			fund := client.Transfer{ID: d.id("fund", code, bank), Debit: d.id(code, "central bank"), Credit: d.id(code, bank), Amount: funding}
			assign := client.Assign{ID: d.id("assign", code, bank), Account: d.id(code, bank), Party: partyOf(bank)}
			ops = append(ops, open(bank, 0), fund.Op(), assign.Op())
		}
	}
	cut, err := commit(ctx, d.operations, client.Applied, append(ops, client.Op{Kind: client.KindCut, ID: d.id("opening")})...)
	d.opening, d.began = cut.Position, time.Unix(0, cut.Time)
	return fmt.Sprintf("%d banks are funded in %v", banks, currencies), err
}

// trespass shows what a bank's certificate cannot do. Two banks may use the same id, and neither learns of the other's.
func (d *day) trespass(ctx context.Context) (string, error) {
	err := inOrder(ctx,
		attempt{d.bank[10], d.transfer("theft", 11, 10, 100), client.NotOwner},
		attempt{d.bank[10], d.transfer("payment 1", 10, 11, 100), client.Applied},
		attempt{d.bank[11], d.transfer("payment 1", 11, 10, 100), client.Applied})
	if err != nil {
		return "", err
	}
	account, _, err := d.bank[10].Balance(ctx, d.euros(11))
	return fmt.Sprintf("a bank cannot debit another's account, and sees it as %v", account), err
}

// reserve holds four payments. The payee's bank accepts one, rejects one, never answers one, and has until tomorrow for the last.
func (d *day) reserve(ctx context.Context) (string, error) {
	tomorrow, payment := d.began.Add(24*time.Hour), d.leg(0, 1, funding/4)
	err := inOrder(ctx,
		attempt{d.bank[0], d.hold("accepted", tomorrow, payment), client.Applied},
		attempt{d.bank[0], d.hold("rejected", tomorrow, payment), client.Applied},
		attempt{d.bank[0], d.hold("overnight", tomorrow, payment), client.Applied},
		attempt{d.bank[0], d.transfer("held money", 0, 2, funding/2), client.InsufficientFunds},
		attempt{d.bank[0], d.resolve(0, "accepted", client.Void), client.NotOwner}, // the payer has given its word
		attempt{d.bank[1], d.resolve(0, "accepted", client.Post), client.Applied})
	if err != nil {
		return "", err
	}
	rejected, err := commit(ctx, d.bank[1], client.Applied, d.resolve(0, "rejected", client.Void))
	if err != nil {
		return "", err
	}
	return "one hold is posted, one is voided, one has expired and refuses a late post, and one stays open",
		d.letExpire(ctx, "unanswered", time.Unix(0, rejected.Time).Add(5*time.Second), payment)
}

// letExpire places a hold, waits for its expiry, and then tries to post it.
func (d *day) letExpire(ctx context.Context, key string, expires time.Time, payment client.Leg) error {
	receipt, err := commit(ctx, d.bank[0], client.Applied, d.hold(key, expires, payment))
	if receipt.Outcome == client.HoldExpired {
		return nil // the program was down until after the deadline, so nothing was reserved
	}
	for state := client.StateOpen; err == nil && state == client.StateOpen; time.Sleep(100 * time.Millisecond) {
		state, err = d.stateOf(ctx, 0, key)
	}
	if err == nil {
		_, err = commit(ctx, d.bank[1], client.HoldExpired, d.resolve(0, key, client.Post))
	}
	return err
}

func (d *day) stateOf(ctx context.Context, payer int, key string) (client.HoldState, error) {
	hold, _, err := d.bank[payer].GetHold(ctx, d.id(key))
	if err != nil {
		return "", err
	}
	if hold == nil {
		return "", fmt.Errorf("the hold %q is not known", key)
	}
	return hold.State(), nil
}

// race has the payee's bank post, and the house void, each of many holds at once. The first ending wins, and the other learns which it was.
func (d *day) race(ctx context.Context) (string, error) {
	const races = 200
	var group errgroup.Group
	for i := range races {
		group.Go(func() error {
			key := fmt.Sprint("race ", i)
			if _, err := commit(ctx, d.bank[2], client.Applied, d.hold(key, d.began.Add(24*time.Hour), d.leg(2, 3, 100))); err != nil {
				return err
			}
			group.Go(func() error { return d.tryEnding(ctx, d.operations, key, client.Void) })
			return d.tryEnding(ctx, d.bank[3], key, client.Post)
		})
	}
	return fmt.Sprintf("each of %d holds has ended once", races), group.Wait()
}

func (d *day) tryEnding(ctx context.Context, c *client.Client, key string, action client.Action) error {
	receipts, err := submit(ctx, c, d.resolve(2, key, action))
	if err != nil {
		return err
	}
	state, err := d.stateOf(ctx, 2, key)
	want := map[client.HoldState]map[client.Action]client.Outcome{
		client.StatePosted: {client.Post: client.Applied, client.Void: client.HoldPosted},
		client.StateVoided: {client.Post: client.HoldVoided, client.Void: client.Applied},
	}[state][action]
	if err == nil && receipts[0].Outcome != want {
		err = fmt.Errorf("the hold %q is %v, but its %v has the outcome %v", key, state, action, receipts[0].Outcome)
	}
	return err
}

// payWithFee pays the payee and the fee together, or neither.
func (d *day) payWithFee(ctx context.Context) (string, error) {
	return "a payer who lacks the fee pays nothing", inOrder(ctx,
		attempt{d.bank[4], d.transaction("E2E-0001", d.leg(4, 5, funding), d.leg(4, "fees", 20)), client.InsufficientFunds},
		attempt{d.bank[4], d.transaction("E2E-0002", d.leg(4, 5, 1000), d.leg(4, "fees", 20)), client.Applied})
}

// exchange pays euros against dollars, which only the house can do, since two banks pay.
// Each leg has one currency, and both settle or neither does.
func (d *day) exchange(ctx context.Context) (string, error) {
	trade := func(reference string, euros, dollars int64) client.Op {
		return d.transaction(reference, d.leg(6, 7, euros), client.Leg{Debit: d.dollars(7), Credit: d.dollars(6), Amount: dollars})
	}
	return "no dollars are paid for euros that are declined", inOrder(ctx,
		attempt{d.payments, trade("FX-1", 2*funding, funding), client.InsufficientFunds},
		attempt{d.payments, trade("FX-2", 920_000, funding), client.Applied}) // which needs all those dollars
}

// settle runs a cycle of net settlement, with one leg for each bank. Limits apply to net changes, so the clearing account
// needs no money of its own. If a bank can't pay, the receipt names it, and the cycle runs again without that bank.
func (d *day) settle(ctx context.Context) (string, error) {
	type debt struct {
		from, to int
		amount   int64
	}
	debts := []debt{{from: 13, to: 14, amount: 5 * funding}}
	for bank := range banks {
		debts = append(debts, debt{bank, (bank + 1) % banks, 100 * int64(bank+1)})
	}
	for defaulters := []int{}; ; {
		net := make([]int64, banks)
		for _, debt := range debts {
			if !slices.Contains(defaulters, debt.from) && !slices.Contains(defaulters, debt.to) {
				net[debt.from] -= debt.amount
				net[debt.to] += debt.amount
			}
		}
		var legs []client.Leg
		bankOf := map[client.ID]int{}
		for bank, amount := range net {
			bankOf[d.euros(bank)] = bank
			if amount > 0 {
				legs = append(legs, d.leg("clearing", bank, amount))
			} else if amount < 0 {
				legs = append(legs, d.leg(bank, "clearing", -amount))
			}
		}
		receipts, err := submit(ctx, d.payments, d.transaction(fmt.Sprint("cycle 1, run ", len(defaulters)+1), legs...))
		if err != nil || receipts[0].Outcome == client.Applied {
			return fmt.Sprintf("%d legs have settled, without the banks %v", len(legs), defaulters), err
		}
		defaulter, isBank := bankOf[receipts[0].DeclinedAccount]
		if !isBank {
			return "", fmt.Errorf("the cycle has the outcome %v", receipts[0].Outcome)
		}
		defaulters = append(defaulters, defaulter)
	}
}

// returnPayment sends back a part of a payment. Each return has a numbered id, so a message that comes twice pays once.
func (d *day) returnPayment(ctx context.Context) (string, error) {
	original := d.id("E2E-0002")
	first := client.Transaction{ID: d.id(original, "return", 1), RefersTo: original, Legs: []client.Leg{d.leg(5, 4, 700)}}
	again, err := commit(ctx, d.bank[5], client.Applied, first.Op(), first.Op())
	return fmt.Sprintf("700 of 1000 went back, and the second copy is a duplicate: %v", again.Duplicate), err
}

// changeCap gives a bank a credit line, and takes the line back while it is in use.
func (d *day) changeCap(ctx context.Context) (string, error) {
	setCap := func(key string, version uint64, overdraft int64) client.Op {
		return client.Amend{ID: d.id(key), Account: d.euros(8), IfVersion: &version, Overdraft: &overdraft}.Op()
	}
	return "a bank beyond its new cap can be paid, and cannot pay", inOrder(ctx,
		attempt{d.operations, setCap("grant", 0, funding), client.Applied},
		attempt{d.bank[8], d.transfer("draw", 8, 9, funding*3/2), client.Applied},
		attempt{d.operations, setCap("withdraw", 1, 0), client.Applied},
		attempt{d.operations, setCap("delayed grant", 1, 2*funding), client.VersionConflict},
		attempt{d.bank[8], d.transfer("draw again", 8, 9, 1), client.InsufficientFunds},
		attempt{d.bank[9], d.transfer("repay", 9, 8, 1000), client.Applied})
}

// freeze blocks the defaulter's debits, from one position on.
func (d *day) freeze(ctx context.Context) (string, error) {
	return "the defaulter can be paid, and cannot pay", inOrder(ctx,
		attempt{d.operations, client.Amend{ID: d.id("freeze"), Account: d.euros(13), DebitsBlocked: new(true)}.Op(), client.Applied},
		attempt{d.bank[13], d.transfer("flight", 13, 12, 1), client.DebitsBlocked},
		attempt{d.bank[12], d.transfer("recovery", 12, 13, 500), client.Applied})
}

// closeAccount winds the defaulter down. Only an admin may debit the blocked account.
func (d *day) closeAccount(ctx context.Context) (string, error) {
	closeIt := func(key string) client.Op { return client.Amend{ID: d.id(key), Account: d.euros(13), Close: true}.Op() }
	blocked, err := commit(ctx, d.operations, client.Applied, client.Amend{ID: d.id("block credits"), Account: d.euros(13), CreditsBlocked: new(true)}.Op())
	if err != nil {
		return "", err
	}
	account, _, err := d.operations.PastBalance(ctx, d.euros(13), client.AtPosition(blocked.Position))
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("the defaulter's last %d is swept, and its account takes no more", account.Balance), inOrder(ctx,
		attempt{d.operations, closeIt("close too soon"), client.AccountNotEmpty},
		attempt{d.operations, d.transfer("sweep", 13, "central bank", account.Balance), client.Applied},
		attempt{d.operations, closeIt("close"), client.Applied},
		attempt{d.bank[12], d.transfer("stray", 12, 13, 1), client.AccountClosed})
}

// loadBulkFile pays a file of a million lines. A line's id is a UUIDv7, the cheapest kind, made of the file's time and the line's number.
func (d *day) loadBulkFile(ctx context.Context) (string, error) {
	const lines, batch = 1_000_000, 8000
	var accounts [banks - 20]client.ID
	for i := range accounts {
		accounts[i] = d.dollars(20 + i)
	}
	id, ops := d.id("bulk file"), make([]client.Op, 0, batch)
	binary.BigEndian.PutUint64(id[:], uint64(d.began.UnixMilli())<<16|0x7000)
	for line := range lines {
		binary.BigEndian.PutUint32(id[12:], uint32(line))
		ops = append(ops, client.Transfer{ID: id, Debit: accounts[line%len(accounts)], Credit: accounts[(line+1)%len(accounts)], Amount: 25}.Op())
		if len(ops) == batch {
			if _, err := commit(ctx, d.payments, client.Applied, ops...); err != nil {
				return "", err
			}
			ops = ops[:0]
		}
	}
	return fmt.Sprintf("%d lines are paid", lines), nil
}
