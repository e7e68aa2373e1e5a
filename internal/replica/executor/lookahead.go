package executor

import (
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// A settingsLookahead finds the changes of settings in committed entries that are only on the disk,
// without executing them. It serves a replica whose disk is full or whose state is corrupt.
type settingsLookahead struct {
	settings statemachine.Settings // as they will be once the entry at through has been executed
	through  vsr.Index
	reading  bool // a job is reading the entries that follow
}

// SettingsAtHead returns the settings as they will be once the whole log has been executed.
// If it must first read entries from the disk, it starts to, and returns false.
func (x *Executor) SettingsAtHead() (statemachine.Settings, bool) {
	if x.lookahead == nil || x.lookahead.through < x.host.Applied() {
		x.lookahead = &settingsLookahead{settings: x.host.Stored().Settings, through: x.host.Applied()}
	}
	l := x.lookahead
	if l.through < x.host.State().ReadableThrough && len(x.protocol.Committed(l.through, 1)) == 0 {
		x.readAhead(l)
		return statemachine.Settings{}, false
	}
	founded := l.settings.After(x.protocol.EntriesOfKind(vsr.KindFounding, l.through))
	return founded.After(x.protocol.EntriesOfKind(vsr.KindSettings, l.through)), true
}

// readAhead reads on to the end of the committed entries, one job at a time. It stops at an entry
// that cannot be read, because that entry may be a revocation. The next caller tries again.
func (x *Executor) readAhead(l *settingsLookahead) {
	from, through := l.through+1, x.host.State().ReadableThrough
	if l.reading || from > through {
		return
	}
	l.reading = true
	x.host.Go(work.Prefetch, func() func() {
		entries, _ := x.log.Read(from, replayBytes)
		entries = entries[:min(len(entries), int(through-from+1))]
		return func() {
			l.reading = false
			if len(entries) > 0 && l == x.lookahead {
				l.settings = l.settings.After(entries)
				l.through += vsr.Index(len(entries))
				x.readAhead(l)
			}
		}
	})
}
