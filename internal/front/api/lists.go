package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file lists accounts, and an account's open holds. A search of memory or history only proposes the ids of a page. An ordinary
// linearizable read then supplies all that the page shows, so a peer confirms it, and a party sees only what is its own.

const (
	defaultListedAccounts = 1000
	defaultListedHolds    = 100
)

var errWrongListToken = invalidRead(errors.New("page is not a next_page of this list in this log: leave it out to start again"))

// A listQuery asks for a page of accounts, or of an account's open holds.
type listQuery struct {
	verb    pb.Verb
	party   ledger.Party // whose accounts to list, or zero for all
	account ledger.ID    // whose holds to list
	limit   int
	token   []byte // empty for the first page
	packed  []byte // the request as the batch stream takes it, for a front to pass on
}

// A listPage has either accounts or holds.
type listPage struct {
	accounts []*ledger.Account
	holds    []*ledger.Record
	position ledger.Position
	next     []byte       // the token of the next page, or empty
	verify   func() error // fails if the page has changed; call it after the page is converted
}

func parseListAccounts(r *pb.ListAccountsRequest) (*listQuery, *pb.Failure) {
	party, err := parseParty("party", new(r.GetParty()))
	if err != nil {
		return nil, failf(pb.Reason_REASON_INVALID, "%v", err)
	}
	q := &listQuery{verb: pb.Verb_VERB_LIST_ACCOUNTS, party: *party, limit: int(min(cmp.Or(r.GetLimit(), defaultListedAccounts), streamcodec.MaxIDs)), token: r.GetPage()}
	q.packed, _ = proto.Marshal(r) // it was decoded
	return q, nil
}

func parseListHolds(r *pb.ListHoldsRequest) (*listQuery, *pb.Failure) {
	q := &listQuery{verb: pb.Verb_VERB_LIST_HOLDS, limit: int(min(cmp.Or(r.GetLimit(), defaultListedHolds), streamcodec.MaxHoldIDs)), token: r.GetPage()}
	q.packed, _ = proto.Marshal(r) // it was decoded
	if err := parseID(&q.account, "account", r.GetAccount()); err != nil {
		return nil, failf(pb.Reason_REASON_INVALID, "%v", err)
	}
	return q, nil
}

// listToken encodes where a page begins. It ends with a hash, so that a token that is cut short, or is from another list or log, is refused.
func (s *Server) listToken(q *listQuery, start uint64) []byte {
	b, log := binary.AppendUvarint(nil, start), s.backend.LogID()
	return binary.LittleEndian.AppendUint64(b, xxh3.HashSeed(slices.Concat(b, log[:], q.account[:]), uint64(q.party)))
}

// startOfList returns what listToken was given, which is at most a limit. It returns zero for the first page.
func (s *Server) startOfList(q *listQuery, limit uint64) (uint64, error) {
	start, _ := binary.Uvarint(q.token)
	if len(q.token) > 0 && (start == 0 || start > limit || !bytes.Equal(q.token, s.listToken(q, start))) {
		return 0, errWrongListToken
	}
	return start, nil
}

func (s *Server) readList(ctx context.Context, memory *reservation, seen *pb.Seen, q *listQuery) (*listPage, error) {
	ctx, end, err := s.beginPage(ctx, memory, seen)
	if err != nil {
		return nil, err
	}
	defer end()
	if q.verb == pb.Verb_VERB_LIST_HOLDS {
		return s.listHolds(ctx, memory.tenant, q)
	}
	return s.listAccounts(ctx, memory.tenant, q)
}

