package upkeep

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/headroom"
)

// forecastInterval is how often the outlook is brought up to date.
const forecastInterval = 10 * time.Second

// An Outlook keeps the forecast of whether history will outgrow this replica's memory or disk.
type Outlook struct {
	host   Host
	store  GrowingStore
	copier Copier

	latest status.Outlook
	nextAt time.Duration

	warnedOfMemory, warnedOfDisk bool
}

// A GrowingStore is the part of [statemachine.Machine] that a forecast reads.
type GrowingStore interface{ Growth() statemachine.Growth }

// NewOutlook returns an Outlook that has made no forecast yet.
func NewOutlook(host Host, store GrowingStore, copier Copier) *Outlook {
	return &Outlook{host: host, store: store, copier: copier}
}

// Latest returns the latest forecast.
func (o *Outlook) Latest() status.Outlook { return o.latest }

// Tick makes a forecast if one is due, which it is at the first tick. A retention that can't fit is
// logged at once, however far off the shortage is.
func (o *Outlook) Tick(roomBytes int64) {
	if o.host.Now() < o.nextAt || o.copier.Copying() { // a copy takes space that history does not yet show
		return
	}
	o.nextAt = o.host.Now() + forecastInterval
	o.latest = headroom.Forecast(o.store.Growth(), roomBytes)
	memory, disk := o.latest.Memory.NeededBytes, o.latest.Disk.NeededBytes
	if memory > 0 && !o.warnedOfMemory {
		o.warnedOfMemory = true
		o.host.Logger().Warn("retention allows more random ids than the index has memory for, so writes will slow down: raise storage.index_memory, or keep less history",
			"history_bytes", o.latest.FinalBytes, "index_memory_needed", memory)
	}
	if disk > 0 && !o.warnedOfDisk {
		o.warnedOfDisk = true
		o.host.Logger().Warn("retention allows more history than this disk can hold: add space, or keep less history",
			"history_bytes", o.latest.FinalBytes, "more_bytes_needed", disk)
	}
}
