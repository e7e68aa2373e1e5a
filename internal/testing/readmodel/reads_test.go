package readmodel

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/internal/testing/books"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// understands is the cluster version whose records the model knows.
const understands = 8

// A reader makes every kind of read as one caller, while the log stands still, and compares each answer with the model's.
type reader struct {
	*caller
	sight   sight
	logID   string
	random  *rand.Rand
	expires bool // history has had a limit
	// lostThrough is the last position that may have expired with no archive, or zero.
	lostThrough uint64
}

func (r *reader) readEverything() {
	r.readLog(1, "")
	r.tail(r.retainedPosition(), "")
	for _, version := range []uint32{0, 5, 7} {
		r.readLogAsOldReader(r.retainedPosition(), version)
	}
	r.listAccounts()
	accounts := append(slices.Clone(r.sight.accounts), unknownID)
	r.balances(accounts)
	for _, account := range shareOf(r, accounts) {
		r.readLog(r.lostThrough+1, account)
		if r.sight.account(account) == nil {
			r.readAbsentAccount(account)
			continue
		}
		r.tail(r.retainedPosition(), account)
		r.statement(account, atPosition(1), nil)
		r.statement(account, nil, nil)
		r.activity(account, nil)
		r.listHolds(account)
		early, late := r.position(), r.position()
		r.statement(account, r.pointAt(min(early, late)), r.pointAt(max(early, late)))
		r.activity(account, r.pointAt(late))
		r.pastBalance(account, r.pointAt(early))
	}
	r.lookups()
	r.holds()
	r.cuts()
}

// shareOf returns all of a list for a party. The other three roles must get the same answers, so they divide the list between them.
func shareOf[T any](r *reader, list []T) (share []T) {
	for i, each := range list {
		if r.party != 0 || roles[(i+len(list))%3] == r.role {
			share = append(share, each)
		}
	}
	return share
}

func (r *reader) retainedPosition() uint64 {
	return r.lostThrough + 1 + r.random.Uint64N(r.sight.end()-r.lostThrough)
}

func (r *reader) position() uint64 {
	return pick(r.random, []uint64{1 + r.random.Uint64N(r.sight.end()), r.retainedPosition()})
}

// callOld is for a read that depends on the history from some position on. It returns nil if the read rightly fails because that has expired.
func callOld[Request, Response any](r *reader, send method[Request, Response], request *Request, from uint64) *Response {
	r.t.Helper()
	response, failure := call(r.caller, send, request)
	if failure != nil && (failure.Reason != pb.Reason_REASON_EXPIRED || from >= failure.Oldest || failure.Oldest > r.lostThrough+1) {
		r.fatalf("%T{%[1]v} needs the history from position %d, and failed: %v", request, from, failure)
	}
	return response
}

// limit returns a size of pages.
func (r *reader) limit() uint32 { return pick(r.random, []uint32{0, 0, 40, 97}) }

func atPosition(p uint64) *pb.Point { return &pb.Point{Kind: &pb.Point_Position{Position: p}} }

// pointAt returns a position, or its time, or its date.
func (r *reader) pointAt(p uint64) *pb.Point {
	at := r.sight.log[p-1].Time.AsTime()
	return pick(r.random, []*pb.Point{
		atPosition(p), {Kind: &pb.Point_Time{Time: timestamppb.New(at)}}, {Kind: &pb.Point_Date{Date: at.Format(time.DateOnly)}},
	})
}

func (r *reader) readLog(from uint64, account string) {
	r.follow(&pb.ReadLogRequest{From: from, Account: account, Limit: 5 * r.limit(), LogId: r.logID, Understands: understands})
}

// mayLack excuses an open bug, which [TestAPartysLogHasAnEndingOfVersion7AfterItsHoldHasExpired] shows. Delete it with that bug.
func (r *reader) mayLack(record *pb.Record) bool {
	return r.expires && r.sight.needsItsHold(record.Position)
}

func (r *reader) unexcused(records []*pb.Record) []*pb.Record {
	return slices.DeleteFunc(records, r.mayLack)
}

// follow reads the log to its end, and leaves the request as that of the next page.
func (r *reader) follow(request *pb.ReadLogRequest) {
	var got []*pb.Record
	want := r.unexcused(r.sight.records(request.From, request.Account))
	for atEnd := false; !atEnd; {
		page := callOld(r, r.ReadLog, request, request.From)
		if page == nil {
			return
		}
		got, atEnd = append(got, r.unexcused(page.Records)...), page.AtEnd || page.Next > r.sight.end()
		request.From, request.Ownership = page.Next, page.Ownership
	}
	sameLists(r.caller, request, got, want)
}

