package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the part of the load that reads statements, activity and past balances. past.go has their rules.

// A Past is a question about the past, and its answer. A past balance has only End, and is answered by Closing.
type Past struct {
	Start, End       Point
	From             uint64
	Opening, Closing Money
	AtEnd            bool
	Lines            []Line
}

// A Point has a position, or a time in Unix nanoseconds, or neither.
type Point struct {
	Position uint64
	Time     int64
}

// Money is a balance and its held part, or a change of those.
type Money struct{ Balance, Held int64 }

// A Line is one line of a statement.
type Line struct {
	Entry
	Change, After Money
}

func (p Point) message() *pb.Point {
	switch {
	case p.Position != 0:
		return &pb.Point{Kind: &pb.Point_Position{Position: p.Position}}
	case p.Time != 0:
		return &pb.Point{Kind: &pb.Point_Time{Time: timestamppb.New(time.Unix(0, p.Time))}}
	}
	return nil
}

// askAboutThePast takes its accounts, positions and times from earlier answers, mostly from recent ones.
func (l *load) askAboutThePast() {
	for l.awaitTurn(rand.N(200 * time.Millisecond)) {
		account, first, last := l.earlierAnswer(balance).Op.ID, l.earlierAnswer(write).Entry, l.earlierAnswer(write).Entry
		if first.Position > last.Position {
			first, last = last, first
		}
		if account == "" || first.Position == 0 {
			continue
		}
		c := Call{Kind: pick(statement, statement, pastBalance), Op: Op{ID: account}, Start: l.now(), Past: new(Past)}
		c.Past.End = pick(Point{Position: last.Position}, Point{Time: last.Time + rand.Int64N(2)})
		var err error
		if rand.N(4) == 0 {
			c.Kind, c.Past.End = activity, pick(c.Past.End, Point{})
			err = l.readActivity(&c)
		} else if c.Kind == statement {
			c.Past.Start, c.Past.End = pick(Point{}, Point{Position: first.Position}, Point{Time: first.Time - rand.Int64N(2)}), pick(c.Past.End, Point{})
			err = l.readStatement(&c)
		} else {
			err = l.readPastBalance(&c)
		}
		c.End, c.Oldest = l.now(), failureOf(err).GetOldest()
		c.Answer, c.Error = new(request).classify(&c, err)
		add(l.Record, &l.Calls, c)
	}
}

func (l *load) earlierAnswer(kind string) Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range slices.Backward(l.Calls[:len(l.Calls)-rand.N(min(len(l.Calls), pick(100, 3000, 3000, 1<<30)))]) {
		if c.Kind == kind && c.Answer == answered {
			return c
		}
	}
	return Call{}
}

// ask sends one request to any replica, in any form of the API. If that is the batch stream, it also returns the rest of the packed list.
func (l *load) ask(c *Call, verb pb.Verb, request, response proto.Message, single func(context.Context, pb.LedgerServiceClient) (proto.Message, error)) (*unpacker, error) {
	ctx, cancel := context.WithTimeout(context.Background(), pagePatience)
	defer cancel()
	at, via := l.anywhere(), pick(everyVia...)
	c.Via = fmt.Sprint(via, at)
	i := slices.Index([]string{viaStream, viaUpgrade}, via)
	if i < 0 {
		got, err := single(ctx, l.endpoints[at].stock(via, 0))
		if err == nil {
			proto.Merge(response, got)
		}
		return new(unpacker), err
	}
	payload, err := proto.Marshal(request)
	must(err)
	resp, err := l.endpoints[at].streams[i].exchange(ctx, &pb.StreamRequest{Verb: verb, Payload: payload, Understands: understood})
	if err != nil {
		return nil, err
	} else if resp.Failure != nil {
		return nil, failed(resp.Failure)
	}
	u := &unpacker{rest: resp.Payload}
	if proto.Unmarshal([]byte(u.text()), response) != nil {
		return nil, errMalformed
	}
	return u, nil
}

