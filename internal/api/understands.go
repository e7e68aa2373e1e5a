package api

import (
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Protobuf passes over what it does not know, so an old reader would take a transaction for nothing, and compute
// wrong balances. A reader therefore gets only the kinds of record that its request says it understands.

// versionOf returns the least value of "understands" that covers a kind.
func versionOf(kind ledger.Kind) uint32 {
	switch kind {
	case ledger.OpenAccount, ledger.Transfer:
	case ledger.Transaction, ledger.Resolve, ledger.Amend, ledger.Cut, ledger.Expiry, ledger.HoldEnd:
		return streamcodec.PaymentsVersion
	}
	return 0
}

// checkUnderstood returns a failure if a reader does not understand one of the records, which may be nil.
func checkUnderstood(understands uint32, records ...*ledger.Record) *pb.Failure {
	for _, r := range records {
		if r != nil && understands < versionOf(r.Op.Kind) {
			return failf(pb.Reason_REASON_INVALID, "the record at position %d is of the kind %q, which this reader may not know: upgrade the reader, "+
				`or set "understands" to %d if it knows transactions, holds, amendments and cuts`, r.Position, r.Op.Kind, versionOf(r.Op.Kind))
		}
	}
	return nil
}
