package status

import (
	"fmt"
	"slices"
	"time"
)

// fillingSoon is how long before a disk is full the status begins to warn.
const fillingSoon = 3 * 24 * time.Hour

// mostUsefulLastingShare is the [KeptOutlook.LastingShare] above which less history is no remedy for a full disk.
const mostUsefulLastingShare = 0.75

// StartAdvice tells an operator what to do about replicas that are not running. It does not
// suggest an empty directory while any disk is short of space. The missing replica may have
// stopped for the same reason, and its data is then intact and needed.
func StartAdvice(disks ...Disk) string {
	for _, disk := range disks {
		if disk.Short() {
			return "start what is stopped, on its own directory, once its disk has some free space"
		}
	}
	return "start what is stopped, on an empty directory if its disk is gone"
}

func (o *Overview) disks() (disks []Disk) {
	for _, m := range o.Members {
		disks = append(disks, m.Disk)
	}
	return disks
}

// spaceRemedy says how to gain room, given what takes the space.
func (o *Overview) spaceRemedy() string {
	var historyBytes, stateBytes int64
	for _, r := range o.Replicas {
		if r.Replica == nil {
			continue
		}
		if r.Outlook.Kept.LastingShare > mostUsefulLastingShare {
			return "Less history would free little or nothing, because its expiry would leave receipts that are about as large. Add space"
		}
		historyBytes, stateBytes = max(historyBytes, r.RetainedBytes), max(stateBytes, r.StateHeadroomBytes)
	}
	if stateBytes > historyBytes {
		return fmt.Sprintf("Checkpoints of the accounts and the open holds need up to %s of headroom, and `ledgerlog set retention` "+
			"could delete at most %s of history. Add space", sizeAbove(stateBytes), sizeAbove(historyBytes))
	}
	return "Add space, or keep less history with `ledgerlog set retention`"
}

// adviseOnSpace says which disks are short of space, or soon will be.
func (o *Overview) adviseOnSpace() {
	remedy := o.spaceRemedy()
	var lackInodes []int
	for _, m := range o.Members {
		if m.Disk.ShortOfInodes {
			lackInodes = append(lackInodes, m.Slot)
		}
	}
	if len(lackInodes) > 0 {
		o.advise("The file system of %s has few or no inodes left: see `df -i`.", Name(lackInodes))
		if !slices.ContainsFunc(o.disks(), func(d Disk) bool { return d.RoomBytes() < 0 }) {
			remedy = "Remove other programs' files, or enlarge the file system"
		}
	}
	var low, full, filling, tooSmall []int
	soonest := fillingSoon
	for _, m := range o.Members {
		switch {
		case m.Role == Unreachable:
		case m.Disk.State == DiskFull:
			full = append(full, m.Slot)
		case m.Rebuild != nil && m.Disk.State != "" && m.Rebuild.BytesLeft > m.Disk.FreeBytes:
			tooSmall = append(tooSmall, m.Slot)
		case m.Disk.State == DiskLow:
			low = append(low, m.Slot)
		case m.Disk.TimeUntilFull > 0 && m.Disk.TimeUntilFull < fillingSoon:
			filling, soonest = append(filling, m.Slot), min(soonest, m.Disk.TimeUntilFull)
		}
	}
	if o.NoSpace && slices.ContainsFunc(o.Replicas, func(r Report) bool { return r.Replica != nil && r.NoSpace }) {
		o.advise("Too few disks have room for new writes. %s; writes then resume by themselves. Do not delete any replica's files.", remedy)
		low = nil
	} else if slices.ContainsFunc(o.Replicas, func(r Report) bool { return r.Replica != nil && r.Ready && r.NoSpaceForUndated }) {
		o.advise("The disks have no room for more kept receipts beside the history that is retained, so new ids are refused unless they are UUIDv7. Have clients use UUIDv7, from clocks that are right. " +
			"Receipts go on growing until the present history has expired. If they will not fit, add space, keep less history with `ledgerlog set retention`, or drop old receipts with `ledgerlog set retain-ids`.")
	}
	for _, group := range []struct {
		slots   []int
		trouble string
	}{
		{full, "The disk of %s is full: until there is room it stores no more of the log, and is no help to a quorum."},
		{tooSmall, "The disk of %s is too small for what is left to copy, so the copy will pause."},
		{low, "The disk of %s has only its headroom left."},
		{filling, "At the present pace, the disk of %s will be full in as little as " + timeAbove(soonest) + "."},
	} {
		if len(group.slots) > 0 {
			o.advise("%s %s.", fmt.Sprintf(group.trouble, Name(group.slots)), remedy)
		}
	}
}

// timeAbove rounds a forecast up to whole minutes, hours or days.
func timeAbove(d time.Duration) string {
	unit, name := 24*time.Hour, "days"
	if d < 2*time.Hour {
		unit, name = time.Minute, "min"
	} else if d < 48*time.Hour {
		unit, name = time.Hour, "h"
	}
	return fmt.Sprintf("%d %s", (d+unit-1)/unit, name)
}
