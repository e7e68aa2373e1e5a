package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Report is the result of asking one address for its status: either a Replica or an Error.
type Report struct {
	Address string `json:"address,omitempty"`
	Error   string `json:"error,omitempty"`
	*Replica
}

// An Overview is the state of the whole cluster, as far as some reports show it. The command
// line, the status page and the metrics all use it, so they always agree.
type Overview struct {
	Cluster string `json:"cluster"`
	LogID   string `json:"log_id"`
	// LogMissing says that the cluster has had a log, but that no replica which answered holds it.
	LogMissing bool   `json:"log_missing,omitempty"`
	View       uint64 `json:"view"`
	Position   uint64 `json:"position"`
	Available  bool   `json:"available"`
	Slots      int    `json:"slots"`  // how many members there are; standbys are not counted
	Quorum     int    `json:"quorum"` // how many voters a commit needs
	// NoSpace says that the cluster serves reads, but refuses writes because it lacks disk space.
	// Available is then false.
	NoSpace bool `json:"no_space"`
	// Stalled says that the cluster has a primary, but has answered none of its writes for two
	// seconds. Available is then false.
	Stalled bool `json:"stalled"`
	// Voters is the number of replicas that can contribute to a quorum now. It leaves out a
	// seated replica that is cut off from a working primary, or whose disk is full.
	Voters int `json:"voters"`
	// Spare is how many more replicas may fail, whichever they are, without stopping writes for
	// as long as five seconds. The voters that remain must keep up, and have good links to each other.
	Spare int `json:"spare"`
	// UnprovenSpare is by how much Spare would be higher if no member lacked evidence: see [Member.Unproven].
	UnprovenSpare int `json:"unproven_spare"`
	// SpareAssumes says what Spare takes on trust, because no affordable evidence could show it. Each is a sentence.
	SpareAssumes []string `json:"spare_assumes,omitempty"`
	// Standbys is how many standbys there are, and ReadyStandbys how many of them are running and have a seat.
	Standbys      int    `json:"standbys"`
	ReadyStandbys int    `json:"ready_standbys"`
	Epoch         uint64 `json:"epoch"` // how often the members or the standbys have changed
	// ClusterVersion is the version that the cluster runs as, whatever its replicas' builds.
	ClusterVersion uint32 `json:"cluster_version"`
	// Awaiting lists the slots without which a stalled cluster cannot go on.
	Awaiting []int `json:"awaiting,omitempty"`
	// Advice is what an operator should know or do, the most urgent first.
	Advice []string `json:"advice,omitempty"`

	Archive     *Archive     `json:"archive,omitempty"`
	Predecessor *Predecessor `json:"predecessor,omitempty"` // nil unless the log was salvaged

	Members  []Member `json:"members"` // in order of slot, standbys included
	Replicas []Report `json:"replicas"`
	// Fronts are those in the description that `ledgerlog status` was given. Replicas know nothing of their state.
	Fronts []Front `json:"fronts,omitempty"`
}

// A Front says whether one front serves clients.
type Front struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Address string `json:"address"`
	Ready   bool   `json:"ready"`
	Error   string `json:"error,omitempty"` // why it is not ready
}

