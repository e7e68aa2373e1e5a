package main

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file checks what ReadLog says about the end of the log.

// pagePatience is longer than a replica waits at the end of the log.
const pagePatience = 3 * time.Second

// pageFrom asks for one page of the log. The answer's Position is that of the last record, or 0 if the page is empty.
func pageFrom(position uint64) request {
	return request{calls: []Call{{Kind: page, From: position}}, patience: pagePatience}
}

func readPage(ctx context.Context, client pb.LedgerServiceClient, r *request) error {
	c := &r.calls[0]
	resp, err := client.ReadLog(ctx, &pb.ReadLogRequest{From: c.From, Limit: r.limit, Understands: r.understands()})
	if records := resp.GetRecords(); len(records) > 0 {
		c.Position = records[len(records)-1].Position
		if c.From == 0 {
			c.Entry = entryOf(records[0])
		}
	}
	return err
}

func (s *stream) readPage(ctx context.Context, r *request) error {
	c := &r.calls[0]
	resp, err := s.exchange(ctx, &pb.StreamRequest{Verb: pb.Verb_VERB_READ_LOG, Payload: binary.AppendUvarint(nil, c.From), Understands: r.understands()})
	if err != nil {
		return err
	}
	if resp.Failure != nil {
		return failed(resp.Failure)
	}
	u := unpacker{rest: resp.Payload}
	for len(u.rest) > 0 {
		var record Call
		u.read(&record)
		c.Position = record.Entry.Position
	}
	if u.bad {
		return errMalformed
	}
	return nil
}

// reconcile reads the last few records of the log again and again, as a job that compares it with its own books would.
// A page may be short because it is full. So if one lacks a known position, reconcile asks for the same page
// again a little later, and records whether the page had room for more.
func (l *load) reconcile() {
	for ; l.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		known, at, via := l.highest.Load(), l.anywhere(), pick(everyVia...)
		r := pageFrom(known - rand.N(min(known, 64)))
		c := l.exchange(l.endpoints[at], r, via, at)[0]
		if c.Answer == answered && c.Position > 0 && c.Position < known {
			time.Sleep(400 * time.Millisecond)
			c.HadRoom = l.exchange(l.endpoints[at], r, via, at)[0].Position > c.Position
		}
		add(l.Record, &l.Calls, c)
	}
}

// crowd has so many readers ask one replica for its oldest record that they must queue.
func (c *cluster) crowd(s []int) {
	const readers = 900 // a replica allows 1,024
	c.note(fault, "crowd %d with %d readers", s[0], readers)
	r := pageFrom(0)
	r.limit = 1
	var crowd sync.WaitGroup
	for range readers {
		crowd.Go(func() { c.attempt(r, viaGRPC, s[0]) })
	}
	crowd.Wait()
}

// checkPage checks a page that was asked for when a client had been told of a position.
func (k *checker) checkPage(c *Call, known uint64) {
	k.tested["short-page"]++
	switch {
	case c.Position == 0 && max(c.From, 1) <= known:
		k.failAt(c.Start, "empty-page", "%s gave an empty page from position %d, although position %d was known", c.Via, c.From, known)
	case c.HadRoom && c.Position != 0 && c.Position < known:
		k.failAt(c.Start, "short-page", "%s gave a page that had room, and yet ended at position %d, although position %d was known", c.Via, c.Position, known)
	}
}
