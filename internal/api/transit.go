package api

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file has the API's ends of the checksums that guard a call against failing memory. See [ledger.Checksum].

// errCorruptResult leaves a write's outcome unknown, and sends a read to another replica.
var errCorruptResult = errors.New("the result was corrupted in this replica's memory: try another replica, and tell an operator")

// checkPayload verifies the checksum of a request, or gives the request one.
func checkPayload(request *pb.StreamRequest) *pb.Failure {
	sum := uint32(ledger.ChecksumOf(request.GetPayload()))
	if claimed := request.GetChecksum(); claimed != 0 && claimed != sum {
		return failf(pb.Reason_REASON_NOT_READY, "the payload's CRC-32C is %08x, and the request says %08x, so the request may be corrupt: send it again", sum, claimed)
	}
	request.Checksum = sum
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

// show converts a page's records to messages, and then checks that the records are as they were read.
func (p *logPage) show() ([]*pb.Record, error) {
	shown := showEach(p.records, showRecord)
	if digestOfPage(p.records) != p.digest {
		return nil, rpcError(readFailure(errCorruptResult))
	}
	return shown, nil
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

// intact reports whether a reply's results, and the ids that were read, are as they were.
func (r *reply) intact() bool {
	if r.answer == nil {
		return checkReceipts(r.receipts) == nil && digestOfPage(r.records)+digestOfAccounts(r.cut) == r.pageDigest
	}
	return checksumOfIDs(r.ids) == r.checksum && r.answer.Intact()
}
