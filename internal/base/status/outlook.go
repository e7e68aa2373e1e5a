package status

import (
	"fmt"
	"math"
	"time"
)

// outgrownSoon is how long before a shortage the status begins to warn.
const outgrownSoon = 7 * 24 * time.Hour

// keptOutgrownSoon is the same for kept receipts. It is longer, because the best remedy is a change to the clients.
const keptOutgrownSoon = 90 * 24 * time.Hour

// An Outlook says whether the history that retention allows will fit a replica's disk and memory.
type Outlook struct {
	FinalBytes int64   `json:"final_bytes"`  // the size at which history will stop growing; 0 if no limit is known
	ReadsPerID float64 `json:"reads_per_id"` // the disk reads that a new id should cost now, once the index has settled

	// Memory is short when a new id costs half a disk read. Its NeededBytes is a value for index_memory.
	Memory Shortage `json:"memory"`
	// Disk is short when only its headroom is left. Its NeededBytes is the space to add.
	Disk Shortage `json:"disk"`

	Kept KeptOutlook `json:"kept"`
}

// A KeptOutlook describes the receipts that are kept of expired operations, and says whether they will fit beside history.
type KeptOutlook struct {
	Count       int64 `json:"count"`
	Bytes       int64 `json:"bytes"`         // on disk, with their part of the id index
	BytesPerDay int64 `json:"bytes_per_day"` // that expiry adds, once history has reached its limit
	// LastingShare is the fraction of history's disk space that its kept receipts would take, if it all expired.
	LastingShare float64 `json:"lasting_share"`

	// These are as in [Outlook], but without NeededBytes.
	Memory Shortage `json:"memory"`
	Disk   Shortage `json:"disk"`
}

// KeptRemedy says how to stop the growth of kept receipts.
const KeptRemedy = "Have clients use UUIDv7 ids, which leave almost none, or drop old receipts with `ledgerlog set retain-ids`"

// A Shortage is the forecast for one resource.
type Shortage struct {
	Expected    bool          `json:"expected"`     // history will outgrow the resource, or has
	In          time.Duration `json:"in_ns"`        // when, at the pace of the last day; 0 if it has
	NeededBytes int64         `json:"needed_bytes"` // what would avoid the shortage; 0 if history has no limit
}

// Seconds returns the time until the shortage, which is infinite if none is expected.
func (s Shortage) Seconds() float64 {
	if !s.Expected {
		return math.Inf(1)
	}
	return s.In.Seconds()
}

func (s Shortage) when() string {
	switch hours := int(math.Ceil(s.In.Hours())); {
	case hours == 0:
		return "has outgrown"
	case hours <= 48:
		return fmt.Sprintf("will, within %d h, outgrow", hours)
	default:
		return fmt.Sprintf("will, within %d days, outgrow", (hours+23)/24)
	}
}

// remedy names the resource to add, if some amount of it would do.
func (s Shortage) remedy(add string) string {
	if s.NeededBytes <= 0 {
		return "Limit history with `ledgerlog set retention`"
	}
	return fmt.Sprintf(add, sizeAbove(s.NeededBytes)) + ", or keep less history with `ledgerlog set retention`"
}

// sizeAbove rounds a size up, and spells it as a setting would.
func sizeAbove(bytes int64) string {
	if bytes > 4<<30 {
		return fmt.Sprintf("%dGiB", bytes>>30+1)
	}
	return fmt.Sprintf("%dMiB", bytes>>20+1)
}

// adviseOnOutlook names the replicas whose memory or disk will soon be outgrown by history, or by kept receipts.
func (o *Overview) adviseOnOutlook() {
	if slots, first := o.soonShort(outgrownSoon, func(r *Replica) Shortage { return r.Outlook.Memory }); len(slots) > 0 {
		o.advise("History %s the id index's memory on %s, and writes slow down beyond that. %s.",
			first.when(), Name(slots), first.remedy("Raise index_memory to %s"))
	}
	// A disk that is already short has advice of its own.
	if slots, first := o.soonShort(outgrownSoon, func(r *Replica) Shortage { return r.Outlook.Disk }); len(slots) > 0 && first.In > 0 {
		o.advise("History %s the disk of %s. %s.", first.when(), Name(slots), first.remedy("Add %s of space"))
	}
	if slots, first := o.soonShort(keptOutgrownSoon, func(r *Replica) Shortage { return r.Outlook.Kept.Disk }); len(slots) > 0 {
		o.advise("The store of kept receipts %s the disk of %s, and ids that are not UUIDv7 are then refused. %s.", first.when(), Name(slots), KeptRemedy)
	}
	if slots, first := o.soonShort(outgrownSoon, func(r *Replica) Shortage { return r.Outlook.Kept.Memory }); len(slots) > 0 {
		o.advise("The store of kept receipts %s the id index's memory on %s, and writes slow down beyond that. %s.", first.when(), Name(slots), KeptRemedy)
	}
}

// soonShort lists the replicas that expect a shortage within some time, and returns the earliest shortage.
func (o *Overview) soonShort(within time.Duration, shortageOf func(*Replica) Shortage) (slots []int, first Shortage) {
	for _, report := range o.Replicas {
		if report.Replica == nil || !o.includes(report.Replica) {
			continue
		}
		if s := shortageOf(report.Replica); s.Expected && s.In < within {
			slots = append(slots, report.Slot)
			if s.Seconds() < first.Seconds() {
				first = s
			}
		}
	}
	return slots, first
}
