package archiver

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// judged returns the archive as a checkpoint's hashes judge it.
func (j *job) judged(own *checkpoint.Manifest) archive.Archive {
	return j.archive.JudgedBy(own.Index(j.blobs.ReadAll))
}

// stamping returns the archive through which descriptors and gaps are written. Before cluster version 7 they take nothing from the hashes.
func (j *job) stamping(own *checkpoint.Manifest) archive.Archive {
	if own.Base.Roster.Version < checkpoint.HashesVersion {
		return j.archive
	}
	return j.judged(own)
}

// backfill returns the body of an entry that adds the hashes of some history from before cluster version 7, or nothing if none is due.
// It follows an audit, which has tied the bucket to the log. Nothing waits for it, so its failure is only reported.
func (j *job) backfill(ctx context.Context, own *checkpoint.Manifest) (body string, _ error) {
	p, log, before := j.order.Progress, &j.settings.Archive, own.FirstHashed()
	if own.Base.Roster.Version < checkpoint.HashesVersion || before == 1 || p.Mark == 0 || p.Through+1 < before {
		return "", nil
	}
	ctx, cancel := j.withIdleTimeout(ctx)
	defer cancel()
	rows := checkpoint.HashRows(int(j.settings.ChunkBytes))
	streams := 1
	if j.config.Streams > 1 {
		streams = archive.Parallelism // descriptors are small, and the next batch is waiting
	}
	found, err := j.judged(own).Backfill(ctx, log, before, rows, streams)
	if len(found.Rows) > 0 {
		// The rows are for ever, so the bucket must not have been exchanged meanwhile.
		if err = errors.Join(j.checkMark(ctx, p.Mark), j.archive.CheckOwn(ctx, log, p.Mark)); err == nil {
			return string(statemachine.EncodeBackfill(found)), nil
		}
	}
	if err != nil {
		return "", fmt.Errorf("the log cannot take in the hashes of its history before position %d: %w", before, err)
	}
	return "", nil
}
