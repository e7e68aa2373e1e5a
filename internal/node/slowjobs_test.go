package node

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/work"
)

func TestALongJobIsLoggedButNotEveryOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logged strings.Builder
		w := &slowJobLog{logger: slog.New(slog.NewTextHandler(&logged, nil)), task: tasks[work.Log]}
		for _, took := range []time.Duration{slowJob, 444 * time.Millisecond, time.Second} {
			w.run(func() func() { time.Sleep(took); return nil })
		}
		if got := logged.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, `step="writing the log" took=444ms`) {
			t.Errorf("it logged %q", got)
		}
	})
}
