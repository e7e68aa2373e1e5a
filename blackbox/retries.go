package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the episode in which payments are sent again long after their records have expired.

// payEveryKind commits payments with each kind of id. Enough UUIDv7s share a second for expiry to close that second.
// A UUIDv7 from a clock that is an hour ahead must keep its receipt, as the undated ids and the opening must.
func (c *cluster) payEveryKind() (paid []Op) {
	now := time.Now()
	ids := []string{datedID(now.Add(time.Hour)), randomID(), randomID(), textID(), textID()}
	for range 16 {
		ids = append(ids, datedID(now))
	}
	r := single(write, opening(fmt.Sprintf("%sk%x.0", c.run, c.batches.Add(1)), overdraft))
	for _, id := range ids {
		op, _ := c.transfer(rand.N(lanes))
		op.ID = id
		r.calls = append(r.calls, Call{Kind: write, Op: op})
	}
	ctx, cancel := context.WithTimeout(c.ctx, resumeLimit)
	defer cancel()
	if calls := c.persist(ctx, r, new(c.anywhere())); calls[0].Answer != answered {
		c.stuck("a healthy cluster takes no payments: %s", calls[0].Error)
	}
	for _, call := range r.calls[:len(r.calls)-12] { // four of those that share a second are enough to send again
		paid = append(paid, call.Op)
	}
	return paid
}

// lateRetries sends expired payments again after each kind of fault that must not make a replica forget their ids.
func (c *cluster) lateRetries(s []int) {
	defer c.surge(c.surgers, 4, 16, 100*time.Millisecond, false)() // history expires only at a checkpoint
	paid := slices.Concat(c.longPaid, c.payEveryKind())
	c.outlive(paid)
	c.retryEveryWay(paid, s[0])
	faults := []func(){
		func() { c.wipe(s[0]) },
		func() { c.forget(s[:2]...) },
		func() { c.kill(c.all()...) },
		func() { c.loseIndexes() },
	}
	for _, i := range c.draw.Perm(len(faults)) {
		faults[i]()
		c.heal()
		c.retryEveryWay(paid, s[0])
	}
	if c.tmpfs {
		for _, slot := range c.all() {
			c.squeeze(slot, -8<<20)
		}
		c.awaitNoSpace()
		c.retryEveryWay(paid, s[0])
	}
	c.longPaid = paid[:len(paid)/2]
}

// outlive waits until the records of some payments have expired.
func (c *cluster) outlive(paid []Op) {
	last := paid[len(paid)-1].ID
	c.observe("late-retry", true, c.awaitExpiry(last, 4*c.retainAge), "the record of %s has expired after four times retain_age", last)
}

// retryEveryWay sends payments again, changes them and looks them up, in each form of the API. The rules on receipts,
// look-ups and expired ids judge the answers. A replica that is ready must give one.
func (c *cluster) retryEveryWay(paid []Op, at int) {
	expect := func(r request, via string) {
		call := c.insist(c.endpoints[at], r, via, at)
		c.observe("late-retry", true, call.Answer == answered || call.expired(), "%s of %s by %s at replica %d was answered: %s", call.Kind, call.Op.ID, via, at, call.Error)
	}
	for _, via := range everyVia {
		var batch request
		for _, op := range paid {
			find := single(lookup, Op{ID: op.ID})
			find.acceptsExpired = true
			expect(single(write, op), via)
			expect(find, via)
			c.attemptAt(c.endpoints[at], single(conflict, changed(op)), via, at)
			batch.calls = append(batch.calls, Call{Kind: write, Op: op})
		}
		expect(batch, via)
		batch.acceptsExpired = true
		expect(batch, via)
	}
	for _, op := range paid {
		if op.Debit != "" {
			call := c.transferByCommand(op, promptLimit)
			c.observe("late-retry", true, call.Answer == answered || call.expired(), "`ledgerlog transfer` answered a retry of %s: %s", op.ID, call.Error)
		}
		code, text := c.command(context.Background(), "lookup", op.ID)
		c.observe("denied", false, code == 2, "`ledgerlog lookup` found nothing for %s, which was paid: %s", op.ID, text)
	}
}
