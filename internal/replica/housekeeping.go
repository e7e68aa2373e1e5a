package replica

import (
	"context"

	"github.com/ledgerlog/ledgerlog/internal/replica/upkeep"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// housekeeping is the work that keeps a replica's disk in order, off the commit path. Package upkeep has its parts.
type housekeeping struct {
	outlook     *upkeep.Outlook
	indexReport upkeep.IndexReport
	maintenance *upkeep.Maintenance
	discarder   *upkeep.Discarder
	scrubber    *upkeep.Scrubber
	lister      *upkeep.Lister
	replayBound *upkeep.ReplayBound
}

func (r *Replica) wireUpkeep(host upkeep.Host, lists *postings.Index) {
	config, h := &r.config, &r.housekeeping
	h.outlook = upkeep.NewOutlook(host, r.machine, r.agent)
	r.space = upkeep.NewSpace(h.outlook, upkeep.SpaceConfig{
		FS: config.FS, LogFileBytes: config.Log.FileBytes, MarginBytes: config.SpaceMarginBytes,
		Heartbeat: r.tuning.Heartbeat, StallAfter: config.StallAfter,
	}, r.protocol, r.machine, r.log, r.health)
	h.maintenance = upkeep.NewMaintenance(r.space, r.machine, r.executor, r.divergence)
	h.discarder = upkeep.NewDiscarder(r.space, r.tuning)
	h.scrubber = upkeep.NewScrubber(r.space, upkeep.ScrubConfig{
		Period: config.ScrubPeriod, Pause: config.ScrubPause, BytesPerSecond: config.ScrubBytesPerSecond, Repairs: r.repairs,
	}, r.machine.Storage().Scrubber(), lists)
	h.lister = upkeep.NewLister(r.space, lists, listedHistory{&r.history, context.Background(), false}, r.executor.Backlogged)
	h.replayBound = upkeep.NewReplayBound(host, r.machine.Bookmark)
}

// tick starts the jobs that are due.
func (h *housekeeping) tick() {
	h.maintenance.Run()
	h.discarder.Tick()
	h.tickScrubber()
	h.lister.Tick()
}

func (h *housekeeping) tickScrubber() { h.scrubber.Tick(h.maintenance.Checkpoint()) }