// A Member is the state of one slot. It comes from that replica's own report if there is one, and
// otherwise from what a peer last heard.
type Member struct {
	Slot     int      `json:"slot"`
	Site     string   `json:"site"`
	Address  string   `json:"address,omitempty"`
	Role     Role     `json:"role"`
	Counts   bool     `json:"counts"` // it is counted in Overview.Voters
	Position uint64   `json:"position"`
	Lag      uint64   `json:"lag"`               // in operations
	Lagging  bool     `json:"lagging,omitempty"` // it votes, but is too far behind to count toward Overview.Spare
	Disk     Disk     `json:"disk,omitzero"`
	Rebuild  *Rebuild `json:"rebuild,omitempty"`
	Remark   string   `json:"remark,omitempty"`
	Trust    Trust    `json:"trust,omitempty"` // of its disk; empty if the replica itself did not answer
	// ClockSkew is how far its wall clock is ahead of the cluster time; nil if that is not known.
	ClockSkew *time.Duration `json:"clock_skew_ns,omitempty"`

	// Unproven says what a voter that keeps up has no recent evidence for, as a phrase such as "has not lately shown that...".
	Unproven string `json:"unproven,omitempty"`

	Standby bool `json:"standby,omitempty"` // it is no member, whatever it is doing
	// These are where the cluster knows the replica to be. Address is where it was asked.
	PeerAddress   string `json:"peer_address,omitempty"`
	ClientAddress string `json:"client_address,omitempty"`

	Build Build `json:"build,omitzero"` // zero if it is unreachable
	// SafeToStop says that it may be stopped for maintenance now. If not, WhyNotStop gives the reason.
	SafeToStop bool   `json:"safe_to_stop"`
	WhyNotStop string `json:"why_not_stop,omitempty"`

	answered   bool    // its own report is among those assessed
	dependable bool    // it votes and keeps up, so it counts toward Overview.Spare once it is proven
	thin       bool    // see Lag.Thin
	forked     bool    // the witness hears only another branch of the log from this slot
	absent     bool    // see Peer.Absent
	badLinks   slotSet // the members to which its link is bad, by the report of either end

	unprovenLinks                  slotSet // the members to which its link is unproven, by the report of either end
	unprovenRate, unprovenBacklogs slotSet // see Unproven.Links and Unproven.Backlogs
	unprovenExecution              bool
}

// Unreachable is the role of a member that neither answered nor is heard by its peers.
const Unreachable Role = "unreachable"

// Assess combines reports into an overview. One report is enough, because each describes the
// replica's peers too.
func Assess(reports ...Report) Overview {
	o := Overview{Replicas: reports}
	witness := bestInformed(reports)
	if witness == nil {
		for _, report := range reports {
			o.advise("%s", report.Error)
		}
		return o
	}
	o.Cluster, o.LogID, o.View = witness.Cluster, witness.LogID, witness.View
	o.Quorum = witness.Quorum
	o.LogMissing = o.LogID == "" && witness.ColdStart.HeardOfLog
	o.Predecessor, o.ClusterVersion = witness.Predecessor, witness.ClusterVersion
	for _, peer := range witness.Peers {
		o.Members = append(o.Members, memberFromPeer(peer))
	}
	unmatched := o.applyOwnReports(witness)
	o.place(witness)
	o.markBadLinks(witness)
	o.count(witness)
	o.judgeStops(witness)
	o.adviseOnFork()
	o.adviseOnCertificates(witness)
	o.adviseOnSpace()
	o.adviseOnOutlook()
	if o.Stalled {
		o.advise("The cluster has a primary, but writes are not committing: check the replicas' disks, and the speed and the MTU of the links between them.")
	}
	if o.Available || o.NoSpace {
		o.adviseAvailable()
	} else {
		o.adviseOnStall(witness)
	}
	for _, m := range o.Members {
		if m.Rebuild != nil && m.Rebuild.FallingBehind {
			o.advise("Replica %d copies more slowly than the log grows: raise the rebuild's maximum rate, repair its link, or lower the load.", m.Slot)
		}
	}
	o.adviseOnColdStart()
	o.adviseOnIgnoredWait()
	o.adviseOnLag(witness)
	o.adviseOnArchive(witness)
	o.adviseOnClocks(witness)
	o.adviseOnLinks()
	o.adviseOnBuilds(witness)
	o.dropAbsent()
	o.Advice = append(o.Advice, unmatched...)
	return o
}

