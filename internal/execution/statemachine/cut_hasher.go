package statemachine

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// hashStepRows is how many records, holds or accounts one call of WriteState hashes, which takes about 10 ms.
const hashStepRows = 64 << 10

// A cutHasher computes the cuts' digests. A digest covers every record since the previous cut, with its
// accounts' ids, and each id costs a cache miss. So execution only stages the work as each segment ends, and
// WriteState does it. A log pays nothing until its first cut.
type cutHasher struct {
	digest   *ledger.Digest // of the next cut
	previous [32]byte       // the digest of the latest cut
	records  recordList     // working memory
}

// stageDigests stages the hashing of the open segment's records, and of the new cuts among them. It runs just before the segment ends.
func (s *replicatedState) stageDigests() {
	c, stage := &s.cuts, s.history.StageComputation
	if c.hasher == nil {
		return
	}
	records := &hashedRecords{image: s.history.Open().Image(), accounts: s.accounts.Directory(), corruption: s.history.Corruption()}
	for _, each := range c.fresh {
		if each.position < c.stagedTo {
			continue // a [Replay] has hashed it
		}
		stage(c.hasher.recordSteps(records, c.stagedTo, each.position))
		stage(c.hasher.cutSteps(each, each.source))
		c.stagedTo = each.position + 1
	}
	stage(c.hasher.recordSteps(records, c.stagedTo, records.image.End()))
	c.stagedTo = records.image.End()
}

// hashedRecords is a segment in memory, with what is needed to expand its records.
type hashedRecords struct {
	image      segment.Image
	accounts   ledger.Directory
	corruption *storage.Corruption
}

// recordSteps returns a computation that hashes the records in [from, to).
func (h *cutHasher) recordSteps(source *hashedRecords, from, to ledger.Position) func() bool {
	return func() bool {
		for end := min(from+hashStepRows, to); from < end; from += ledger.Position(len(h.records)) {
			h.records = h.records[:0]
			err := source.image.Read(from, int(min(end-from, segment.BatchRecords)), segment.MaxRecordBytes, h.records.decode)
			if err != nil || !hashRecords(h.digest, h.records, source.accounts) {
				source.corruption.Report(errors.New("a segment in memory fails its checksum"))
				return true
			}
		}
		clear(h.records)
		return from >= to
	}
}

// hashRecords expands some records, and adds them to a digest. It reports false if the directory lacks an ordinal.
func hashRecords(digest *ledger.Digest, records []ledger.StoredRecord, accounts ledger.Directory) bool {
	accounts.WarmRecords(records)
	for i := range records {
		if !records[i].Expand(accounts) {
			return false
		}
		digest.AddRecord(&records[i].Record)
	}
	return true
}

// cutSteps returns a computation that hashes a cut, which ends one digest and begins the next.
func (h *cutHasher) cutSteps(c *cut, source *ledger.CutSource) func() bool {
	return func() bool {
		done := source.Hash(h.digest, hashStepRows)
		if done {
			c.previousDigest, c.digest = h.previous, h.digest.Sum()
			h.previous, h.digest = c.digest, ledger.NewDigest(c.digest)
		}
		return done
	}
}