func (l *load) readPastBalance(c *Call) error {
	request, resp := &pb.GetBalanceRequest{Account: c.Op.ID, At: c.Past.End.message()}, new(pb.GetBalanceResponse)
	_, err := l.ask(c, pb.Verb_VERB_PAST_BALANCE, request, resp, func(ctx context.Context, client pb.LedgerServiceClient) (proto.Message, error) {
		return client.GetBalance(ctx, request)
	})
	c.Position, c.Found, c.Past.Closing = resp.Position, resp.Past != nil, Money{resp.Past.GetBalance(), resp.Past.GetHeld()}
	return err
}

// readStatement reads each page at any replica.
func (l *load) readStatement(c *Call) error {
	request, past := &pb.StatementRequest{Account: c.Op.ID, Start: c.Past.Start.message(), End: c.Past.End.message(), Limit: pick[uint32](0, 0, 25), Understands: understood}, c.Past
	var first *pb.StatementResponse
	for first == nil || len(request.Page) > 0 {
		resp := new(pb.StatementResponse)
		u, err := l.ask(c, pb.Verb_VERB_STATEMENT, request, resp, func(ctx context.Context, client pb.LedgerServiceClient) (proto.Message, error) {
			return client.Statement(ctx, request)
		})
		if err != nil {
			return err
		}
		if err := past.addLines(resp.Lines, u); err != nil {
			return err
		}
		request.Page, resp.Lines, resp.NextPage = resp.NextPage, nil, nil
		if first != nil {
			l.observe("statement", first, resp, "the heading of a later page of the statement of %s, by %s", c.Op.ID, c.Via)
		}
		first = cmp.Or(first, resp)
	}
	c.Position, past.From, past.AtEnd = first.Through, first.From, first.AtEnd
	past.Opening, past.Closing = Money{first.OpeningBalance, first.OpeningHeld}, Money{first.ClosingBalance, first.ClosingHeld}
	return nil
}

func (p *Past) addLines(lines []*pb.StatementLine, u *unpacker) error {
	for _, line := range lines {
		p.Lines = append(p.Lines, Line{entryOf(line.Record), Money{line.Change, line.HeldChange}, Money{line.Balance, line.Held}})
	}
	for len(u.rest) > 0 {
		p.Lines = append(p.Lines, Line{*cmp.Or(u.record(), new(Entry)), Money{u.signed(), u.signed()}, Money{u.signed(), u.signed()}})
	}
	if u.bad {
		return errMalformed
	}
	return nil
}

// readActivity reads up to five pages, each at any replica. If a later page fails, the answer is the pages before it.
func (l *load) readActivity(c *Call) error {
	request, past := &pb.ActivityRequest{Account: c.Op.ID, End: c.Past.End.message(), Limit: pick[uint32](0, 3, 25)}, c.Past
	for page := 0; page == 0 || page < 5 && len(request.Page) > 0; page++ {
		resp := new(pb.StatementResponse) // as on the batch stream
		u, err := l.ask(c, pb.Verb_VERB_ACTIVITY, request, resp, func(ctx context.Context, client pb.LedgerServiceClient) (proto.Message, error) {
			r, err := client.Activity(ctx, request)
			return &pb.StatementResponse{
				Lines: r.GetLines(), NextPage: r.GetNextPage(), From: r.GetFrom(), Through: r.GetThrough(), ClosingBalance: r.GetBalance(), ClosingHeld: r.GetHeld(),
			}, err
		})
		if err != nil && page > 0 && failureOf(err).GetReason() != pb.Reason_REASON_INVALID {
			break
		} else if err != nil {
			return err
		}
		if err := past.addLines(resp.Lines, u); err != nil {
			return err
		}
		c.Position, past.From, past.Closing, request.Page = resp.Through, resp.From, Money{resp.ClosingBalance, resp.ClosingHeld}, resp.NextPage
		if len(request.Page) == 0 {
			past.From = 1 // no line may be left
		}
	}
	return nil
}
