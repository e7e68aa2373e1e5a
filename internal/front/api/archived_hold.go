package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file reads a hold whose record has expired, from the archive.

// A foundHold is a hold's record and the record that ended it, as of a position. Either may be nil.
type foundHold struct {
	hold, end *ledger.Record
	at        ledger.Position
}

// archiveMayKnowHold reports whether the archive may add to the records that a read of holds has found. A party is never shown
// that another's record has expired, so for a party any miss counts.
func (s *Server) archiveMayKnowHold(t *tenant, records []*ledger.Record) bool {
	return s.archiveMayKnowMore(records) || t.party != 0 && slices.Contains(records, nil) && s.state.HasArchive()
}

// searchHold reads a hold, with what the archive adds.
func (s *Server) searchHold(ctx context.Context, t *tenant, id ledger.ScopedID) (foundHold, error) {
	answer, err := s.awaitRead(ctx, t, replica.Query{Operations: []ledger.ID{id.ID}, Space: id.Party, Holds: true, KeepsExpired: true})
	if err != nil {
		return foundHold{}, err
	}
	found := foundHold{ifHold(answer.Operations[0]), answer.Endings[0], answer.OperationsAt}
	if first := answer.Operations[0]; first == nil || !first.Expired() {
		return found, nil // the read has redacted both
	}
	if s.archiveMayKnowMore(answer.Operations) {
		lookup := history.NewHoldLookup(answer.Operations[0], answer.Endings[0], answer.OperationsAt)
		if err := s.stepThroughArchive(ctx, t, lookup.Step); err != nil {
			return foundHold{}, err
		}
		found.hold, found.end = lookup.Hold, lookup.End
	}
	if err := s.redact(ctx, t, func(sight ledger.Sight) { found.hold, found.end = sight.RedactHold(found.hold, found.end) }); err != nil {
		return foundHold{}, err
	}
	return found, nil
}

func (r remote) searchHold(ctx context.Context, t *tenant, id ledger.ScopedID) (found foundHold, err error) {
	timeout := cmp.Or(timeoutOf(ctx), archiveLookupTime)
	request := &pb.StreamRequest{
		Verb: pb.Verb_VERB_ARCHIVE_HOLD, Understands: streamcodec.NewestVersion, Payload: id.ID[:], Party: new(uint32(id.Party)),
		TimeoutMicros: uint64(max(timeout/time.Microsecond, 1)),
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = r.fetchFor(ctx, t, PageRequest{request, 0, true}, false, func(response *pb.StreamResponse, list *streamcodec.Unpacker) int {
		found = foundHold{at: ledger.Position(response.GetPosition())}
		for _, record := range []**ledger.Record{&found.hold, &found.end} {
			if read := new(ledger.Record); list.Record(read) {
				*record = read
			}
		}
		return 2
	})
	return found, err
}

// findHold is searchHold for a reader that understands some version.
func (s *Server) findHold(ctx context.Context, t *tenant, id ledger.ScopedID, understands uint32) (foundHold, error) {
	found, err := s.source.searchHold(ctx, t, id)
	if f := checkUnderstood(atLeastPayments(understands), found.hold, found.end); err == nil && f != nil {
		err = failureError{f}
	}
	if err != nil {
		return foundHold{}, err
	}
	return found, nil
}

func (s *session) readHoldInArchive(r reply, timeout time.Duration) *pb.Failure {
	t := s.memory.tenant
	parse := func(request *pb.StreamRequest) (ledger.ScopedID, *pb.Failure) {
		ids, f := unpackIDs(request.GetPayload(), 1)
		if f == nil && len(ids) == 0 {
			f = failf(pb.Reason_REASON_INVALID, "reading a hold in the archive takes its id")
		}
		if f != nil {
			return ledger.ScopedID{}, f
		}
		space, f := spaceOf(t.party, request.Party, true)
		return ledger.ScopedID{ID: ids[0], Party: space}, f
	}
	return sendPage(s, r, parse, func(r *reply, id ledger.ScopedID) int {
		ctx, cancel := context.WithTimeout(s.server.closed, cmp.Or(timeout, archiveLookupTime))
		defer cancel()
		ctx, end, err := s.server.beginPage(ctx, s.memory, r.request.GetSeen())
		if err != nil {
			r.err = err
			return 0
		}
		defer end()
		found, err := s.server.findHold(ctx, t, id, r.understands)
		list := streamcodec.Packer{Understands: atLeastPayments(r.understands)}
		list.Record(found.hold)
		list.Record(found.end)
		r.packed, r.packedAt, r.err = list.Bytes, found.at, err
		return cap(r.packed)
	})
}
