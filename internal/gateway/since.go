package gateway

import (
	"cmp"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A flipped bit that raised a write's Since would let a forgotten id pay twice. So a check word goes with it until its batch is sent.

// lowerSince takes in a request's since. If that or the batch's own was corrupt, the batch fails its check.
func (b *batch) lowerSince(req *request) {
	since := min(cmp.Or(b.since, req.since), cmp.Or(req.since, b.since))
	b.since, b.sinceCheck = since, ledger.CheckOf(since)^b.sinceCheck.Syndrome(b.since)^req.sinceCheck.Syndrome(req.since)
}

// checksumWithSince returns the checksum of the batch's parts, or one that the primary will refuse if since is corrupt.
func (b *batch) checksumWithSince() ledger.Checksum {
	return b.checksum ^ ledger.Checksum(b.sinceCheck.Syndrome(b.since))
}
