package config

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// MinRebuildMaxRate is the lowest limit that may be put on rebuilds, in bytes a second.
const MinRebuildMaxRate = 64 << 10

// diskBlock is the unit of direct reads and writes.
const diskBlock Size = 4 << 10

// checkLimits refuses values so small that a cluster would not work, or would work only while
// idle. The minimums are not recommendations: a cluster that uses them is slow. A test in package
// server runs a cluster at the smallest accepted value of every key.
func (c *Cluster) checkLimits() []error {
	p := c.Protocol
	errs := []error{
		atLeast("clients.queue_delay_target", c.Clients.QueueDelayTarget.Duration, 75*time.Millisecond), // several of a replica's ticks
		atLeast("log.segment_size", c.Log.SegmentSize, diskBlock),
		atLeast("log.checkpoint_interval", c.Log.CheckpointInterval, diskBlock),
		atLeast("log.retain_age", c.Log.RetainAge.Duration, MinRetainAge),
		atLeast("storage.memory", c.Storage.Memory, 1<<20),
		atLeast("storage.index_memory", c.Storage.IndexMemory, 2<<20), // with less, a segment's ids make hundreds of tiny memtables
		atLeast("storage.wal_file_size", c.Storage.WALFileSize, 1<<20),
		atLeast("storage.scrub_period", c.Storage.ScrubPeriod.Duration, time.Second),
		atLeast("rebuild.max_rate", c.Rebuild.MaxRate, MinRebuildMaxRate),
		atLeast("protocol.window", p.Window, 64<<10),
		atLeast("protocol.flight", p.Flight, 64<<10),
		atLeast("protocol.heartbeat", p.Heartbeat.Duration, 10*time.Millisecond), // a replica's timers run this often
		atLeast("protocol.election", p.Election.Duration, 100*time.Millisecond),
		atLeast("protocol.stall", p.Stall.Duration, 100*time.Millisecond),
		atLeast("protocol.vacate", p.Vacate.Duration, time.Second),
		atLeast("protocol.cold_start_wait", p.ColdStartWait.Limit, time.Second),
	}
	if lag := p.MaxFollowerLag; lag != nil && lag.Duration != 0 && lag.Duration < time.Second {
		errs = append(errs, fmt.Errorf(`protocol.max_follower_lag: %v is too small; give at least 1s, or "0s" for no bound`, lag.Duration))
	}
	if c.Log.ChunkSize%diskBlock != 0 {
		errs = append(errs, fmt.Errorf("log.chunk_size: %v is not a whole number of disk blocks; give a multiple of %v", c.Log.ChunkSize, diskBlock))
	}
	timeouts := vsr.Tuning{Heartbeat: p.Heartbeat.Duration, Election: p.Election.Duration}.WithDefaults()
	if vacate := p.Vacate.Duration; vacate != 0 && vacate <= timeouts.Election {
		errs = append(errs, fmt.Errorf("protocol.vacate: %v is not more than protocol.election, %v, so a replica would lose its seat before it was missed; raise the first or lower the second",
			vacate, timeouts.Election))
	}
	if timeouts.Heartbeat > timeouts.Election/2 {
		errs = append(errs, fmt.Errorf("protocol.heartbeat: %v is more than half of protocol.election, %v, so no primary would stay in office; lower the first or raise the second",
			timeouts.Heartbeat, timeouts.Election))
	}
	return errs
}

// atLeast returns an error if value is below minimum. It accepts zero, which means the key's
// default.
func atLeast[T ~int64](key string, value, minimum T) error {
	if cmp.Or(value, minimum) < minimum {
		return fmt.Errorf("%s: %v is too small; give at least %v, or leave it out", key, value, minimum)
	}
	return nil
}

// MinRetainAge is the shortest retention by age. With less, ids could expire while a client fails
// over to another replica.
const MinRetainAge = time.Second
