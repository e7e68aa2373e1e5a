package api

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file encodes the response to a front's batch, and reads the pages that a front asks for.

// results returns the call's result in the form that packs and verifies itself.
func (b *relayedBatch) results(c *relayedCall) reply {
	return reply{verb: c.Verb, receipts: c.receipts, answer: c.answer, packed: c.body, ids: c.ids, checksum: c.Checksum, understands: b.reply.understands, toFront: true}
}

func (c *relayedCall) position() ledger.Position {
	switch {
	case c.answer == nil:
		return 0
	case c.Verb == pb.Verb_VERB_BALANCES:
		return c.answer.AccountsAt
	}
	return c.answer.OperationsAt
}

// successes yields the calls whose results the response shows, and that have not failed.
func (b *relayedBatch) successes(yield func(*relayedCall) bool) {
	for i := range b.calls {
		if c := &b.calls[i]; c.shown && c.failure == nil && !yield(c) {
			return
		}
	}
}

// position returns the highest position at which any call was read.
func (b *relayedBatch) position() (at ledger.Position) {
	for c := range b.successes {
		at = max(at, c.position())
	}
	return at
}

func (b *relayedBatch) intact() bool {
	for c := range b.successes {
		if r := b.results(c); !r.intact() {
			return false
		}
	}
	return true
}

// latestRecord returns the position and time of the latest record that a look-up shows, or that a caller has seen.
func (b *relayedBatch) latestRecord() (at ledger.Position, written int64) {
	for c := range b.successes {
		if c.recordPosition > at {
			at, written = c.recordPosition, c.recordTime
		}
		if c.answer == nil {
			continue
		}
		for _, records := range [...][]*ledger.Record{c.answer.Operations, c.answer.Endings} {
			for _, r := range records {
				if r != nil && r.Position > at {
					at, written = r.Position, r.Time
				}
			}
		}
	}
	return at, written
}

// pack appends the results that have been chosen.
func (b *relayedBatch) pack(out []byte) []byte {
	at, written := b.latestRecord()
	out = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(out, uint64(at)), uint64(written))
	body := streamcodec.NewBuffer(0)
	defer body.Release()
	for i := range b.calls {
		c := &b.calls[i]
		result := streamcodec.RelayedResult{Kind: streamcodec.ResultRead, Items: c.Items()}
		body.Bytes = body.Bytes[:0]
		switch {
		case !c.shown:
			result.Kind = streamcodec.ResultLater
		case c.failure != nil:
			result.Kind = streamcodec.ResultFailure
			body.Bytes, _ = proto.MarshalOptions{}.MarshalAppend(body.Bytes, c.failure) // its text is valid
		default:
			r := b.results(c)
			body.Bytes, result.Position = r.pack(body.Bytes), c.position()
			if c.Verb == pb.Verb_VERB_SUBMIT {
				result.Kind = streamcodec.ResultReceipts
			}
		}
		result.Body = body.Bytes
		out = result.Append(out, c.Checksum)
	}
	return out
}

// pageOptions shape a session's pages. Only the session that serves a front's page changes them.
type pageOptions struct {
	format      pageFormat
	limit       uint32 // as in [pageQuery]
	understands uint32 // the front's own, which decides how records are packed. The request's decides which it may get.
}

// readPage runs a request for a page on a session of the caller's own, and keeps that session's response.
func (b *relayedBatch) readPage(c *relayedCall) *pb.Failure {
	s, stream := b.session.server, &pageStream{request: new(pb.StreamRequest), response: make(chan *pb.StreamResponse, 2)}
	if proto.Unmarshal(c.Payload, stream.request) != nil || stream.request.GetVerb() != c.Verb || len(b.calls) > 1 {
		return failf(pb.Reason_REASON_INVALID, "a relayed page takes a StreamRequest with the same verb, in a batch of its own")
	}
	memory := s.quota.openAs(c.caller.tenantName, c.caller.Caller.Caller, stream)
	defer memory.close()
	own := s.unlistedSession(stream, pki.RoleRead, memory)
	own.pages.limit, own.pages.understands = uint32(c.Count), b.reply.understands
	if c.Small {
		own.pages.format = messagePages
	}
	own.serveNext()
	response := <-stream.response
	if response == nil {
		return writeFailure(errCheckEvicted)
	}
	if f := response.GetFailure(); isReplicasFault(f) {
		return f
	}
	c.showRecordAt(s, ledger.Position(response.GetPosition()))
	c.body, _ = proto.Marshal(response) // its text is valid
	return nil
}

// A pageStream is a [messageStream] of one request and one response.
type pageStream struct {
	request  *pb.StreamRequest
	response chan *pb.StreamResponse // gets nil if the stream is aborted
}

func (p *pageStream) receive(request *pb.StreamRequest) (*pb.Failure, bool) {
	proto.Merge(request, p.request)
	return nil, true
}

func (p *pageStream) send(response *pb.StreamResponse, _ bool) error {
	p.finish(proto.CloneOf(response))
	return nil
}

func (p *pageStream) finish(response *pb.StreamResponse) {
	select {
	case p.response <- response:
	default:
	}
}

func (p *pageStream) Close() error {
	p.abort()
	return nil
}

func (p *pageStream) abort()               { p.finish(nil) }
func (*pageStream) startWriter(job func()) { go job() }
func (*pageStream) willWait()              {}
