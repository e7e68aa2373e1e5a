package monitor

import (
	"cmp"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
)

func metrics(describe func() status.Replica, port *api.Server, process Process) http.Handler {
	return serveMetrics(func(out chan<- prometheus.Metric) {
		report := describe()
		s := scrape{meter{out, prometheus.Labels{"cluster": report.Cluster, "slot": strconv.Itoa(report.Slot), "site": report.Site}}, report}
		s.cluster()
		s.coldStart()
		s.replication()
		s.progress()
		s.clocks()
		s.clients()
		s.admission()
		s.clientPort(port.Usage())
		s.traffic(port.Traffic())
		s.storage()
		s.disk()
		s.index()
		s.background()
		s.rebuild()
		s.archive()
		s.links()
		s.process(process)
	})
}

// serveMetrics serves what collect sends, and the metrics of Go's runtime and of the process.
func serveMetrics(collect prometheus.CollectorFunc) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collect)
	return oneAtATime(promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
}

// A scrape turns one status into metrics, each labelled with the replica's cluster, slot and
// site.
type scrape struct {
	meter
	status.Replica
}

func (s scrape) cluster() {
	overview := assess(s.Replica)
	s.gauge("ready", "Whether this replica serves clients.", boolValue(s.Ready))
	for _, role := range []status.Role{status.Primary, status.Follower, status.Electing, status.Standby, status.Recovering, status.RollCall, status.Blank, status.Stuck} {
		s.gauge("role", "Whether this replica is in the role.", boolValue(s.Role == role), "role", string(role))
	}
	s.gauge("voters", "Voters that this replica knows to be working.", float64(overview.Voters))
	s.gauge("slots", "Members of the cluster, which does not count standbys.", float64(overview.Slots))
	s.gauge("standbys", "Standbys of the cluster, whatever their state.", float64(overview.Standbys))
	s.gauge("ready_standbys", "Standbys that this replica knows to be running, with a seat.", float64(overview.ReadyStandbys))
	s.gauge("membership_epoch", "How often the members or the standbys have changed.", float64(s.Epoch))
	s.gauge("spare_replicas", "How many more replicas may fail without stopping writes for five seconds, as this one sees it.", float64(overview.Spare))
	s.gauge("unproven_spare_replicas", "How many more it would count as spare, if their links and their execution were proven.", float64(overview.UnprovenSpare))
	s.gauge("view", "The view that this replica is in.", float64(s.View))
	s.counter("view_changes_total", "Times that this replica saw a new primary.", s.Counters.ViewChanges)
	s.gauge("unexecuted_entries", "Entries known to be committed, but not yet executed here.", float64(s.Commit-min(s.Applied, s.Commit)))
	for _, p := range s.Peers {
		if peer := strconv.Itoa(p.Slot); p.Slot != s.Slot && !p.Absent {
			s.gauge("peer_reachable", "Whether it has lately heard the peer.", boolValue(p.Reachable), "peer", peer)
			if p.RoundTrip > 0 {
				s.gauge("peer_round_trip_seconds", "The shortest of the latest round trips to the peer.", p.RoundTrip.Seconds(), "peer", peer)
			}
		}
	}
}

func (s scrape) coldStart() {
	for _, trust := range []status.Trust{status.Vouched, status.Unvouched, status.Copied, status.GoneBack, status.NoHistory} {
		s.gauge("disk_trust", "Whether a cold start would find the disk in the state.", boolValue(s.ColdStart.Trust == trust), "state", string(trust))
	}
	s.gauge("disk_went_back_timestamp_seconds", "When this process started on a disk that was older than its watermark; 0 if it did not.", float64(max(s.ColdStart.WentBackAt.Unix(), 0)))
	left := *cmp.Or(s.ColdStart.WaitLeft, new(time.Duration))
	s.gauge("cold_start_wait_remaining_seconds", "How long until the cluster resumes without its silent replicas; 0 unless that wait is running.", left.Seconds())
	s.gauge("short_cold_start_timestamp_seconds", "When a cold start last went without a replica; 0 if this process has seen none.", float64(max(s.ColdStart.WentWithoutAt.Unix(), 0)))
}

