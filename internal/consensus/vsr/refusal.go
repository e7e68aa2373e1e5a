package vsr

import (
	"fmt"
	"slices"
	"strings"
)

// A Refusal says why a [Change] was not made. The zero Refusal means that it was accepted.
type Refusal struct {
	Reason Reason
	Slots  SlotSet // the slots that the reason is about, if any
}

// A Reason is a kind of [Refusal]. Its number goes over the network, so add new reasons only at the end.
type Reason uint8

// The reasons. [Refusal.Error] explains each.
const (
	Busy Reason = iota + 1
	HandingOver
	Outdated
	Malformed
	InUse
	NotStandby
	NotMember
	BadSize
	NotCaughtUp
	NoQuorum
	SiteMajority
	NoWatermark
	Uninformed
	NotNextVersion
	OldBuild
	UnknownBuild
	NotVoting
	Lagging
	ShortOfSpace
	_ // no longer in use
	OldSnapshots
	RestsOnStandby
)

// explanations has the text of each reason. SLOTS stands for the refusal's slots.
var explanations = map[Reason]string{
	Busy:        "there is no settled primary, or another change is under way: try again",
	HandingOver: "the primary is to be demoted, so it is first handing over to another member: try again",
	Outdated:    "the membership has changed since this request was made: look at the members, and ask again if the change is still wanted",
	Malformed:   "one change adds standbys, removes standbys, promotes two, demotes two, or swaps one for one",
	InUse:       "the cluster already has SLOTS: choose a free slot",
	NotStandby:  "only a standby can be promoted or removed, which rules out SLOTS: add a new replica first, and demote or swap a member first",
	NotMember:   "only a member can be demoted, which rules out SLOTS",
	BadSize:     "a cluster has 3, 5 or 7 members",
	NotCaughtUp: "a standby must be running and must have caught up before it votes: wait for SLOTS",
	NoQuorum:    "too few of the old or of the new members are answering, so the change would stall the cluster: bring back SLOTS",
	SiteMajority: "one site would hold a majority of the members, with SLOTS, and losing that site would stall the cluster: " +
		"choose another site, or give --allow-site-majority",
	NoWatermark: "a cluster that has grown tolerates more old disk images only if every member keeps a watermark, and none vouches for SLOTS: " +
		"start each with --watermark, or give --allow-unvouched",
	Uninformed: "every replica that stays must first confirm the present members, or it could later restart the cluster with the old ones: " +
		"wait for SLOTS, or remove any that is gone for good in the same command",
	NotNextVersion: "the cluster version goes up by one at a time",
	OldBuild:       "every replica must first run a build that supports the new version: upgrade SLOTS",
	UnknownBuild: "every replica that has a seat must first say that it supports the new version: start SLOTS on the new build, " +
		"or wait until a seat that nobody uses has been vacated",
	NotVoting:    "a replica that is down or rebuilding can afterwards run only the new build: wait for SLOTS, or give --allow-absent",
	Lagging:      "after the change, writes would stop until a member that is behind had caught up: wait for SLOTS",
	ShortOfSpace: "after the change, too few members would have disk space for new writes: first free some on SLOTS",
	OldSnapshots: "snapshots and old disks that miss this change could later restart the cluster as it was, and lose writes: " +
		"make sure that none of them ever runs again, and give --allow-old-disks",
	RestsOnStandby: "the cluster would stall if a standby failed while it was being promoted: first bring back or swap out SLOTS",
}

func (r Refusal) Error() string {
	text, known := explanations[r.Reason]
	if !known {
		return fmt.Sprintf("the primary refused the change, for a reason that this build does not know (%d)", r.Reason)
	}
	slots := strings.ReplaceAll(strings.Trim(r.Slots.String(), "[]"), " ", ", ")
	if r.Slots.Len() == 1 {
		return strings.ReplaceAll(text, "SLOTS", "replica "+slots)
	}
	return strings.ReplaceAll(text, "SLOTS", "replicas "+slots)
}

// Temporary reports whether the same request is likely to be accepted in a moment.
func (r Refusal) Temporary() bool { return r.Reason == Busy || r.Reason == HandingOver }

// MayPass reports whether the refusal may have come only from an answer that is still on its way.
func (r Refusal) MayPass() bool {
	return r.Temporary() || r.Unsafe() && r.Reason != SiteMajority && r.Reason != OldSnapshots
}

// Unsafe reports whether the change is a valid one, which would harm the cluster as it is now.
func (r Refusal) Unsafe() bool {
	return slices.Contains([]Reason{
		NotCaughtUp, NoQuorum, SiteMajority, NoWatermark, Uninformed, OldBuild, UnknownBuild, NotVoting, Lagging, ShortOfSpace,
		OldSnapshots, RestsOnStandby,
	}, r.Reason)
}
