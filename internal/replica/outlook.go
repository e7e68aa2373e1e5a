package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/headroom"
	"github.com/ledgerlog/ledgerlog/internal/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/status"
)

// forecastInterval is how often the outlook is brought up to date.
const forecastInterval = 10 * time.Second

// An outlook keeps the forecast of whether history will outgrow this replica's memory or disk.
type outlook struct {
	*shared
	agent *rebuild.Agent

	latest status.Outlook
	nextAt time.Duration

	warnedOfMemory, warnedOfDisk bool
}

// tick makes a forecast if one is due, which it is at the first tick. A retention that can't fit is
// logged at once, however far off the shortage is.
func (o *outlook) tick(roomBytes int64) {
	if o.now < o.nextAt || o.agent.Copying() { // a copy takes space that history does not yet show
		return
	}
	o.nextAt = o.now + forecastInterval
	o.latest = headroom.Forecast(o.machine.Growth(), roomBytes)
	memory, disk := o.latest.Memory.NeededBytes, o.latest.Disk.NeededBytes
	if memory > 0 && !o.warnedOfMemory {
		o.warnedOfMemory = true
		o.logger.Warn("retention allows more random ids than the index has memory for, so writes will slow down: raise storage.index_memory, or keep less history",
			"history_bytes", o.latest.FinalBytes, "index_memory_needed", memory)
	}
	if disk > 0 && !o.warnedOfDisk {
		o.warnedOfDisk = true
		o.logger.Warn("retention allows more history than this disk can hold: add space, or keep less history",
			"history_bytes", o.latest.FinalBytes, "more_bytes_needed", disk)
	}
}