func (s scrape) clocks() {
	for _, p := range s.Peers {
		if p.Slot == s.Slot && p.ClockSkew != nil {
			s.gauge("clock_skew_seconds", "How far this machine's clock is ahead of the cluster's time; absent without a quorum.", p.ClockSkew.Seconds())
		}
	}
	s.gauge("clocks_undecided", "1 if the clocks disagree, and too few agree to show which are wrong.", boolValue(s.ClocksUndecided()))
	s.gauge("log_time_lead_seconds", "How far the last entry's date is ahead of the cluster's time.", s.LogTime.Lead.Seconds())
	s.gauge("log_age_seconds", "How long the log had been in service at the last entry executed. Retention goes by this.", s.LogTime.Age.Seconds())
}

func (s scrape) clients() {
	const writes = "Operations from this replica's clients, retries included, by how they ended."
	s.counter("operations_total", writes, s.Counters.Committed, "result", "committed")
	s.counter("operations_total", writes, s.Counters.Refused, "result", "refused")
	s.counter("operations_total", writes, s.Counters.Unknown, "result", "unknown")
	s.counter("reads_total", "Balances and look-ups answered.", s.Counters.Reads)
	s.histogram("commit_latency_seconds", "From an operation's arrival at this replica to its receipt.", &s.Counters.CommitLatency)
	s.histogram("read_latency_seconds", "From the arrival of a balance's or a look-up's id at this replica to its answer.", &s.Counters.ReadLatency)
	for outcome := ledger.Applied + 1; outcome <= ledger.LastOutcome; outcome++ {
		s.counter("declined_operations_total", "Committed operations from this replica's clients that were not applied.", s.Counters.Declined[outcome], "outcome", outcome.String())
	}
}

func (s scrape) traffic(byName map[string]*api.Traffic) {
	for name, t := range byName {
		name = strings.ToValidUTF8(name, "?")
		s.counter("certificate_operations_total", "Operations that the certificate has sent, also through fronts, and retries included.", t.Operations.Load(), "certificate", name)
		s.counter("certificate_reads_total", "Balances and look-ups that the certificate has asked for.", t.Reads.Load(), "certificate", name)
	}
}

func (s scrape) storage() {
	s.gauge("position", "The last operation executed here.", float64(s.Position))
	s.gauge("oldest_position", "The first operation retained in history.", float64(s.Oldest))
	s.gauge("accounts", "Accounts that have been opened.", float64(s.Accounts))
	s.gauge("max_accounts", "Accounts that may be opened.", float64(s.MaxAccounts))
	s.gauge("open_holds", "Holds that have not been posted or voided, and have not expired.", float64(s.OpenHolds))
	s.gauge("max_holds", "Holds that may be open at once.", float64(s.MaxHolds))
	s.gauge("retained_bytes", "The size of retained history.", float64(s.RetainedBytes))
	s.counter("log_bytes_total", "Entries appended to the log.", s.Counters.LogBytes)
	s.gauge("damaged_files", "Files that await repair from a peer.", float64(s.Damaged))
	s.gauge("diverged", "Whether its state was wrong or in doubt, and is being repaired.", boolValue(s.Diverged))
	s.gauge("state_disputed", "Whether a peer's state differs, and it is not settled whose is right.", boolValue(s.Disputed))
	s.gauge("forked_peers", "Peers that hold another branch of the log.", float64(len(s.ColdStart.Forked)))
	s.gauge("branch_halted", "Whether its branch of the log has stopped serving because of another branch.", boolValue(s.ColdStart.Halted))
	s.counter("divergences_total", "Times that it began to repair its state.", s.Counters.Divergences)
	s.counter("repaired_files_total", "Files repaired from a peer.", s.Rebuild.Repaired)
	s.counter("repairs_total", "Repairs of damage to any file, from a peer or locally.", s.Counters.Repairs)
	s.counter("unreadable_blocks_total", "Blocks that the disk has failed to read.", s.Counters.UnreadableBlocks)
}

