package node

import (
	"log/slog"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

const (
	slowJob         = 200 * time.Millisecond // a job that takes longer is logged
	warningInterval = 5 * time.Second        // the least time between two warnings about one lane
)

// tasks describes, for the log, each lane that writes wait for.
var tasks = map[work.Lane]string{
	work.Log: "writing the log", work.Apply: "executing", work.Prefetch: "searching for retries", work.Precheck: "reading for old retries",
	work.Deferred: "reading the id index",
}

// A slowJobLog warns about the slow jobs of one lane. A pause that is too short to cause an
// election would otherwise leave no record of which replica caused it, or why.
type slowJobLog struct {
	logger   *slog.Logger
	task     string // empty for a lane that writes don't wait for, which is not logged
	warnedAt time.Time
}

func (w *slowJobLog) observe(began time.Time, took time.Duration) {
	if w.task != "" && took > slowJob && began.Sub(w.warnedAt) > warningInterval {
		w.warnedAt = began
		w.logger.Warn("a slow step may have held writes up: look at this machine's disk and memory", "step", w.task, "took", took.Round(time.Millisecond))
	}
}