// bestInformed picks the report to trust about the cluster as a whole, which the other functions
// call the witness. In order, it prefers a replica that serves clients in a view that is not deserted,
// holds no log that has been salvaged since, has history, knows its log, is in a later view, is the primary, and has a longer log.
func bestInformed(reports []Report) (best *Replica) {
	superseded := func(r *Replica) bool {
		return slices.ContainsFunc(reports, func(other Report) bool {
			return other.Replica != nil && other.Predecessor != nil && other.Predecessor.LogID == r.LogID
		})
	}
	for _, report := range reports {
		r := report.Replica
		if r != nil && (best == nil || cmp.Or(
			prefer(r.servesDespite(reports), best.servesDespite(reports)), prefer(!superseded(r), !superseded(best)),
			prefer(r.History, best.History), prefer(r.LogID != "", best.LogID != ""),
			cmp.Compare(r.View, best.View), prefer(r.Role == Primary, best.Role == Primary), cmp.Compare(r.Head, best.Head)) > 0) {
			best = r
		}
	}
	return best
}

// serves reports whether a replica is ready and has a primary. Ready alone is too weak: a replica goes
// on taking writes for a moment after it has lost its primary, and for seconds if it is very slow.
func (r *Replica) serves() bool { return r.Ready && r.Primary >= 0 }

// servesDespite reports whether a replica serves, and the other replicas' reports do not contradict that.
func (r *Replica) servesDespite(reports []Report) bool { return r.serves() && !r.deserted(reports) }

// Contradictory reports whether some replica serves in a view that others seem to have left. The reports are of
// different moments, so those others may only have had yet to join the view. Later reports settle that.
func (o *Overview) Contradictory() bool {
	return !o.Available && slices.ContainsFunc(o.Replicas, func(r Report) bool { return r.Replica != nil && r.serves() && r.deserted(o.Replicas) })
}

// deserted reports whether this replica's view can commit nothing more, because its primary has left it, or so many members
// that the rest are no quorum. A member has left if it votes in a later view, or has lost the primary of this one: the view
// rises only once a quorum has agreed to elect, which may be never.
// A replica whose loop is held up does not know that, and its last report stands until its watchdog replaces it.
func (r *Replica) deserted(reports []Report) bool {
	hasLeft := func(slot int) bool {
		return slices.ContainsFunc(reports, func(report Report) bool {
			other := report.Replica
			if other == nil || other.Slot != slot || other.LogID != r.LogID || !other.Role.Votes() {
				return false
			}
			return other.View > r.View || other.View == r.View && other.Role == Electing
		})
	}
	left, remaining := 0, 0
	for _, peer := range r.Peers {
		switch {
		case peer.Absent || peer.Standby:
		case hasLeft(peer.Slot):
			left++
		default:
			remaining++
		}
	}
	return hasLeft(r.Primary) || left > 0 && remaining < r.Quorum
}

func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// memberFromPeer describes a slot by what the witness last heard from it.
func memberFromPeer(p Peer) Member {
	if !p.Reachable {
		return Member{Slot: p.Slot, Site: p.Site, Role: Unreachable, Disk: p.Disk}
	}
	return Member{Slot: p.Slot, Site: p.Site, Role: p.Role, Position: p.Position, Rebuild: p.Rebuild, Disk: p.Disk, Build: p.Build}
}

