package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/clock"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// keptEvents is how many of the latest events status shows.
const keptEvents = 32

// A loop is the context that the parts of a replica share: the environment, the layers below,
// the time, and the latest state of those layers. It knows none of the parts.
type loop struct {
	config Config
	tuning vsr.Tuning // config.Protocol, with its defaults
	env    Env
	logger *slog.Logger
	probe  func(string)

	protocol *vsr.Replica
	log      *wal.Log
	store    *statemachine.Machine
	repairs  *repair.Recorder

	now         time.Duration // the monotonic clock, as of the input being handled
	clock       *clock.Clock
	serviceTime serviceTime
	barrier     catchUpBarrier

	state  vsr.State          // as of the last step; only Replica.observe changes it
	stored statemachine.State // as of the last job or tick; only the executor changes it

	events []status.Event // the latest, oldest first
	err    error          // why the process must stop
}

// applied returns the index of the last entry executed.
func (l *loop) applied() vsr.Index { return l.stored.Applied.Index }

// Position returns the last position executed.
func (l *loop) Position() ledger.Position { return l.stored.Position }

// readClock brings the time up to date before an input is handled.
func (l *loop) readClock() {
	last := l.now
	l.now = l.env.Now()
	if l.now-last > longPauseTimeouts*l.tuning.Election {
		l.probe("replica wakes from a long pause")
		l.barrier = catchUpBarrier{ticket: l.protocol.BeginRead()}
	}
	l.clock.Advance(l.now, l.env.Wall().UnixNano())
	l.serviceTime.advance(l.clock.Running(), l.applied(), l.state.Head.Index)
	l.protocol.SetTime(l.now, l.clock.Time(), l.serviceTime.elapsed)
}

// then returns a job's continuation, which calls next if the job succeeded and otherwise stops the
// process. After a failed write or sync nobody knows what the disk holds, so it is never retried.
func (l *loop) then(what string, err error, next func()) func() {
	return func() {
		l.readClock()
		if err != nil {
			l.fail(fmt.Errorf("%s: %w", what, err))
		} else {
			next()
		}
	}
}

// fail stops the replica. The first error is the one reported.
func (l *loop) fail(err error) { l.err = cmp.Or(l.err, err) }

// record logs an event, given with slog's key-value pairs, and keeps it for status.
func (l *loop) record(what string, pairs ...any) {
	l.logger.Info(what, pairs...)
	var details []string
	for pair := range slices.Chunk(pairs, 2) {
		detail := fmt.Sprintf("%v %v", pair[0], pair[1])
		details = append(details, strings.TrimPrefix(detail, strings.TrimPrefix(what, "new ")+" ")) // not "new view: view 5"
	}
	event := status.Event{Time: l.env.Wall(), Text: what + ": " + strings.Join(details, ", ")}
	l.events = append(l.events[max(0, len(l.events)-keptEvents+1):], event)
}
