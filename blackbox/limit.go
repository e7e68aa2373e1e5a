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

// moveLimit sets max_accounts to a little above or below the number of accounts, usually once a second.
// Any change after a restart's checkpoint would hide that the checkpoint lacks the limit. So the first limit, and
// now and then another, stays for longer, and a change gives up rather than wait through a power cut.
func (c *cluster) moveLimit() {
	const hold = 8 * time.Second
	sleep(c.ctx, hold)
	for open := 0; c.ctx.Err() == nil; sleep(c.ctx, pick(time.Second, time.Second, time.Second, time.Second, time.Second, hold)) {
		open = max(open, int(c.endpoints[c.anyReplica()].standing().Accounts))
		limit := Limit{Accounts: max(open, firstLimit/2) - 10 + rand.N(40), Start: c.now()}
		code, _ := c.command(context.Background(), "set", "max-accounts", fmt.Sprint(limit.Accounts), "--timeout", "700ms")
		limit.End, limit.Exit = c.now(), code
		add(c.Record, &c.Limits, limit)
	}
}

// checkLimits tests each opening against every limit that can have been in force. It reads every whole
// log, because a replica that has forgotten the limit gives other outcomes when it executes its log again.
func (k *checker) checkLimits() {
	for _, log := range k.Logs {
		if log.Oldest == 0 {
			k.checkOpenings(log.Entries)
		}
	}
}

func (k *checker) checkOpenings(log []Entry) {
	var open int
	for _, e := range log {
		declined := e.Outcome == pb.Outcome_OUTCOME_TOO_MANY_ACCOUNTS
		if !e.Op.opens() || len(k.Limits) == 0 && !declined {
			continue
		}
		k.tested["limit"]++
		explains := func(l Limit) bool {
			replaces := func(later Limit) bool {
				return later.Exit == 0 && later.Start > l.End && later.End < k.notBefore[e.Position]
			}
			replaced := slices.ContainsFunc(k.Limits, replaces) // a late copy of a change never undoes a later change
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
