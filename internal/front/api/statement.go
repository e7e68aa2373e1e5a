package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	defaultStatementLines = 1000
	// statementPageBytes keeps a page within gRPC's usual limit of 4 MiB, although it grows tenfold when encoded.
	statementPageBytes = 256 << 10
	// statementPageTime is after how long a page ends although it is not full, as it may when it comes from the archive.
	statementPageTime = time.Second
)

var errWrongStatementToken = errors.New("page is not a next_page of this account's statement or activity in this log: leave it out to start again")

// A statementQuery asks for a page of a statement, or for the balance at through.
type statementQuery struct {
	account       ledger.ID
	from, through history.Point
	lines         uint32 // the most in the page
	token         []byte // empty for the first page
	newestFirst   bool   // the query is for activity
	packed        []byte // the request as the batch stream takes it, for a front to pass on
}

func parseStatement(r *pb.StatementRequest) (*statementQuery, *pb.Failure) {
	from, fromErr := parsePoint("start", r.GetStart(), 0)
	through, throughErr := parsePoint("end", r.GetEnd(), endOfDay)
	q := &statementQuery{from: from, through: through, lines: cmp.Or(r.GetLimit(), defaultStatementLines), token: r.GetPage()}
	q.packed, _ = proto.Marshal(&pb.StatementRequest{Account: r.GetAccount(), Start: r.GetStart(), End: r.GetEnd(), Page: r.GetPage(), Limit: r.GetLimit()}) // it was decoded
	if err := errors.Join(parseID(&q.account, "account", r.GetAccount()), fromErr, throughErr); err != nil {
		return nil, failf(pb.Reason_REASON_INVALID, "%v", err)
	}
	return q, nil
}

func parsePastBalance(r *pb.GetBalanceRequest) (*statementQuery, *pb.Failure) {
	switch {
	case r.GetAt() == nil:
		return nil, failf(pb.Reason_REASON_INVALID, `"account" needs "at": for the present balance, give the account as "id"`)
	case r.GetId() != "":
		return nil, failf(pb.Reason_REASON_INVALID, `with "at", give the account as "account" and not as "id": an older server would ignore "at", and answer with the present balance`)
	}
	at, err := parsePoint("at", r.GetAt(), endOfDay)
	q := &statementQuery{through: at}
	q.packed, _ = proto.Marshal(r) // it was decoded
	if err := errors.Join(parseID(&q.account, "account", r.GetAccount()), err); err != nil {
		return nil, failf(pb.Reason_REASON_INVALID, "%v", err)
	}
	return q, nil
}

// A statementPage is a response whose lines have not been encoded yet.
type statementPage struct {
	*pb.StatementResponse
	lines  []history.Line
	finish func() error // fails if the page has changed; call it after the lines are encoded, and do not use them again
}

func (s ledgerService) Statement(ctx context.Context, r *connect.Request[pb.StatementRequest]) (*connect.Response[pb.StatementResponse], error) {
	if _, err := s.checkLog(r.Msg.GetLogId()); err != nil {
		return nil, err
	}
	query, f := parseStatement(r.Msg)
	if f != nil {
		return nil, rpcError(f)
	}
	return respond(s.showStatement(ctx, query, r.Msg.GetUnderstands()))
}

// showStatement reads a page for a single call. The lines are set as [setList] does.
func (s *Server) showStatement(ctx context.Context, query *statementQuery, understands uint32) (*pb.StatementResponse, error) {
	memory := callerOf(ctx).memory
	page, err := s.source.readStatement(ctx, memory, nil, query, messagePages)
	if err != nil {
		return nil, rpcError(readFailure(err))
	}
	if f := checkLinesUnderstood(understands, page.lines); f != nil {
		return nil, rpcError(f)
	}
	if !memory.Take(costOfLines(page.lines)) {
		return nil, errEvicted
	}
	err = setList(page.StatementResponse, page.lines, appendLine)
	if err := cmp.Or(page.finish(), err); err != nil {
		return nil, rpcError(readFailure(err))
	}
	return page.StatementResponse, nil
}

func costOfLines(lines []history.Line) (cost int) {
	for i := range lines {
		cost += costOfPage([]ledger.Record{lines[i].Record})
	}
	return cost
}

// readStatement returns a page of a statement. Every page begins with a linearizable read, so that this replica has all of its records.
func (s *Server) readStatement(ctx context.Context, memory *reservation, seen *pb.Seen, q *statementQuery, format pageFormat) (statementPage, error) {
	ctx, end, err := s.beginPage(ctx, memory, seen)
	if err != nil {
		return statementPage{}, err
	}
	defer end()
	t := memory.tenant
	anchor, err := s.readExisting(ctx, t, q.account)
	if err != nil {
		return statementPage{}, err
	}
	statement, err := s.statements.take(ctx, q.key(t, q.token))
	if statement == nil && err == nil {
		statement, err = s.fillStatement(ctx, t, anchor, *q, format)
	}
	if err != nil {
		return statementPage{}, err
	}
	log := s.backend.LogID()
	from, opening := statement.Start()
	response := &pb.StatementResponse{
		Currency: anchor.Account.Currency.String(), From: uint64(from), Through: uint64(statement.Through), AtEnd: statement.AtEnd,
		OpeningBalance: opening.Balance, OpeningHeld: opening.Held,
		ClosingBalance: statement.Closing.Balance, ClosingHeld: statement.Closing.Held, LogId: log.String(),
	}
	if !statement.Finished() {
		response.NextPage = statement.Token(log, q.account)
	}
	if followsPages := len(q.token) > 0; followsPages && !statement.Finished() && len(statement.Lines) >= minLinesAhead {
		next := *q
		next.token = response.GetNextPage()
		s.statements.start(q.key(t, next.token), func() (*history.Statement, error) {
			ctx, cancel := s.untilDraining(context.Background())
			defer cancel()
			return s.fillStatement(ctx, t, anchor, next, format)
		})
	}
	return statementPage{response, statement.Lines, statement.Finish}, nil
}