// readLogAsOldReader expects the records before the first that needs a later version, and then a failure.
func (r *reader) readLogAsOldReader(from uint64, version uint32) {
	want := r.sight.records(from, "")
	unknown := slices.IndexFunc(want, func(record *pb.Record) bool { return versionOf(record) > version })
	if unknown < 0 || slices.ContainsFunc(want[:unknown+1], r.mayLack) {
		return
	}
	request := &pb.ReadLogRequest{From: from, Understands: version}
	var got []*pb.Record
	for request.From <= want[unknown].Position {
		page, failure := call(r.caller, r.ReadLog, request)
		if failure.GetReason() == pb.Reason_REASON_INVALID {
			positions := func(records []*pb.Record) []uint64 { return mapped(records, (*pb.Record).GetPosition) }
			if !slices.Equal(positions(got), positions(want[:unknown])) {
				r.fatalf("a reader of version %d got %v before its failure, want %v", version, positions(got), positions(want[:unknown]))
			}
			return
		} else if failure != nil {
			r.fatalf("%T{%[1]v} failed: %v", request, failure)
		}
		got, request.From = append(got, page.Records...), page.Next
	}
	r.fatalf("a reader of version %d went past {%v}", version, want[unknown])
}

func (r *reader) tail(from uint64, account string) {
	request := &pb.TailRequest{From: from, Account: account, LogId: r.logID, Understands: understands, Heartbeats: true}
	var got []*pb.Record
	want := r.unexcused(r.sight.records(from, account))
	r.await(request, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := r.Tail(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		for len(got) < len(want) && request.From <= r.sight.end() {
			if !stream.Receive() {
				if failure := finalFailure(stream.Err()); failure != nil {
					r.fatalf("%T{%[1]v} failed: %v", request, failure)
				}
				return errors.Join(errors.New("the stream has ended"), stream.Err())
			}
			got = append(got, r.unexcused(stream.Msg().Records)...)
			request.From, request.Ownership = stream.Msg().Next, stream.Msg().Ownership
		}
		return nil
	})
	sameLists(r.caller, request, got, want)
}

func (r *reader) listAccounts() {
	request := &pb.ListAccountsRequest{Limit: r.limit() % 7}
	listed := r.sight
	if r.party == 0 {
		request.Party = pick(r.random, roles).party
		listed.party = request.Party
	}
	var got []*pb.Account
	for more := true; more; more = len(request.Page) > 0 {
		page := mustCall(r.caller, r.ListAccounts, request)
		got, request.Page = append(got, page.Accounts...), page.NextPage
	}
	sameLists(r.caller, request, got, mapped(filtered(listed.accounts, listed.owns), listed.account))
}

func (r *reader) balances(accounts []string) {
	all := &pb.BatchGetBalanceResponse{Position: r.sight.end()}
	for _, id := range accounts {
		request, want := &pb.GetBalanceRequest{Id: id}, r.sight.account(id)
		r.same(request, mustCall(r.caller, r.GetBalance, request), &pb.GetBalanceResponse{Account: want, Position: r.sight.end()})
		all.Results = append(all.Results, &pb.BalanceResult{Account: want})
	}
	request := &pb.BatchGetBalanceRequest{Ids: accounts}
	r.same(request, mustCall(r.caller, r.BatchGetBalance, request), all)
}

// readAbsentAccount expects the same answers for another party's account as for one that was never opened.
func (r *reader) readAbsentAccount(account string) {
	mustFail(r.caller, r.Statement, &pb.StatementRequest{Account: account, Understands: understands}, pb.Reason_REASON_NOT_FOUND)
	mustFail(r.caller, r.Activity, &pb.ActivityRequest{Account: account, Understands: understands}, pb.Reason_REASON_NOT_FOUND)
	mustFail(r.caller, r.ListHolds, &pb.ListHoldsRequest{Account: account}, pb.Reason_REASON_NOT_FOUND)
	r.pastBalance(account, atPosition(r.sight.end()))
}

func (r *reader) pastBalance(account string, at *pb.Point) {
	request, want := &pb.GetBalanceRequest{Account: account, At: at}, new(pb.GetBalanceResponse)
	_, want.Position = r.sight.span(at)
	if then := r.sight.accountAt(account, want.Position); then != nil && r.sight.owns(account) {
		want.Past = &pb.PastBalance{Currency: then.Currency, Balance: then.Balance, Held: then.Held}
	}
	if got := callOld(r, r.GetBalance, request, want.Position); got != nil {
		r.same(request, got, want)
	}
}