func (s *Server) listAccounts(ctx context.Context, t *tenant, q *listQuery) (*listPage, error) {
	if t.party != 0 && q.party != 0 && q.party != t.party {
		return nil, failureError{failf(pb.Reason_REASON_DENIED, "a party may list only its own accounts")}
	}
	answer, err := s.awaitRead(ctx, t, replica.Query{Accounts: make([]ledger.ID, 1)}) // so that the search sees every earlier write
	after, tokenErr := s.startOfList(q, math.MaxUint32)
	if err := cmp.Or(err, tokenErr); err != nil {
		return nil, err
	}
	var ids []ledger.ID
	var covered ledger.Ordinal
	owner := cmp.Or(t.party, q.party)
	err = s.inSteps(ctx, t, packedPages, func(v *history.View) (bool, int, error) {
		ids, covered = v.Retained.Directory().AccountsAfter(ledger.Ordinal(after), owner, q.limit)
		return true, len(ids), v.Retained.Check()
	})
	if err == nil && len(ids) > 0 {
		answer, err = s.awaitRead(ctx, t, replica.Query{Accounts: ids})
	}
	if err != nil {
		return nil, err
	} else if t.party == 0 && len(ids) > 0 && slices.Contains(answer.Accounts, nil) {
		return nil, errCorruptResult
	}
	page := &listPage{position: answer.AccountsAt, verify: verifierOf(&answer)}
	page.accounts = slices.DeleteFunc(slices.Clone(answer.Accounts), func(a *ledger.Account) bool { return a == nil || owner != 0 && a.Party != owner })
	if covered != 0 {
		page.next = s.listToken(q, uint64(covered))
	}
	return page, nil
}

func (s *Server) listHolds(ctx context.Context, t *tenant, q *listQuery) (*listPage, error) {
	anchor, err := s.readExisting(ctx, t, q.account)
	if err != nil {
		return nil, err
	}
	before, err := s.startOfList(q, uint64(anchor.At))
	if err != nil {
		return nil, err
	}
	search := history.NewHoldSearch(q.account, cmp.Or(ledger.Position(before), anchor.At+1), q.limit)
	err = s.inSteps(ctx, t, packedPages, func(v *history.View) (bool, int, error) {
		done, err := search.Step(v)
		return done, 0, err
	})
	if err != nil {
		return nil, err
	}
	page, err := s.readOpenHolds(ctx, t, search.Found)
	if err != nil {
		return nil, err
	}
	page.position = max(page.position, anchor.At)
	for i, room := 0, statementPageBytes; i < len(page.holds); i++ {
		room -= recordBytes + page.holds[i].VariableBytes()
		if room < 0 && i > 0 {
			page.holds, page.next = page.holds[:i], s.listToken(q, uint64(page.holds[i-1].Position))
			return page, nil
		}
	}
	if search.More {
		page.next = s.listToken(q, uint64(search.Found[len(search.Found)-1].Position))
	}
	return page, nil
}

// readOpenHolds returns those of some holds that are still open, newest first. It makes one read for each space of ids.
func (s *Server) readOpenHolds(ctx context.Context, t *tenant, holds []ledger.MadeHold) (*listPage, error) {
	bySpace := map[ledger.Party][]ledger.MadeHold{}
	for _, hold := range holds {
		bySpace[hold.Party] = append(bySpace[hold.Party], hold)
	}
	page, answers := new(listPage), []*replica.Answer(nil)
	for _, space := range slices.Sorted(maps.Keys(bySpace)) {
		query := replica.Query{Holds: true, Space: space}
		for _, hold := range bySpace[space] {
			query.Operations = append(query.Operations, hold.ID)
		}
		answer, err := s.awaitRead(ctx, t, query)
		if err != nil {
			return nil, err
		}
		for i, record := range answer.Operations {
			if ifHold(record) != nil && answer.Endings[i] == nil && record.Position == bySpace[space][i].Position {
				page.holds = append(page.holds, record)
			}
		}
		page.position, answers = answer.OperationsAt, append(answers, &answer)
	}
	slices.SortFunc(page.holds, func(x, y *ledger.Record) int { return cmp.Compare(y.Position, x.Position) })
	page.verify = verifierOf(answers...)
	return page, nil
}

func verifierOf(answers ...*replica.Answer) func() error {
	return func() error {
		if slices.ContainsFunc(answers, func(a *replica.Answer) bool { return !a.Intact() }) {
			return errCorruptResult
		}
		return nil
	}
}