// fillStatement reads the lines of one page.
func (s *Server) fillStatement(ctx context.Context, t *tenant, anchor history.Anchor, q statementQuery, format pageFormat) (*history.Statement, error) {
	limits := history.PageLimits{Lines: int(min(q.lines, statementPageBytes)), Bytes: statementPageBytes}
	statement := history.NewStatement(anchor, q.from, q.through, limits)
	if len(q.token) > 0 {
		cursor, ok := history.ParseToken(q.token, s.backend.LogID(), q.account)
		if !ok || cursor.NewestFirst != q.newestFirst {
			return nil, invalidRead(errWrongStatementToken)
		}
		statement = history.ResumeStatement(anchor, cursor, limits)
	} else if q.newestFirst {
		statement = history.NewActivity(anchor, q.through, limits)
	}
	began := time.Now()
	return statement, s.inSteps(ctx, t, format, func(v *history.View) (done bool, records int, err error) {
		done, err = statement.Step(v)
		if done || statement.MayEnd() && time.Since(began) > statementPageTime {
			// Only the last turn lasts for the encoding. A sleep takes a millisecond on an idle machine, which is longer than a step.
			return true, format.worthOfLines(statement.Lines), err
		}
		return false, 0, err
	})
}

// readPastBalance answers a GetBalance that asks about the past.
func (s *Server) readPastBalance(ctx context.Context, memory *reservation, seen *pb.Seen, q *statementQuery) (*pb.GetBalanceResponse, error) {
	ctx, end, err := s.beginPage(ctx, memory, seen)
	if err != nil {
		return nil, err
	}
	defer end()
	anchor, err := s.readAnchor(ctx, memory.tenant, q.account)
	if err != nil {
		return nil, err
	}
	statement := history.NewPastBalance(anchor, q.through)
	err = s.inSteps(ctx, memory.tenant, messagePages, func(v *history.View) (bool, int, error) {
		done, err := statement.Step(v)
		return done, 0, err
	})
	if err != nil {
		return nil, err
	}
	response := &pb.GetBalanceResponse{Position: uint64(statement.Through)}
	if b := statement.Closing; b.Open {
		response.Past = &pb.PastBalance{Currency: anchor.Account.Currency.String(), Balance: b.Balance, Held: b.Held}
	}
	return response, statement.Verify()
}

func asksAboutPast(r *pb.GetBalanceRequest) bool { return r.GetAt() != nil || r.GetAccount() != "" }

func (s *Server) readAnchor(ctx context.Context, t *tenant, account ledger.ID) (history.Anchor, error) {
	answer, err := s.awaitRead(ctx, t, replica.Query{Accounts: []ledger.ID{account}})
	if err != nil {
		return history.Anchor{}, err
	}
	return history.Anchor{Account: answer.Accounts[0], At: answer.AccountsAt, Viewer: t.party}, nil
}

// readExisting is readAnchor for an account that must exist.
func (s *Server) readExisting(ctx context.Context, t *tenant, account ledger.ID) (history.Anchor, error) {
	anchor, err := s.readAnchor(ctx, t, account)
	if err == nil && anchor.Account == nil {
		err = failureError{failf(pb.Reason_REASON_NOT_FOUND, "there is no account %s", streamcodec.FormatID(account))}
	}
	return anchor, err
}

const endOfDay = 24*time.Hour - 1

// parsePoint reads an optional field. A date stands for the given time of that day.
func parsePoint(field string, p *pb.Point, timeOfDay time.Duration) (history.Point, error) {
	atTime := func(t time.Time) history.Point { return history.AtTime(int64(t.Sub(time.Unix(0, 0)))) } // Sub saturates
	switch kind := p.GetKind().(type) {
	case *pb.Point_Position:
		return history.AtPosition(ledger.Position(kind.Position)), nil
	case *pb.Point_Time:
		if err := kind.Time.CheckValid(); err != nil {
			return history.Point{}, fmt.Errorf("%s.time: %w", field, err)
		}
		return atTime(kind.Time.AsTime()), nil
	case *pb.Point_Date:
		day, err := time.Parse(time.DateOnly, kind.Date)
		if err != nil {
			return history.Point{}, fmt.Errorf("%s.date: %.40q is not a date such as 2027-01-31", field, kind.Date)
		}
		return atTime(day.Add(timeOfDay)), nil
	}
	if p != nil {
		return history.Point{}, fmt.Errorf("%s: give a position, a time or a date", field)
	}
	return history.Point{}, nil
}

func invalidRead(err error) error { return failureError{failf(pb.Reason_REASON_INVALID, "%v", err)} }
