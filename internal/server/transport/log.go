package transport

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const logInterval = 10 * time.Second

// A throttledLog is a rate-limited logger. It prints each message about each subject at most once
// in logInterval, and then says how many repeats it skipped. Messages are constants and subjects
// are few, so remote input cannot make its table grow without bound.
type throttledLog struct {
	logger *slog.Logger
	mu     sync.Mutex
	topics map[topic]throttle
}

type topic struct {
	level   slog.Level
	message string
	subject int
}

type throttle struct {
	printed time.Time
	skipped int
}

func (l *throttledLog) print(level slog.Level, message string, subject int, args ...any) {
	if skipped, ok := l.allow(topic{level, message, subject}); ok {
		if skipped > 0 {
			args = append(args, "repeats", skipped)
		}
		l.logger.Log(context.Background(), level, message, args...)
	}
}

func (l *throttledLog) allow(about topic) (skipped int, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.topics == nil {
		l.topics = map[topic]throttle{}
	}
	last, seen := l.topics[about]
	if seen && time.Since(last.printed) < logInterval {
		l.topics[about] = throttle{last.printed, last.skipped + 1}
		return 0, false
	}
	l.topics[about] = throttle{printed: time.Now()}
	return last.skipped, true
}
