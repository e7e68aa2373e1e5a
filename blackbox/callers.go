package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"
)

// This file has the episodes in which the cluster is sound, and the difficulty is on the client's side.

// insist makes up to three attempts at a large request, since any one attempt may meet an election or a burst.
func (c *cluster) insist(e endpoint, r request, via string, at int) (first Call) {
	for range 3 {
		first = c.attemptAt(e, r, via, at)[0]
		if first.Answer == answered || first.expired() {
			break
		}
		time.Sleep(patience / 2)
	}
	return first
}

// slowClients has each stock client send a large batch over a slow link of its own. The Go client then reads those batches back.
func (c *cluster) slowClients(s []int) {
	const rate, kilobytes, records = 500_000, 900, 2000
	line := newDelayLine(clientAddress(s[0]))
	defer line.Close()
	line.rate.Store(rate)
	c.note(fault, "slow the clients of %d to %d kB/s", s[0], rate/1000)
	from := c.highest.Load()
	var senders sync.WaitGroup
	for _, via := range everyVia {
		behind, err := dial([]string{line.Addr().String()}, c.certs(), "surge")
		must(err)
		senders.Go(func() {
			op, _ := c.transfer(0)
			r := single(write, op)
			r.padding, r.patience = kilobytes, 3*patience
			call := c.insist(behind[0], r, via, s[0])
			c.observe("slow-link", answered, call.Answer, "a batch of %d kB by %s: %s", kilobytes, via, call.Error)
		})
	}
	senders.Wait()

	limit := 3 * resumeLimit
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	_, text := c.command(ctx, "tail", "--follow", "--json", "--from", fmt.Sprint(from), "--limit", fmt.Sprint(records), "--address", line.Addr().String())
	c.observe("slow-link", records, strings.Count(text, `"position"`), "the records that `ledgerlog tail` printed within %v", limit)
}

// balancer gives the Go client one address, which leads first to a replica that is not ready, and after that to one that is.
func (c *cluster) balancer(s []int) {
	f := c.followers(s)
	c.split(f[:1], c.others(f[0]))
	for began := c.now(); c.endpoints[f[0]].ready() && c.now() < began+promptLimit; {
		time.Sleep(pause)
	}
	line := newDelayLine(clientAddress(f[0]), clientAddress(f[1]))
	defer line.Close()
	op, _ := c.transfer(0)
	call := c.transferByCommand(op, resumeLimit, "--address", line.Addr().String())
	c.observe("failover", answered, call.Answer, "a transfer through a load balancer: %s", call.Error)
}

// largeBatch returns new transfers between accounts that are never opened, in groups that are small enough for Porcupine.
func (l *load) largeBatch(operations int) (r request) {
	number := l.batches.Add(1)
	var debit, credit string
	for i := range operations {
		if i%4 == 0 {
			group := fmt.Sprintf("%so%x.", l.run, l.batches.Add(1))
			debit, credit = group+"0", group+"1"
		}
		r.calls = append(r.calls, Call{Kind: write, Op: transferOf(debit, credit, 1), Batch: number, Index: i})
	}
	return r
}

// oldRetries sends the largest batch again, to a replica that has restarted and so must look each id up on its disk.
// The rules on receipts check the answers.
func (c *cluster) oldRetries(s []int) {
	const operations = 8192
	r := c.largeBatch(operations)
	r.patience = promptLimit
	began := c.now()
	first := c.insist(c.endpoints[s[1]], r, viaStream, s[1])
	c.observe("old-batch", answered, first.Answer, "a batch of %d new transfers: %s", operations, first.Error)
	c.wait(3000)
	c.kill(s[0])
	c.settle()
	for _, via := range everyVia {
		if c.retainAge > 0 && c.now() > began+c.retainAge/3 { // the batch may have UUIDv7s, which may expire
			return
		}
		call := c.insist(c.endpoints[s[0]], r, via, s[0])
		c.observe("old-batch", answered, call.Answer, "a batch of %d retries by %s: %s", operations, via, call.Error)
	}
}
