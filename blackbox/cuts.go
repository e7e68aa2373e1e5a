package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/books"
	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the auditor, who makes cuts, reads them at several replicas, and computes their digests again.

// keptCuts is how many cuts a replica keeps.
const keptCuts = 4

// A Cut is what the pages of one cut said.
type Cut struct {
	Position, PreviousPosition uint64
	Digest, PreviousDigest     [32]byte
	Own                        [32]byte // a hash of this run's accounts and holds

	contents books.Contents // until the digest has been checked
}

// A span is the records between two cuts, as the second cut's digest covers them.
type span struct {
	after   uint64 // the position of the first cut, or zero if the reader began later
	records []byte
}

// addToSpan is given each record that one tail reads, other clients' too.
func (l *load) addToSpan(s *span, e Entry) {
	if r := e.booked(); r.Kind == books.Cut && r.Outcome == books.Applied {
		l.spans.Store(e.Position, *s)
		*s = span{after: e.Position}
	} else if s.after != 0 {
		s.records = r.Append(s.records)
	}
}

// audit makes a cut about every two seconds. It reads that cut twice, and then an earlier one.
func (l *load) audit() {
	var made []string
	unchecked := map[string]*Cut{}
	for l.awaitTurn(rand.N(4 * time.Second)) {
		op := cutOp(newID())
		l.ownIDs.Store(op.ID, true)
		if l.attempt(single(write, op), "", l.anywhere())[0].Answer == refused {
			continue
		}
		made = append(made, op.ID)
		for _, id := range []string{op.ID, op.ID, made[len(made)-1-rand.N(min(len(made), keptCuts+1))]} {
			if cut := l.readCut(id); cut != nil {
				unchecked[id] = cut
			}
		}
		for id, cut := range unchecked {
			if l.checkDigest(id, cut) || id != op.ID {
				delete(unchecked, id)
			}
		}
	}
}

// checkDigest reports false if the tail has not reached the cut, or the digest has been checked before.
func (l *load) checkDigest(id string, cut *Cut) bool {
	stored, ok := l.spans.LoadAndDelete(cut.Position)
	if !ok {
		return false
	}
	if s := stored.(span); s.after != 0 || cut.PreviousPosition == 0 {
		h := sha256.New()
		h.Write(cut.PreviousDigest[:])
		h.Write(s.records)
		l.observe("cut-digest", cut.contents.Digest(h, cut.Position, idOf(id)), cut.Digest, "the digest of cut %s, at position %d", id, cut.Position)
	}
	return true
}

// readCut reads each page of a cut at any replica, in any form of the API, and records all that as one call.
func (l *load) readCut(id string) *Cut {
	c := Call{Kind: readCut, Op: Op{ID: id}, Start: l.now()}
	var whole *Cut
	var err error
	for next := []byte(nil); err == nil && (whole == nil || len(next) > 0); {
		at, via := l.anywhere(), pick(everyVia...)
		c.Via = fmt.Sprint(via, at)
		var page *Cut
		switch page, next, err = l.endpoints[at].cutPage(via, id, next); {
		case err != nil:
		case whole == nil:
			whole = page
		default:
			l.observe("cut", whole.Digest, page.Digest, "the digest in a later page of cut %s, by %s", id, c.Via)
			whole.contents.Holds = append(whole.contents.Holds, page.contents.Holds...)
			whole.contents.Accounts = append(whole.contents.Accounts, page.contents.Accounts...)
		}
	}
	c.End = l.now()
	c.Answer, c.Error = new(request).classify(&c, err)
	if err != nil {
		add(l.Record, &l.Calls, c)
		return nil
	}
	l.observe("cut", true, whole.contents.Balanced(), "the balances of cut %s sum to zero in each currency", id)
	c.Position, c.Cut = whole.Position, new(*whole)
	c.Cut.contents, c.Cut.Own = books.Contents{}, hashOf(books.Contents{
		Holds:    slices.DeleteFunc(slices.Clone(whole.contents.Holds), func(h books.Record) bool { return !l.owns((&unpacker{rest: h.ID[:]}).id()) }),
		Accounts: slices.DeleteFunc(slices.Clone(whole.contents.Accounts), func(a books.Account) bool { return !strings.HasPrefix(string(a.ID[:]), l.run) }),
	})
	add(l.Record, &l.Calls, c)
	return whole
}

func hashOf(c books.Contents) [32]byte { return c.Digest(sha256.New(), 0, books.ID{}) }

// A cutHeader is a page of either form.
type cutHeader interface {
	GetPosition() uint64
	GetPreviousPosition() uint64
	GetDigest() []byte
	GetPreviousDigest() []byte
}

func cutOf(h cutHeader) *Cut {
	cut := &Cut{Position: h.GetPosition(), PreviousPosition: h.GetPreviousPosition()}
	copy(cut.Digest[:], h.GetDigest())
	copy(cut.PreviousDigest[:], h.GetPreviousDigest())
	return cut
}

func (e endpoint) cutPage(via, id string, page []byte) (cut *Cut, next []byte, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if i := slices.Index([]string{viaStream, viaUpgrade}, via); i >= 0 {
		return e.streams[i].cutPage(ctx, id, page)
	}
	resp, err := e.stock(via, 0).ReadCut(ctx, &pb.ReadCutRequest{Id: id, Page: page, Understands: understood})
	cut = cutOf(resp)
	for _, hold := range resp.GetOpenHolds() {
		cut.contents.Holds = append(cut.contents.Holds, *entryOf(hold).booked())
	}
	for _, a := range resp.GetAccounts() {
		cut.contents.Accounts = append(cut.contents.Accounts, bookAccount(a))
	}
	return cut, resp.GetNextPage(), err
}

func (s *stream) cutPage(ctx context.Context, id string, page []byte) (cut *Cut, next []byte, err error) {
	resp, err := s.exchange(ctx, &pb.StreamRequest{Verb: pb.Verb_VERB_READ_CUT, Payload: append(packID(nil, id), page...), Understands: understood})
	if err != nil {
		return nil, nil, err
	}
	if resp.Failure != nil {
		return nil, nil, failed(resp.Failure)
	}
	cut = cutOf(resp.Cut)
	u := unpacker{rest: resp.Payload}
	for range resp.Cut.GetHoldCount() {
		if hold := u.record(); hold != nil {
			cut.contents.Holds = append(cut.contents.Holds, *hold.booked())
		}
	}
	for len(u.rest) > 0 {
		if a := u.account(); a != nil {
			cut.contents.Accounts = append(cut.contents.Accounts, bookAccount(a))
		}
	}
	if u.bad {
		return nil, nil, errMalformed
	}
	return cut, resp.Cut.GetNextPage(), nil
}
