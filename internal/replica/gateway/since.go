package gateway

import (
	"cmp"
	"encoding/binary"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// A flipped bit that raised a write's Since would let a forgotten id pay twice. So a check word goes with it until it is in an entry.

// lowerSince takes in a request's since. If that or the batch's own was corrupt, the batch fails its check.
func (b *batch) lowerSince(req *request) {
	since := min(cmp.Or(b.since, req.since), cmp.Or(req.since, b.since))
	b.since, b.sinceCheck = since, ledger.CheckOf(since)^b.sinceCheck.Syndrome(b.since)^req.sinceCheck.Syndrome(req.since)
}

// checksumWithSince returns the checksum of the batch's parts, or one that the primary will refuse if since is corrupt.
func (b *batch) checksumWithSince() ledger.Checksum {
	return b.checksum ^ ledger.Checksum(b.sinceCheck.Syndrome(b.since))
}

// addAfters gives an attempt the "after" of each of the batch's requests. If any was corrupt, the attempt fails its check.
func (b *batch) addAfters(m *Forward) {
	if b.since == 0 {
		return
	}
	for i := range b.requests {
		run := ledger.AfterRun{Count: b.requests[i].count}
		if b.requests[i].whole == nil && !b.requests[i].unproven { // a since that the pre-check has set proves nothing about the other ids
			run.Since = b.requests[i].since
		}
		m.Afters = m.Afters.With(run)
	}
	if m.Afters.None() {
		m.Afters = nil
	}
	m.SealAfters()
	syndrome := b.sinceCheck.Syndrome(m.Since)
	for i := range b.requests {
		syndrome |= b.requests[i].sinceCheck.Syndrome(b.requests[i].since)
	}
	m.AfterCheck ^= ledger.Checksum(syndrome)
}

// SealAfters sets AfterCheck.
func (m *Forward) SealAfters() { m.AfterCheck = m.afterCheckWord() }

// AfterSyndrome returns zero unless Since or Afters has changed since [Forward.SealAfters].
func (m *Forward) AfterSyndrome() ledger.Checksum { return m.AfterCheck ^ m.afterCheckWord() }

// afterCheckWord is zero for a batch that has no Since, and no other word is.
func (m *Forward) afterCheckWord() ledger.Checksum {
	if m.Since == 0 && len(m.Afters) == 0 {
		return 0
	}
	return max(ledger.ChecksumOf(binary.AppendUvarint(m.Afters.Encode(), uint64(m.Since))), 1)
}
