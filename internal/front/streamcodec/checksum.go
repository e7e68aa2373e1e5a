package streamcodec

import (
	"encoding/binary"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file computes a message's fields_checksum. That covers the payload's own checksum, and so the whole message.
// Both ends must cover the same fields, so a field that a later release adds is either never sent to earlier peers, or checks itself.

// RequestChecksum returns the fields_checksum of a request.
func RequestChecksum(r *pb.StreamRequest) uint32 {
	f := fieldList{NewBuffer(0)}
	f.numbers(r.GetTag(), uint64(r.GetVerb()))
	f.bytes(r.GetLogId())
	f.numbers(r.GetHorizon(), r.GetTimeoutMicros())
	if s := r.GetSeen(); f.optional(s != nil) {
		f.numbers(s.GetPosition(), s.GetRecordPosition(), uint64(s.GetRecordTime()), s.GetReadPosition(), uint64(s.GetReadTime()))
	}
	f.numbers(bit(r.GetFollow()), bit(r.GetAcceptsExpired()))
	if f.optional(r.After != nil) {
		f.numbers(r.GetAfter())
	}
	f.numbers(uint64(r.GetUnderstands()))
	f.bytes(r.GetAccount())
	f.numbers(uint64(r.GetChecksum()))
	if len(r.GetCalls()) > 0 {
		f.bytes(r.GetCalls())
	}
	if r.Party != nil {
		f.numbers(1, uint64(r.GetParty()))
	}
	return f.finish()
}

// ResponseChecksum returns the fields_checksum of a response.
func ResponseChecksum(r *pb.StreamResponse) uint32 {
	f := fieldList{NewBuffer(0)}
	f.numbers(r.GetTag(), r.GetPosition())
	if e := r.GetFailure(); f.optional(e != nil) {
		f.numbers(uint64(e.GetReason()))
		f.bytes([]byte(e.GetMessage()))
		f.numbers(e.GetOldest(), uint64(e.GetSlot()), bit(e.GetTryAnother()), bit(e.GetPartlyDone()), bit(e.GetIdExpired()), bit(e.GetTimeInDoubt()))
		if advice := e.GetReassigned(); advice != nil { // only for a request with an ownership, which earlier clients never send
			f.numbers(1)
			f.strings(advice.GetAccounts())
			f.numbers(advice.GetNext(), advice.GetOwnership())
		}
	}
	if h := r.GetHealth(); f.optional(h != nil) {
		f.health(h)
	}
	f.numbers(r.GetHorizon(), uint64(len(r.GetPastHorizons())))
	for _, past := range r.GetPastHorizons() {
		f.numbers(past.GetHorizon(), past.GetAgeMicros())
	}
	f.numbers(r.GetNext(), bit(r.GetAtEnd()))
	if c := r.GetCut(); f.optional(c != nil) {
		f.numbers(c.GetPosition())
		f.bytes(c.GetDigest())
		f.numbers(uint64(c.GetHoldCount()))
		f.bytes(c.GetNextPage())
		f.numbers(c.GetPreviousPosition())
		f.bytes(c.GetPreviousDigest())
	}
	f.numbers(bit(r.GetArchived()), uint64(r.GetLogTime()))
	if r.GetRedacted() {
		f.numbers(1)
	}
	f.numbers(uint64(r.GetChecksum()))
	return f.finish()
}

// A Verifier checks the fields_checksum of the messages from one stream. A sender need not give any, but once
// it has, every message must have one: a corrupt length can hide the checksum together with other fields.
type Verifier struct{ required bool }

// Accepts reports whether a message may be used, given the checksum that it claims and the one that it has.
func (v *Verifier) Accepts(claimed, actual uint32) bool {
	v.required = v.required || claimed != 0
	return claimed == actual || !v.required
}

// A fieldList lays out fields as stream.proto specifies for fields_checksum.
type fieldList struct{ *Buffer }

func (f fieldList) health(h *pb.Health) {
	f.numbers(uint64(h.GetReadiness()))
	f.bytes(h.GetLogId())
	f.numbers(uint64(h.GetSlot()), bit(h.GetDegraded()))
	f.strings(h.GetAddresses())
	f.numbers(uint64(len(h.GetRemovedSlots())))
	for _, slot := range h.GetRemovedSlots() {
		f.numbers(uint64(slot))
	}
	f.bytes(h.GetPredecessorLogId())
	f.numbers(h.GetPredecessorPosition(), bit(h.GetKeepsAllHistory()), bit(h.GetKeepsIds()))
	f.bytes(h.GetRevokedReplicas())
	if fronts := h.GetFronts(); fronts != nil { // earlier clients know nothing of this field, and are never sent it
		f.numbers(1, uint64(len(fronts.GetAnnounced())))
		for _, front := range fronts.GetAnnounced() {
			f.bytes([]byte(front.GetAddress()))
			f.bytes([]byte(front.GetSite()))
		}
		f.bytes([]byte(fronts.GetSite()))
		f.numbers(bit(fronts.GetFromFront()))
	}
	for _, fork := range h.GetForks() { // likewise
		f.bytes(fork.GetLogId())
		f.numbers(fork.GetSharedThrough())
	}
}

func (f fieldList) numbers(numbers ...uint64) {
	for _, n := range numbers {
		f.Bytes = binary.LittleEndian.AppendUint64(f.Bytes, n)
	}
}

func (f fieldList) bytes(b []byte) {
	f.numbers(uint64(len(b)))
	f.Bytes = append(f.Bytes, b...)
}

func (f fieldList) strings(list []string) {
	f.numbers(uint64(len(list)))
	for _, s := range list {
		f.bytes([]byte(s))
	}
}

// optional records whether a field is present, and returns that.
func (f fieldList) optional(present bool) bool {
	f.numbers(bit(present))
	return present
}

// finish returns the checksum, which is never zero, and releases the buffer.
func (f fieldList) finish() uint32 {
	defer f.Release()
	return max(uint32(ledger.ChecksumOf(f.Bytes)), 1)
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
