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

	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/replica/loop"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// A Host is the replica around this package.
type Host interface {
	loop.Loop
	// Wall reads the time of day.
	Wall() time.Time

	// IOAllows reports whether the background I/O budget lets a class start a job now, and IOIdle says
	// that the class has no work. GoBackground starts a job, and charges its time to the class.
	IOAllows(flow.IOClass) bool
	IOIdle(flow.IOClass)
	GoBackground(flow.IOClass, work.Lane, work.Job)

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