// applyOwnReports replaces what the witness has heard about each replica with that replica's own
// report. It returns a message for each report that belongs to no slot.
func (o *Overview) applyOwnReports(witness *Replica) (unmatched []string) {
	// An address that doesn't answer cannot say which slot it is. But addresses are usually
	// listed in order of slot, so assume that if all the answers agree with it.
	inOrder := len(o.Replicas) == len(o.Members)
	for i, report := range o.Replicas {
		inOrder = inOrder && (report.Replica == nil || report.Slot == i)
	}
	for i, report := range o.Replicas {
		switch r := report.Replica; {
		case r == nil && inOrder:
			m := &o.Members[i]
			m.Address, m.Remark = report.Address, strings.TrimPrefix(report.Error, report.Address+": ")
			if m.Role != Unreachable {
				m.Remark = "its peers hear it, but from here: " + m.Remark
			}
		case r == nil:
			unmatched = append(unmatched, report.Error)
		case r.Slot >= len(o.Members) && r.Cluster == o.Cluster && (r.LogID == "" || r.LogID == o.LogID):
			unmatched = append(unmatched, fmt.Sprintf("%s is replica %d, which has been removed from the cluster, or not yet added.", report.Address, r.Slot))
		case !o.includes(r):
			unmatched = append(unmatched, fmt.Sprintf("%s belongs to cluster %s with log %s, not to this one: check its address and its directory.",
				report.Address, r.Cluster, r.LogID))
		default:
			m := &o.Members[r.Slot]
			m.Address, m.answered = report.Address, true
			m.Role = r.Role
			m.Position = r.Position
			m.Remark = remark(r, witness)
			m.Rebuild = nil
			m.Disk, m.Build = r.Disk, r.Build
			m.Trust = r.ColdStart.Trust
			if r.Rebuild.Active() {
				m.Rebuild = &r.Rebuild
			}
		}
	}
	return unmatched
}

// includes reports whether a replica belongs to this cluster, and holds its log or none yet.
func (o *Overview) includes(r *Replica) bool {
	validSlot := r.Slot >= 0 && r.Slot < len(o.Members)
	sameLog := r.LogID == "" || r.LogID == o.LogID
	return r.Cluster == o.Cluster && validSlot && sameLog
}

// remark returns the most important thing to say about one replica, if there is any.
func remark(r, witness *Replica) string {
	switch {
	case r.Notice != "" && (r.Notice != witness.Notice || witness.Primary >= 0):
		return r.Notice
	case r.Disk.State == DiskFull:
		return "its disk is full"
	case r.Diverged:
		return "its state has diverged, so it serves no clients until it has repaired itself; check its memory"
	case r.Disputed:
		return "its state differs from a peer's, and it is not settled whose is right"
	case r.Damaged > 0:
		return fmt.Sprintf("%d damaged files await repair from its peers", r.Damaged)
	case r.Lagging:
		return "degraded: " + r.Peers[r.Slot].Lag.String()
	case r.Progress.Fault != NoFault:
		return r.Progress.Fault.Explain()
	case r.Degraded:
		return "its link or its disk is much slower than the others', so clients are sent to them"
	case r.Role.Seated() && !r.Ready && witness.Ready:
		return "serves no clients for now"
	}
	return ""
}

