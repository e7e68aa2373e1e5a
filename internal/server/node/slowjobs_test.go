package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

func TestALongJobIsLoggedButNotEveryOne(t *testing.T) {
	var logged strings.Builder
	w := &slowJobLog{logger: slog.New(slog.NewTextHandler(&logged, nil)), task: tasks[work.Log]}
	began := time.Now()
	for _, took := range []time.Duration{slowJob, 444 * time.Millisecond, time.Second} {
		w.observe(began, took)
		began = began.Add(took)
	}
	if got := logged.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, `step="writing the log" took=444ms`) {
		t.Errorf("it logged %q", got)
	}
}