func (r *reader) statement(account string, start, end *pb.Point) {
	request := &pb.StatementRequest{Account: account, Start: start, End: end, Limit: r.limit(), LogId: r.logID, Understands: understands}
	from, _ := r.sight.span(start)
	_, through := r.sight.span(end)
	var got []*pb.StatementLine
	for more := true; more; more = len(request.Page) > 0 {
		page := callOld(r, r.Statement, request, from-1) // only the record before a time shows that none of that time has expired
		if page == nil && start != nil {
			return
		} else if page == nil {
			r.fatalf("%T{%[1]v} should begin with the retained history", request)
		} else if start == nil && request.Page == nil && r.expires {
			from = page.From // the oldest position that the replica retains
		}
		opening, closing := r.sight.accountAt(account, from-1), r.sight.accountAt(account, through)
		got, request.Page = append(got, page.Lines...), page.NextPage
		page.Lines, page.NextPage = nil, nil
		r.same(request, page, &pb.StatementResponse{
			Currency: r.sight.account(account).Currency, From: from, Through: through, AtEnd: through == r.sight.end(), LogId: r.logID,
			OpeningBalance: opening.GetBalance(), OpeningHeld: opening.GetHeld(), ClosingBalance: closing.GetBalance(), ClosingHeld: closing.GetHeld(),
		})
	}
	sameLists(r.caller, request, got, r.sight.lines(account, from, through))
}

func (r *reader) activity(account string, end *pb.Point) {
	request := &pb.ActivityRequest{Account: account, End: end, Limit: r.limit(), Understands: understands}
	_, through := r.sight.span(end)
	closing := r.sight.accountAt(account, through)
	var got []*pb.StatementLine
	covered := through + 1 // the first position of the pages so far
	for more := true; more; more = len(request.Page) > 0 {
		page := callOld(r, r.Activity, request, covered-1)
		if page == nil {
			break
		}
		got, request.Page, covered = append(got, page.Lines...), page.NextPage, page.From
		if len(page.NextPage) == 0 {
			covered = 1
		}
		page.Lines, page.NextPage, page.From = nil, nil, 0
		r.same(request, page, &pb.ActivityResponse{
			Currency: r.sight.account(account).Currency, Through: through, Balance: closing.GetBalance(), Held: closing.GetHeld(), LogId: r.logID,
		})
	}
	slices.Reverse(got)
	sameLists(r.caller, request, got, r.sight.lines(account, covered, through))
}

func (r *reader) listHolds(account string) {
	request := &pb.ListHoldsRequest{Account: account, Limit: r.limit() % 7}
	var got []*pb.Record
	for more := true; more; more = len(request.Page) > 0 {
		page := mustCall(r.caller, r.ListHolds, request)
		got, request.Page = append(got, page.Holds...), page.NextPage
	}
	sameLists(r.caller, request, got, r.sight.holdsOf(account))
}

// lookups seeks ids of every space, and one that never ran, in each space that the reader may name.
func (r *reader) lookups() {
	ids := []string{unknownID}
	for range 100 {
		ids = append(ids, textOf(r.sight.log[r.position()-1].booked.ID))
	}
	for _, space := range spaces {
		request := &pb.BatchLookupRequest{Ids: ids, Party: &space, AcceptsExpired: true, Understands: understands}
		if r.party != 0 && r.party != space {
			mustFail(r.caller, r.BatchLookup, request, pb.Reason_REASON_DENIED)
			continue
		}
		results := mustCall(r.caller, r.BatchLookup, request).Results
		for i, id := range ids {
			single := &pb.LookupRequest{Id: id, Party: &space, Understands: understands}
			r.sameLookup(single, results[i].Record)
			if i >= 20 || space != r.party {
				continue
			}
			single.Party = nil
			response, failure := call(r.caller, r.Lookup, single)
			single.Party = &space
			if failure.GetIdExpired() {
				r.sameLookup(single, &pb.Record{Outcome: pb.Outcome_OUTCOME_ID_EXPIRED})
			} else if failure != nil || response.Position != r.sight.end() {
				r.fatalf("%T{%[1]v} got {%v} {%v}", single, response, failure)
			} else {
				r.sameLookup(single, response.Record)
			}
		}
	}
}

