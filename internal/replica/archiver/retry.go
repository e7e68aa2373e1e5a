package archiver

import (
	"context"

	"github.com/ledgerlog/ledgerlog/internal/archive"
)

const requestAttempts = 3

// retry repeats a request that got no answer. An audit's requests grow with history, and a task
// that fails begins again, so without retries even rare errors would keep an audit from ever ending.
func retry(ctx context.Context, request func() error) (err error) {
	for range requestAttempts {
		if err = request(); err == nil || archive.IsLost(err) || ctx.Err() != nil {
			break
		}
	}
	return err
}
