package api

import (
	"errors"
	"fmt"
	"hash/maphash"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file has the API's ends of the checksums that guard a call against failing memory. See [ledger.Checksum].
//
// On the batch stream, one rule covers every field of a request: the request is verified when it arrives, and again
// after its last use. For a write that is when it goes to the backend. For a read it is when the response is encoded.

// errCorruptRequest refuses a write.
var errCorruptRequest = fmt.Errorf("%w: %s", replica.ErrNotReady, corruptRequest().GetMessage())

// errCorruptResult leaves a write's outcome unknown, and sends a read to another replica.
var errCorruptResult = errors.New("the result was corrupted in this replica's memory: try another replica, and tell an operator")

// acceptFields verifies the checksum of a request's fields, or gives the request one. It drops unknown
// fields, because the request is kept and the quota is not charged for those.
func (s *session) acceptFields(request *pb.StreamRequest) bool {
	request.ProtoReflect().SetUnknown(nil)
	if seen := request.GetSeen(); seen != nil {
		seen.ProtoReflect().SetUnknown(nil)
	}
	claimed := request.GetFieldsChecksum()
	request.FieldsChecksum = streamcodec.RequestChecksum(request)
	return s.verifier.Accepts(claimed, request.GetFieldsChecksum())
}

func fieldsIntact(request *pb.StreamRequest) bool {
	return request.GetFieldsChecksum() == streamcodec.RequestChecksum(request)
}

func requestIntact(request *pb.StreamRequest) bool {
	return ledger.Checksum(request.GetChecksum()).Syndrome(request.GetPayload()) == 0 && fieldsIntact(request)
}

// checkPayload verifies the checksum of a request, or gives the request one.
func checkPayload(request *pb.StreamRequest) *pb.Failure {
	sum := uint32(ledger.ChecksumOf(request.GetPayload()))
	if claimed := request.GetChecksum(); claimed != 0 && claimed != sum {
		return failf(pb.Reason_REASON_NOT_READY, "the payload's CRC-32C is %08x, and the request says %08x, so the request may be corrupt: send it again", sum, claimed)
	}
	if request.GetChecksum() == 0 {
		request.Checksum = sum
		request.FieldsChecksum = streamcodec.RequestChecksum(request)
	}
	return nil
}

// checkReceipts returns [errCorruptResult] if a receipt has changed since it was computed.
func checkReceipts(receipts []ledger.Receipt) error {
	for i := range receipts {
		if !receipts[i].Intact() {
			return errCorruptResult
		}
	}
	return nil
}

// showIn encodes a page's records as the list of a response, and then checks that the records are as they were read.
func (p *logPage) showIn(response proto.Message) error {
	err := setList(response, p.records, appendRecord)
	if digestOfPage(p.records) != p.digest {
		err = errCorruptResult
	}
	if err != nil {
		return rpcError(readFailure(err))
	}
	return nil
}

// digestOfPage returns a hash of a page of the log.
func digestOfPage(records []ledger.Record) (digest uint64) {
	for i := range records {
		digest += records[i].Digest()
	}
	return digest
}

// digestOfAccounts returns a hash of the accounts in a page of a cut, or zero for nil.
func digestOfAccounts(page *ledger.CutPage) (digest uint64) {
	for i := 0; page != nil && i < len(page.Accounts); i++ {
		digest += page.Accounts[i].Digest()
	}
	return digest
}

var pageSeed = maphash.MakeSeed()

// sumOfPage returns a hash of the parts of a page that its digest lacks.
func (r *reply) sumOfPage() uint64 {
	parts := struct {
		packed         ledger.Checksum
		next, packedAt ledger.Position
		atEnd          bool
		cutPositions   [3]uint64
		cutDigests     [2][32]byte
	}{packed: ledger.ChecksumOf(r.packed), next: r.next, packedAt: r.packedAt, atEnd: r.atEnd}
	if c := r.cut; c != nil {
		parts.cutPositions = [...]uint64{uint64(c.Position), uint64(c.PreviousPosition), c.Next}
		parts.cutDigests = [...][32]byte{c.Digest, c.PreviousDigest}
	}
	return maphash.Comparable(pageSeed, parts)
}

// intact reports whether a reply's results, and the ids that were read, are as they were.
func (r *reply) intact() bool {
	if r.relayed != nil {
		return r.relayed.intact()
	}
	if r.pageSum != 0 && r.pageSum != r.sumOfPage() {
		return false
	}
	if r.answer == nil {
		return checkReceipts(r.receipts) == nil && digestOfPage(r.records)+digestOfAccounts(r.cut) == r.pageDigest
	}
	return checksumOfIDs(r.ids) == r.checksum && r.answer.Intact()
}