func (s scrape) disk() {
	d := s.Disk
	s.gauge("disk_total_bytes", "The size of the file system that holds the data directory.", float64(d.TotalBytes))
	s.gauge("disk_free_bytes", "Its free space, counting the ballast as free.", float64(d.FreeBytes))
	s.gauge("disk_headroom_bytes", "The free space that new writes may not use.", float64(d.HeadroomBytes))
	s.gauge("disk_ballast_bytes", "The free space that is held in a file, for when another program fills the disk.", float64(d.BallastBytes))
	for _, state := range []status.DiskState{status.DiskOK, status.DiskLow, status.DiskFull} {
		s.gauge("disk_state", "Whether the disk is in the state.", boolValue(d.State == state), "state", string(state))
	}
	untilFull := d.TimeUntilFull.Seconds()
	if untilFull == 0 && !d.Short() {
		untilFull = math.Inf(1)
	}
	s.gauge("disk_until_full_seconds", "How long until only the headroom is left, at the pace of the last hour.", untilFull)
	const outgrown = "How long until history outgrows the resource, at the pace of the last day; +Inf if retention will stop it first."
	s.gauge("outgrown_in_seconds", outgrown, s.Outlook.Memory.Seconds(), "resource", "memory")
	s.gauge("outgrown_in_seconds", outgrown, s.Outlook.Disk.Seconds(), "resource", "disk")
	kept := &s.Outlook.Kept
	s.gauge("kept_receipts", "Receipts that are kept of expired operations, so that their ids cannot run again.", float64(kept.Count))
	s.gauge("kept_receipts_bytes", "The disk that those receipts take, with their part of the id index.", float64(kept.Bytes))
	const keptOutgrow = "How long until kept receipts outgrow what history leaves of the resource; +Inf if they will not."
	s.gauge("kept_receipts_outgrow_in_seconds", keptOutgrow, kept.Memory.Seconds(), "resource", "memory")
	s.gauge("kept_receipts_outgrow_in_seconds", keptOutgrow, kept.Disk.Seconds(), "resource", "disk")
	s.gauge("no_space", "Whether the cluster refuses writes for lack of disk space, as this replica sees it.", boolValue(s.NoSpace))
	s.gauge("no_space_for_undated", "Whether the cluster refuses new ids that are not UUIDv7, because kept receipts crowd its disks.", boolValue(s.NoSpaceForUndated))
	s.counter("no_space_operations_total", "Operations that were refused for lack of disk space.", s.Counters.RefusedForSpace)
}

func (s scrape) rebuild() {
	r := &s.Rebuild
	s.gauge("rebuild_active", "Whether this replica is copying from its peers.", boolValue(r.Active()))
	s.gauge("rebuild_falling_behind", "Whether the log grows faster than the copy advances.", boolValue(r.FallingBehind))
	s.gauge("rebuild_allowed_bytes_per_second", "What rate control asks of all donors together.", float64(r.AllowedRate))
	s.gauge("rebuild_backing_off", "Whether the copy is slowing for commits, or for its own disk or index.", boolValue(r.BackingOff))
	s.gauge("rebuild_remaining_bytes", "What is left to copy.", float64(r.BytesLeft))
	s.gauge("rebuild_remaining_seconds", "How long that should take; 0 if unknown.", r.TimeLeft.Seconds())
	s.counter("rebuild_served_bytes_total", "Sent to replicas that were copying.", r.BytesServed)
	s.gauge("rebuild_archive_bytes", "Received from the archive in the current copy, or the last.", float64(r.BytesFromArchive))
	for donor, bytes := range r.BytesByDonor {
		if donor != s.Slot {
			s.gauge("rebuild_received_bytes", "Received from the donor in the current copy, or the last.", float64(bytes), "donor", strconv.Itoa(donor))
		}
	}
}

// gauge emits one gauge. Extra labels are given as alternating names and values, as they are for
// counter.
func boolValue(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}
