// Package upkeep looks after a replica's disk, off the commit path.
//
//	[Maintenance]  flushes, compacts and trims
//	[Scrubber]     searches for corruption
//	[Lister]       makes posting lists
//	[Space]        measures free space, and decides whether writes have room
//	[Discarder]    gives up a useless state to make room for a copy
//	[ReplayBound]  saves progress often enough for a quick restart
//	[Outlook]      forecasts whether history will fit
//	[IndexReport]  gathers the id index's figures
//
// Every method belongs on the replica's loop.
package upkeep

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
	"github.com/ledgerlog/ledgerlog/internal/replica/loop"
)

// A Host is the replica around this package.
type Host interface {
	loop.Loop
	// Wall reads the time of day.
	Wall() time.Time

	// Background returns the scheduler of all the jobs that are off the commit path.
	Background() *background.Scheduler

	// AskForCheckpoint asks the cluster for a checkpoint, and does not wait for the outcome.
	AskForCheckpoint()
	// HandOver makes a primary hand over, and reports false if no other replica is a better choice.
	HandOver(reason string) bool
}

// A Copier is the part of the rebuild agent that shares the disk with this package.
type Copier interface {
	Copying() bool
	CopyingAtSpeed() bool
	KeepLogAfter() vsr.Index
	StateIsUseless() bool
	StoredBytes() int64
	Allow(storedBytes, roomBytes int64)
	AllowEntries(entries, bytes int64)
}