// count works out the cluster's position, its voters, whether it is available, and how many more
// failures it can survive.
func (o *Overview) count(witness *Replica) {
	roles := map[Role]int{}
	for _, m := range o.Members {
		o.Position = max(o.Position, m.Position)
		if m.Disk.State != DiskFull {
			roles[m.Role]++
		}
	}
	// A witness that is rebuilding, or whose disk is full or link is slow, is not ready itself. But it
	// can tell from its peers' roles whether they serve clients.
	hearsOthers := !witness.Role.Votes() || witness.Disk.State == DiskFull || witness.Progress.Fault == SlowGateway
	peersHaveQuorum := roles[Primary] == 1 && 1+roles[Follower] >= o.Quorum
	o.Available = witness.servesDespite(o.Replicas) || hearsOthers && peersHaveQuorum && !witness.ColdStart.inFork()
	for slot := range o.Members {
		m := &o.Members[slot]
		m.forked = slices.Contains(witness.ColdStart.Forked, slot) && !witness.Peers[slot].Reachable
		m.Counts = m.Role.Votes() && m.Disk.State != DiskFull && !m.forked
		if witness.Primary >= 0 && o.Available {
			heard := witness.Role != Primary || witness.Peers[slot].Reachable
			// A replica that has been away is the last to learn that it has lost its seat.
			vacated := slot < len(witness.Roster) && witness.Roster[slot] == ""
			m.Counts = m.Counts && heard && !vacated && m.Role != Electing
		}
		if m.Counts {
			o.Voters++
		}
		if lag := witness.Peers[slot].Lag; m.Counts && lag.Lagging {
			m.Lagging = true
			m.Remark = cmp.Or(m.Remark, "degraded: "+lag.String())
		}
		if m.Counts && witness.Peers[slot].Lag.Thin {
			m.thin = true
			m.Remark = cmp.Or(m.Remark, "its link is too slow for it to stand in for another replica")
		}
		// A voter that has diverged, or whose disk is nearly full, could not confirm the primary's answers.
		// One whose certificate has expired is lost with its next broken connection.
		fit := !m.Disk.Short() && !witness.Peers[slot].Diverged && !witness.Peers[slot].CertificateExpired
		if m.Counts && fit && !m.thin && !m.Lagging {
			m.dependable = true
		}
		if m.Role != Unreachable {
			m.Lag = o.Position - m.Position
		}
	}
	o.NoSpace = o.Available && slices.ContainsFunc(o.Replicas, func(r Report) bool {
		if r.Replica == nil || r.LogID != o.LogID {
			return false
		}
		trusted := r.Ready || r.Replica == witness
		return trusted && (r.NoSpace || r.NoSpaceForUndated && r.Progress.AllRefused)
	})
	o.Stalled = o.Available && !o.NoSpace && witness.Progress.Stalled
	o.Available = o.Available && !o.NoSpace && !o.Stalled
	if o.Available && o.Quorum > 0 {
		o.Spare = max(o.tolerated(o.dependable(), proven), 0)
		o.UnprovenSpare = max(o.tolerated(o.dependable(), hopedFor), 0) - o.Spare
		o.explainUnproven()
		o.stateAssumptions()
	}
}

// adviseAvailable adds advice for a cluster that has a quorum: which replicas are missing, and
// which further failure would stall it.
func (o *Overview) adviseAvailable() {
	var absent, cutOff []int
	var sites []string
	for _, m := range o.Members {
		switch {
		case m.Counts:
		case m.absent:
			continue
		case m.forked:
		case m.Role == Unreachable:
			absent = append(absent, m.Slot)
		case m.Role.Votes() && m.Disk.State != DiskFull:
			cutOff = append(cutOff, m.Slot)
		}
		if !slices.Contains(sites, m.Site) {
			sites = append(sites, m.Site)
		}
	}
	if len(absent) > 0 {
		o.advise("No word from %s: %s.", Name(absent), StartAdvice(o.disks()...))
	}
	if len(cutOff) > 0 {
		o.advise("The primary is out of touch with %s: check the network between them, and their logs for a revoked or expired certificate.", Name(cutOff))
	}
	o.adviseOnBadLinks()
	o.adviseOnUnproven()
	if o.NoSpace {
		return
	}
	vital := o.vitalSites(sites)
	verb := "would"
	if o.UnprovenSpare > 0 {
		verb = "might"
	}
	if o.Spare == 0 {
		o.advise("Stop no other replica: one more failure %s stall the cluster.", verb)
	} else if len(sites) > 1 && slices.Contains(vital, "") {
		o.advise("Only some replicas name their site, and losing the others would stall the cluster: give each a site in the cluster file.")
	} else if len(sites) > 1 && len(vital) > 0 {
		o.advise("Losing site %s %s stall the cluster.", strings.Join(vital, " or "), verb)
	}
}

func (o *Overview) advise(format string, args ...any) {
	o.Advice = append(o.Advice, fmt.Sprintf(format, args...))
}

func sentence(text string) string { return strings.ToUpper(text[:1]) + text[1:] + "." }

// Name returns a phrase for one slot or more, such as "replicas 0, 2 and 4".
func Name(slots []int) string {
	last := len(slots) - 1
	if last == 0 {
		return fmt.Sprint("replica ", slots[0])
	}
	others := strings.Trim(fmt.Sprint(slots[:last]), "[]")
	return fmt.Sprintf("replicas %s and %d", strings.ReplaceAll(others, " ", ", "), slots[last])
}
