package wal

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A backup that is written over the files in place keeps their birth times. Only a control file that is
// younger than the backup exposes it. So a running log keeps making that file anew.

// renewalPeriod is how much of the log's age may pass between renewals. A renewal costs one write two more syncs.
const renewalPeriod = time.Minute

// renewIfDue comes before an entry is appended to the current file. A busy log never renews, because it
// begins new files all the time, and recycles the file that an earlier binding names.
func (l *Log) renewIfDue(next *vsr.Entry) error {
	due := next.Age-l.renewedAge >= renewalPeriod
	if due || l.offset == 0 {
		l.renewedAge = next.Age
	}
	if !due || l.offset == 0 || !l.control.isInPlace() {
		return nil
	}
	l.noteEnd()
	return l.control.renew()
}

// Seal is the last call before a replica closes its log. It exposes the backups that were taken while the replica ran.
// It also records where the log ends, so that the next start notices the loss of even the last write.
func (l *Log) Seal() error {
	if !l.control.isInPlace() {
		return nil
	}
	l.noteEnd()
	return l.Renew()
}

// noteEnd has the next control file record the log's end, which is durable. Older files of entries then count as damage.
func (l *Log) noteEnd() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := len(l.locations) - 1; last >= 0 {
		end := l.locations[last]
		l.control.state.recovered = filePosition{end.file.number, end.end()}
	}
}

// isInPlace reports whether the control file's name still leads to the file that is open. A renewal
// must not bind the state to a directory that someone has put in place of this one.
func (c *controlFile) isInPlace() bool {
	id, err := c.disk.Identify(controlName)
	return err == nil && id.Born == c.binding.controlBorn
}

// deleted reports whether the control file has lost its name, other than to its successor. Any goroutine may call it.
func (c *controlFile) deleted() bool {
	if !c.replacing.TryLock() {
		return false
	}
	defer c.replacing.Unlock()
	return c.file.Deleted()
}
