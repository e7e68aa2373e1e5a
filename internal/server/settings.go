package server

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// FoundingSettings returns what `init` would write into the log.
func FoundingSettings(c *config.Cluster) (statemachine.Settings, error) {
	s := statemachine.DefaultSettings()
	s.SegmentBytes = cmp.Or(int64(c.Log.SegmentSize), s.SegmentBytes)
	s.CheckpointBytes = cmp.Or(int64(c.Log.CheckpointInterval), s.CheckpointBytes)
	s.ChunkBytes = cmp.Or(int64(c.Log.ChunkSize), s.ChunkBytes)
	s.RetainBytes, s.RetainAge = int64(c.Log.RetainSize), c.Log.RetainAge.Duration
	s.MaxAccounts, s.MaxHolds = c.Log.MaxAccounts, c.Log.MaxHolds
	if err := s.Validate(); err != nil {
		return s, fmt.Errorf("in the configuration's [log] table, %w", err)
	}
	return s, nil
}

// replicaConfig maps the configuration file's keys to a replica's options. In both, zero means
// the default.
func replicaConfig(c *config.Cluster, slot vsr.Slot) replica.Config {
	storage := withMemoryDefaults(c.Storage, usableMemory(os.DirFS("/")))
	return replica.Config{
		Cluster: c.Name, Slot: slot, Sites: c.Sites(),
		Standbys: c.Membership().Standbys, Unlisted: vsr.FirstSlots(len(c.Replicas)) &^ c.Membership().Slots(),
		Protocol: vsr.Tuning{
			Heartbeat: c.Protocol.Heartbeat.Duration, Election: c.Protocol.Election.Duration,
			Stall: c.Protocol.Stall.Duration, Vacate: c.Protocol.Vacate.Duration,
			WindowBytes: int64(c.Protocol.Window), FlightBytes: int64(c.Protocol.Flight),
		},
		Flow: flow.Tuning{QueueDelayTarget: c.Clients.QueueDelayTarget.Duration, MaxFollowerLag: maxFollowerLag(c)},
		Log:  wal.Options{FileBytes: int64(c.Storage.WALFileSize), Secret: rand.Uint64()},
		Store: statemachine.Options{
			MemoryBytes: int64(storage.Memory),
			Index:       idindex.Options{MemoryBytes: int64(storage.IndexMemory), Secret: rand.Uint64()},
		},
		ScrubPeriod: c.Storage.ScrubPeriod.Duration, ScrubBytesPerSecond: int64(c.Storage.ScrubRate),
		Rebuild: rebuild.Config{
			MaxRate: int64(c.Rebuild.MaxRate), MinRate: int64(c.Rebuild.MinRate), Unthrottled: c.Rebuild.Unthrottled,
			ReadGate: &rebuild.ReadGate{Now: time.Now},
		},
	}
}

// coldStart returns the protocol's wait for silent members, and whether a bare quorum may go on after it. That needs both
// a wait in the cluster file and the operator's consent, since the consent alone may be meant for changes of members.
func (o *Options) coldStart() (wait time.Duration, bareQuorum bool) {
	set := o.Config.Protocol.ColdStartWait
	if set.Forever {
		return vsr.Forever, false
	}
	return set.Limit, set.Limit > 0 && o.AllowOldDisks
}

// maxFollowerLag maps the one key for which zero means "none" and not the default.
func maxFollowerLag(c *config.Cluster) time.Duration {
	if c.Protocol.MaxFollowerLag == nil {
		return flow.DefaultMaxFollowerLag
	}
	return cmp.Or(c.Protocol.MaxFollowerLag.Duration, flow.NoLagBound)
}

// locations returns where the configuration file says that the replicas are.
func locations(c *config.Cluster) (file statemachine.Directory) {
	for slot, r := range c.Replicas {
		file = file.With(vsr.Slot(slot), statemachine.Location{Site: r.Site, Peer: r.Peer, Client: r.Client})
	}
	return file
}
