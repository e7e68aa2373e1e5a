package gateway

import (
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// batchesHaveChecksums is the cluster version from which a [Forward] has a checksum.
const batchesHaveChecksums vsr.Version = 5

func checksumToSend(b *batch, state *vsr.State) ledger.Checksum {
	if state.Roster.Version < batchesHaveChecksums {
		return 0
	}
	return b.checksumWithSince()
}