// sameLookup allows less than the whole record only for lost history: a kept receipt or, for a UUIDv7, "id expired".
func (r *reader) sameLookup(request *pb.LookupRequest, got *pb.Record) {
	id := idOf(request.Id)
	e := r.sight.byKey[books.Key(id, books.Party(*request.Party))]
	mayBeLost := r.lostThrough != 0 && (e == nil || e.Position <= r.lostThrough && !slices.Contains(r.sight.openHolds(), e))
	switch {
	case mayBeLost && isUUIDv7(id) && got.GetOutcome() == pb.Outcome_OUTCOME_ID_EXPIRED:
	case e == nil:
		r.same(request, got, (*pb.Record)(nil))
	case mayBeLost && got.GetOperation() == nil:
		r.same(request, got, &pb.Record{Position: e.Position, Time: e.Time, Outcome: e.Outcome, Party: e.Party})
	default:
		r.same(request, got, e.Record)
	}
}

// holds reads every hold, and some operations that made none.
func (r *reader) holds() {
	asked := slices.Clone(r.sight.holds)
	for range 5 {
		if e := r.sight.log[r.position()-1]; !e.isByCluster() {
			asked = append(asked, e)
		}
	}
	for _, e := range shareOf(r, asked) {
		request := &pb.GetHoldRequest{Hold: refTo(e, r.role), Understands: understands}
		got, want := mustCall(r.caller, r.GetHold, request), r.sight.hold(e)
		if want.End != nil && got.Hold == nil && e.Position <= r.lostThrough { // only an open hold outlives its history
			want.Hold, want.End = nil, r.sight.record(r.sight.ending(e).Record)
			if got.End == nil && want.End.GetPosition() <= r.lostThrough {
				want.End = nil
			}
		}
		r.same(request, got, want)
	}
}

func (r *reader) cuts() {
	for _, c := range r.sight.cuts {
		request := &pb.ReadCutRequest{Id: textOf(c.booked.ID), Understands: understands}
		if !r.sight.keeps(c) {
			mustFail(r.caller, r.ReadCut, request, pb.Reason_REASON_EXPIRED)
			continue
		}
		want := r.sight.cut(c)
		want.LogId = r.logID
		got := mustCall(r.caller, r.ReadCut, request)
		for len(got.NextPage) > 0 {
			request.Page = got.NextPage
			page := mustCall(r.caller, r.ReadCut, request)
			got.OpenHolds, got.Accounts, got.NextPage = append(got.OpenHolds, page.OpenHolds...), append(got.Accounts, page.Accounts...), page.NextPage
		}
		sameLists(r.caller, request, got.OpenHolds, want.OpenHolds)
		got.OpenHolds, want.OpenHolds = nil, nil
		r.same(request, got, want)

		request.Page, request.Account = nil, pick(r.random, r.sight.accounts)
		want.Accounts = filtered(want.Accounts, func(a *pb.Account) bool { return a.Id == request.Account })
		r.same(request, mustCall(r.caller, r.ReadCut, request), want)
	}
}

// resume goes on with a feed that has stored its place at an earlier stage. A party's feed must end if its earlier pages are out of date.
func (r *reader) resume(feed *pb.ReadLogRequest) {
	if feed.From > r.sight.end() || feed.From <= r.lostThrough {
		return
	}
	reassigned := r.sight.reassignedSince(feed.From - 1)
	outdated := filtered(reassigned, func(id string) bool { return r.sight.accountAt(id, feed.From-1) != nil })
	_, failure := call(r.caller, r.ReadLog, feed)
	advice := failure.GetReassigned()
	if !includes(advice.GetAccounts(), outdated) || !includes(reassigned, advice.GetAccounts()) || failure != nil && advice.GetNext() != feed.From {
		r.fatalf("the feed {%v} was told {%v}, but %q have changed hands, and it has shown %q", feed, failure, reassigned, outdated)
	}
	if advice != nil {
		feed.Ownership = advice.Ownership
	}
	r.follow(feed)
}

func includes(all, some []string) bool {
	return !slices.ContainsFunc(some, func(each string) bool { return !slices.Contains(all, each) })
}

// rewind expects that the reader of an earlier log learns how far that log agrees with the present one.
func (r *reader) rewind(earlier string, sharedThrough uint64) {
	request := &pb.ReadLogRequest{From: 1, LogId: earlier, Understands: understands}
	failure := mustFail(r.caller, r.ReadLog, request, pb.Reason_REASON_WRONG_LOG)
	r.same(request, &pb.Failure{SharedThrough: failure.SharedThrough, LogId: failure.LogId}, &pb.Failure{SharedThrough: &sharedThrough, LogId: r.logID})
}
