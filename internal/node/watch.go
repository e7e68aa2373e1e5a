package node

import (
	"log/slog"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	longJob       = 200 * time.Millisecond
	complainEvery = 5 * time.Second
)

// tasks names the lanes that a write waits for.
var tasks = map[work.Lane]string{
	work.Log: "writing the log", work.Apply: "executing", work.Prefetch: "searching for retries", work.Precheck: "reading for old retries",
}

// A watch logs a lane's long jobs. A pause that is too short for an election would
// otherwise leave no trace of which replica caused it, or how.
type watch struct {
	logger     *slog.Logger
	task       string // empty if nobody waits for this lane
	complained time.Time
}

func (w *watch) run(job work.Job) (then func()) {
	if w.task == "" {
		return job()
	}
	began := time.Now()
	then = job()
	if took := time.Since(began); took > longJob && began.Sub(w.complained) > complainEvery {
		w.complained = began
		w.logger.Warn("a slow step may have held writes up: look at this machine's disk and memory", "step", w.task, "took", took.Round(time.Millisecond))
	}
	return then
}
