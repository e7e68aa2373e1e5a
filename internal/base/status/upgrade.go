package status

import (
	"fmt"
	"strings"
)

// A Build is the program that a replica runs.
type Build struct {
	Name string `json:"name"`
	// Oldest and Newest are the range of cluster versions that the build supports.
	Oldest uint32 `json:"oldest_version"`
	Newest uint32 `json:"newest_version"`
}

// OldestPeerVersion is the cluster version that a peer's build must support, as release a5bef346 does.
const OldestPeerVersion = 7

// TooOldNotice tells an operator what to do about replicas whose builds do not support [OldestPeerVersion].
func TooOldNotice(slots []int) string {
	return fmt.Sprintf("this build cannot work with the one on %s, which is older than release a5bef346: "+
		"upgrade every replica to a5bef346 and finalise that upgrade first", Name(slots))
}

// Versions shows the range of cluster versions, such as "1-2".
func (b Build) Versions() string {
	switch b.Newest {
	case 0:
		return "-"
	case b.Oldest:
		return fmt.Sprint(b.Newest)
	}
	return fmt.Sprintf("%d-%d", b.Oldest, b.Newest)
}

// judgeStops says of each replica whether it is safe to stop. It counts the same voters as
// [Overview.Spare] does. A stop is safe if it leaves a quorum of them, and one more where the
// cluster's size allows that, so that a failure during the maintenance does not stall the cluster.
//
// Those voters must have answered themselves. A peer's word may be older than the question, and a voter may have frozen since.
func (o *Overview) judgeStops(witness *Replica) {
	needed, dependable := min(o.Quorum+1, o.Slots-1), 0
	for _, m := range o.Members {
		if m.dependable {
			dependable++
		}
	}
	answered := o.membersWhere(func(m *Member) bool { return m.answered })
	tooOld := o.membersWhere(func(m *Member) bool {
		return o.Quorum == 0 || m.Build.Newest != 0 && m.Build.Newest < OldestPeerVersion
	})
	for slot := range o.Members {
		m, others := &o.Members[slot], dependable
		if m.dependable {
			others--
		}
		remaining := o.dependable() &^ only(slot)
		switch {
		case tooOld != 0:
			m.WhyNotStop = TooOldNotice(tooOld.slots())
		case !o.Available:
			m.WhyNotStop = "the cluster is not taking writes"
		case witness.ChangePending:
			m.WhyNotStop = "a change of members or of the cluster version has yet to commit"
		case m.Standby && m.Role != Primary:
		case others < needed:
			m.WhyNotStop = fmt.Sprintf("only %d other members vote and keep up, and it takes %d", others, needed)
		case o.tolerated(remaining, hopedFor) < needed-o.Quorum:
			m.WhyNotStop = "too few of the other members have good links to each other"
		case o.tolerated(remaining, proven) < needed-o.Quorum:
			m.WhyNotStop = "the other members are unproven: " + strings.Join(o.unprovenReasons(slot), "; ")
		case o.tolerated(remaining&answered, proven) < needed-o.Quorum:
			m.WhyNotStop = fmt.Sprintf("no answer has come from %s, which may have failed just now", Name((remaining &^ answered).slots()))
		}
		m.SafeToStop = m.WhyNotStop == ""
	}
}

// adviseOnBuilds names the replicas whose builds can't be seated, and says when an upgrade can be finalised.
func (o *Overview) adviseOnBuilds(witness *Replica) {
	version := witness.LogVersion
	for _, r := range o.Replicas {
		if r.Replica != nil && o.includes(r.Replica) && witness.Primary < 0 {
			version = max(version, r.LogVersion) // any replica's log may be the one that a roll call goes by
		}
	}
	if version == 0 {
		return
	}
	var unsupported []int
	allSupportNext := true
	for _, m := range o.Members {
		if m.absent {
			continue
		}
		if m.Build.Newest != 0 && (version < m.Build.Oldest || version > m.Build.Newest) {
			unsupported = append(unsupported, m.Slot)
		}
		allSupportNext = allSupportNext && m.Build.Newest > version
	}
	if len(unsupported) > 0 {
		o.advise("Start a build that supports cluster version %d on %s, which cannot vote until then.", version, Name(unsupported))
	} else if allSupportNext && o.Available {
		o.advise("Every replica supports cluster version %d: run `ledgerlog upgrade finalize` once you are sure that you will not go back.", version+1)
	}
}
