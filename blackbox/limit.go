package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file moves the limit on accounts under load, and checks each opening against that limit.

// firstLimit is max_accounts in the cluster file, if the limit is to move.
const firstLimit = 80

// moveLimit sets max_accounts every second, to a little above or below the number of accounts.
func (c *cluster) moveLimit() {
	for open := 0; c.ctx.Err() == nil; sleep(c.ctx, time.Second) {
		open = max(open, int(c.endpoints[c.anywhere()].standing().Accounts))
		limit := Limit{Accounts: max(open, firstLimit/2) - 10 + rand.N(40), Start: c.now()}
		code, _ := c.command(context.Background(), "set", "max-accounts", fmt.Sprint(limit.Accounts))
		limit.End, limit.Exit = c.now(), code
		add(c.Record, &c.Limits, limit)
	}
}

// checkLimits tests each opening against every limit that can have been in force.
func (k *checker) checkLimits() {
	var open int
	var notBefore time.Duration // the entry cannot have been committed earlier
	for _, e := range k.log {
		if w := k.writes[e.Op.ID]; w != nil {
			notBefore = max(notBefore, w.sent)
		}
		declined := e.Outcome == pb.Outcome_OUTCOME_TOO_MANY_ACCOUNTS
		if e.Op.Debit != "" || len(k.Limits) == 0 && !declined {
			continue
		}
		k.tested["limit"]++
		explains := func(l Limit) bool {
			replaces := func(later Limit) bool { return later.Exit == 0 && later.Start > l.End && later.End < notBefore }
			replaced := l.Exit == 0 && slices.ContainsFunc(k.Limits, replaces)
			possible := l.Exit != 1 && l.Start <= k.knownSince(e.Position) && !replaced
			return possible && declined == (open >= l.Accounts)
		}
		if !slices.ContainsFunc(k.Limits, explains) {
			k.fail("limit", "with %d accounts open, no limit that can have been in force explains %+v", open, e)
		}
		if e.Outcome == pb.Outcome_OUTCOME_APPLIED {
			open++
		}
	}
}
