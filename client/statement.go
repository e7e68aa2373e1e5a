package client

import (
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// ErrNoAccount means that the account of a statement or of a list of holds has never been opened.
var ErrNoAccount = errors.New("there is no such account")

// A Point is a position or a time in the log. The zero Point is neither, and stands for a default.
type Point struct{ point *pb.Point }

// AtPosition returns the Point of a position.
func AtPosition(position uint64) Point {
	return Point{&pb.Point{Kind: &pb.Point_Position{Position: position}}}
}

// AtTime returns the Point of a time, which is compared with the times on receipts.
func AtTime(t time.Time) Point {
	return Point{&pb.Point{Kind: &pb.Point_Time{Time: timestamppb.New(t)}}}
}

// A StatementQuery says which lines [Client.Statement] reads.
type StatementQuery struct {
	Account ID
	// Both ends are included. By default, they are the oldest position that the replicas retain, and the end of the log.
	From, Through Point
	PageLines     int // the most lines in a page; 0 for 1,000
}

// A StatementPage is a part of a statement. Every page has the same values in all fields but Lines.
type StatementPage struct {
	Currency         Currency
	From, Through    uint64 // the positions that the statement covers; From is Through+1 if it covers none
	Opening, Closing Money  // before From, and after Through
	AtEnd            bool   // Through was the end of the log when the statement began, so a period that ends later may get more lines
	Lines            []StatementLine
}

// Money is an account's balance, and the part of it that open holds have reserved, in minor units.
type Money struct{ Balance, Held int64 }

// A StatementLine is an applied record that names the account.
type StatementLine struct {
	Record
	Change, After Money
}

// Statement passes each page of an account's statement to visit, which may keep the page. There is at least
// one page, and any page may have no lines. The statement is complete only if the error is nil. If it
// reaches the end of the log, it has every write that was acknowledged before the call began.
//
// When its replica fails, Statement resumes at another. It waits [Options.Timeout] for each page, on a connection
// of its own. The error is that of ctx or of visit, or an [*ExpiredError] if neither the replicas nor the archive have
// the range. It matches [ErrNoAccount], or [ErrInvalid] for a position beyond the end of the log.
func (c *Client) Statement(ctx context.Context, query StatementQuery, visit func(StatementPage) error) error {
	request := &pb.StatementRequest{
		Account: query.Account.String(), Start: query.From.point, End: query.Through.point, Limit: uint32(min(max(query.PageLines, 0), math.MaxInt32)),
	}
	first, err := proto.Marshal(request)
	if err != nil {
		return invalid(err)
	}
	begun := false
	err = pager{
		variant: variant{verb: pb.Verb_VERB_STATEMENT}, first: first,
		advance: func(p *page) ([]byte, error) {
			begun, request.Page = true, p.statement.GetNextPage()
			if len(request.Page) == 0 {
				return nil, nil
			}
			return proto.Marshal(request)
		},
		visit: func(p *page) error {
			s := p.statement
			currency, err := ParseCurrency(s.GetCurrency())
			if err != nil {
				return err
			}
			return visit(StatementPage{
				Currency: currency, From: s.GetFrom(), Through: s.GetThrough(), AtEnd: s.GetAtEnd(), Lines: p.lines.unpack(),
				Opening: Money{s.GetOpeningBalance(), s.GetOpeningHeld()}, Closing: Money{s.GetClosingBalance(), s.GetClosingHeld()},
			})
		},
	}.run(ctx, c)
	if !begun {
		return orNoAccount(err, query.Account)
	}
	return err
}

// A PastBalance is an account's money at an earlier position.
type PastBalance struct {
	Currency Currency
	Money
}

// PastBalance reads an account as it was after a position, or after the last record at or before a time. It returns
// that position, and nil if the account had not been opened by then. The errors are those of [Client.Statement].
func (c *Client) PastBalance(ctx context.Context, id ID, at Point) (balance *PastBalance, position uint64, err error) {
	if at.point == nil {
		return nil, 0, invalid(errors.New("a past balance needs a position or a time"))
	}
	p, err := c.readOnePage(ctx, pb.Verb_VERB_PAST_BALANCE, &pb.GetBalanceRequest{Account: id.String(), At: at.point})
	if err != nil {
		return nil, 0, err
	}
	if past := p.balance.GetPast(); past != nil {
		balance = &PastBalance{Money: Money{past.GetBalance(), past.GetHeld()}}
		balance.Currency, err = ParseCurrency(past.GetCurrency())
	}
	return balance, p.balance.GetPosition(), err
}

// packedLines are the lines of a page, which have been checked. To convert them takes several times
// as long, so that waits until the next page has been asked for.
type packedLines struct {
	list  streamcodec.Unpacker // at the first line
	count int
	shown evidence
}

func (p *page) decodeStatement(list *streamcodec.Unpacker) {
	p.statement = new(pb.StatementResponse)
	list.Message(p.statement)
	p.lines.list = *list
	for found := (ledger.Record{}); list.More() && list.Record(&found); p.lines.count++ {
		readMoney(list)
		p.lines.shown.addRecord(uint64(found.Position), found.Time)
	}
}

func readMoney(list *streamcodec.Unpacker) (change, after Money) {
	return Money{list.Amount(), list.Amount()}, Money{list.Amount(), list.Amount()}
}

func (p packedLines) unpack() []StatementLine {
	var found ledger.Record
	lines := make([]StatementLine, p.count)
	for i := range lines {
		p.list.Record(&found)
		lines[i].set(&found)
		lines[i].Change, lines[i].After = readMoney(&p.list)
	}
	return lines
}
