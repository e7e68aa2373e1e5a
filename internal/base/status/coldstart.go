package status

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Trust says how far a cold start may trust a disk.
type Trust string

// The states of a disk, from the least trusted to the most.
const (
	NoHistory Trust = "no history" // it has not been seated since it was last blank
	GoneBack  Trust = "gone back"  // it holds less than its watermark records, and counts as blank
	Copied    Trust = "copied"     // its files are copies of another disk's, and it counts as blank
	Unvouched Trust = "unvouched"  // it has history, but no watermark shows that it is not an old image
	Vouched   Trust = "vouched"    // it has history, and reaches a watermark that is up to date
)

// A ColdStart is what a replica knows about restarting the cluster from its disks.
type ColdStart struct {
	Trust Trust `json:"trust"` // of its own disk
	// WentBackAt is when this process started, if its disk had then gone back. It outlasts the state GoneBack.
	WentBackAt time.Time `json:"went_back_at,omitzero"`
	// HeadView is the view of its last entry. Of two logs, the better has the higher HeadView, and
	// then the higher Replica.Head.
	HeadView uint64 `json:"head_view"`
	// WaitLeft is how much longer a roll call will wait for the silent replicas. It is nil unless
	// that wait is running.
	WaitLeft *time.Duration `json:"wait_left_ns,omitempty"`
	// WaitIgnored says that the cluster file sets cold_start_wait, but that only a bare quorum could go on after it, and nobody has accepted that risk.
	WaitIgnored bool `json:"wait_ignored,omitempty"`
	// ResumeWithout lists the silent replicas, if this replica would now make a plan to resume without them.
	ResumeWithout []int `json:"resume_without,omitempty"`

	// HeardOfLog says that this replica is blank, but that a peer or a watermark shows that there has been a log.
	HeardOfLog bool `json:"heard_of_log,omitempty"`

	// Generation names the last cold start, or the founding, on which this replica relies. It is empty before cluster version 5.
	Generation string `json:"generation,omitempty"`
	// Forked lists the slots from which some machine has lately reported another branch of the log.
	Forked []int `json:"forked,omitempty"`
	// Halted says that this replica's branch has stopped serving because of another branch.
	Halted bool `json:"halted,omitempty"`

	// WentWithout lists the slots that the latest short roll call went without, and WentWithoutAt is
	// the time of that call. They are set only if this process saw the call commit.
	WentWithout   []int     `json:"went_without,omitempty"`
	WentWithoutAt time.Time `json:"went_without_at,omitzero"`
}

func (c *ColdStart) inFork() bool { return c.Halted || len(c.Forked) > 0 }

// A Predecessor is the log from which this log was salvaged.
type Predecessor struct {
	LogID    string `json:"log_id"`
	Position uint64 `json:"position"` // the two logs are the same through this position, and may differ after it
}

// adviseOnFork says which branch each replica is on, once some replica has met another branch.
func (o *Overview) adviseOnFork() {
	var generations []string
	sides, met := map[string][]*Replica{}, false
	for _, report := range o.Replicas {
		if r := report.Replica; r != nil && o.includes(r) && r.LogID != "" {
			generation := r.ColdStart.Generation
			if sides[generation] == nil {
				generations = append(generations, generation)
			}
			sides[generation], met = append(sides[generation], r), met || len(r.ColdStart.Forked) > 0
		}
	}
	if !met {
		return
	}
	var descriptions []string
	for _, generation := range generations {
		descriptions = append(descriptions, describeSide(generation, sides[generation]))
	}
	advice := "Keep every data directory."
	if len(generations) == 1 && generations[0] != "" {
		advice = "The other branch is on machines that did not answer at these addresses: find and stop those."
	}
	o.advise("The log has two branches, and each may hold payments that the other lacks. %s. %s", strings.Join(descriptions, ". "), advice)
}

func describeSide(generation string, replicas []*Replica) string {
	var slots []int
	position, state := uint64(0), "not serving"
	for _, r := range replicas {
		slots, position = append(slots, r.Slot), max(position, r.Position)
		if r.serves() {
			state = "serving"
		}
	}
	return fmt.Sprintf("Generation %s is on %s, at position %d, and is %s", cmp.Or(generation, "0"), Name(slots), position, state)
}

// adviseOnStall passes on what the witness awaits. A replica that is awaited although it has answered
// is not down, so the advice for it is to repair a link.
func (o *Overview) adviseOnStall(witness *Replica) {
	running := func(slot int) bool {
		return slices.ContainsFunc(o.Replicas, func(r Report) bool { return r.Replica != nil && r.Replica.Slot == slot && o.includes(r.Replica) })
	}
	o.Awaiting = witness.Awaiting
	onlyLinks := len(o.Awaiting) > 0 && !slices.ContainsFunc(o.Awaiting, func(slot int) bool { return !running(slot) })
	if onlyLinks {
		o.Awaiting = nil
	} else if witness.Notice != "" && (o.LogID != "" || o.LogMissing || len(o.Awaiting) > 0) {
		o.advise("%s", sentence(witness.Notice))
	}
	for _, report := range o.Replicas {
		if r := report.Replica; r != nil && o.includes(r) {
			unheard := slices.DeleteFunc(slices.Clone(r.Awaiting), func(slot int) bool { return !running(slot) })
			if len(unheard) > 0 {
				o.advise("Replica %d hears nothing from %s, although both ends run: check the link, the peer port and the certificates.", r.Slot, Name(unheard))
			}
		}
	}
}

// adviseOnColdStart says what a stalled cluster can do without its silent replicas, and names the
// disks that would not help.
func (o *Overview) adviseOnColdStart() {
	slots := map[Trust][]int{}
	for _, m := range o.Members {
		slots[m.Trust] = append(slots[m.Trust], m.Slot)
	}
	if wentBack := slots[GoneBack]; len(wentBack) > 0 {
		o.advise("The data of %s is older than its watermark: check that the right disk is mounted. It counts as blank until it has caught up.", Name(wentBack))
	}
	if copied := slots[Copied]; len(copied) > 0 {
		o.advise("The data of %s is a copy, which counts as blank until it has caught up. If too few originals run, start those, "+
			"or take them to the new disks with `ledgerlog move`. Copies alone run only as a new log: see `ledgerlog salvage`.", Name(copied))
	}
	if len(o.Awaiting) > 0 {
		o.adviseOnGoingWithout()
	}
}

// adviseOnGoingWithout passes on what the replica with the best log would do. Only that replica can tell what will work.
func (o *Overview) adviseOnGoingWithout() {
	var left *time.Duration
	var without []int
	for _, report := range o.Replicas {
		if r := report.Replica; r != nil && o.includes(r) {
			left = cmp.Or(left, r.ColdStart.WaitLeft)
			if len(r.ColdStart.ResumeWithout) > 0 {
				left, without = cmp.Or(r.ColdStart.WaitLeft, left), r.ColdStart.ResumeWithout
			}
		}
	}
	if left != nil {
		o.advise("The cluster will resume without %s in %v.", Name(o.Awaiting), max(left.Round(time.Second), time.Second))
	}
	if len(without) > 0 {
		var list []string
		for _, slot := range without {
			list = append(list, strconv.Itoa(slot))
		}
		o.advise("To go on without %s, see the plan that `ledgerlog resume --without %s` prints.", Name(without), strings.Join(list, ","))
	}
}

// adviseOnIgnoredWait names the replicas that ignore cold_start_wait. An operator must learn of that before the power fails.
func (o *Overview) adviseOnIgnoredWait() {
	var slots []int
	for _, report := range o.Replicas {
		if r := report.Replica; r != nil && o.includes(r) && r.ColdStart.WaitIgnored {
			slots = append(slots, r.Slot)
		}
	}
	slices.Sort(slots)
	if len(slots) > 0 {
		o.advise("The setting cold_start_wait has no effect on %s, so a restart may wait for ever for a silent machine: "+
			"see --allow-old-disks in `ledgerlog start --help`, or remove the setting.", Name(slices.Compact(slots)))
	}
}
