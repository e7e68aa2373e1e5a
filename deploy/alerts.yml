# Prometheus alert rules. They expect a scrape job named "ledgerlog", and "ledgerlog-front" for any fronts, as in
# prometheus.yml. alerts_test.yml tests every rule, and docs/runbooks.md says what to do when one fires.
groups:
  - name: ledgerlog
    rules:
      - alert: LedgerlogStalled
        expr: max by (cluster) (ledgerlog_ready) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} accepts no writes. `ledgerlog status` names the replicas that it is waiting for."

      # If every replica is down, there are no metrics, and so LedgerlogStalled cannot fire.
      - alert: LedgerlogSilent
        expr: absent(up{job="ledgerlog"} == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No replica answers Prometheus."

      - alert: LedgerlogNoSpareReplica
        expr: min by (cluster) (ledgerlog_spare_replicas and ledgerlog_ready == 1 unless ledgerlog_no_space == 1) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "One more failure would stall {{ $labels.cluster }}."

      - alert: LedgerlogWritesFailing
        expr: |
          sum by (cluster) (rate(ledgerlog_operations_total{result!="committed"}[2m]))
            > 0.01 * sum by (cluster) (rate(ledgerlog_operations_total[2m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} refuses or leaves unanswered more than 1% of writes."

      - alert: LedgerlogOutOfSpace
        expr: max by (cluster) (max_over_time(ledgerlog_no_space[5m])) == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} refuses writes for lack of disk space. Add space, or lower retention. Do not delete files in a data directory."

      - alert: LedgerlogDiskFull
        expr: ledgerlog_disk_state{state="full"} == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} has a full disk, and stores no more of the log."

      - alert: LedgerlogDiskFullWithinHours
        expr: ledgerlog_disk_until_full_seconds < 6 * 3600
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} will run out of disk space for new writes within six hours, or already has."

      # The second condition covers a disk that has little free space and fills in bursts, which the forecast can miss.
      - alert: LedgerlogDiskFilling
        expr: |
          ledgerlog_disk_until_full_seconds < 3 * 86400
            or (ledgerlog_disk_free_bytes - ledgerlog_disk_headroom_bytes) / ledgerlog_disk_total_bytes < 0.1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} has disk space for less than three days of writes, or less than a tenth of its disk is left for writes."

      - alert: LedgerlogRetentionTooLarge
        expr: ledgerlog_outgrown_in_seconds < 7 * 86400
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Within a week, history will outgrow the {{ $labels.resource }} of replica {{ $labels.slot }} of {{ $labels.cluster }}, or it already has. `ledgerlog status` says how much is needed."

      - alert: LedgerlogUndatedIDsRefused
        expr: max by (cluster) (max_over_time(ledgerlog_no_space_for_undated[5m])) == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} refuses new operations whose ids are not UUIDv7, because kept receipts crowd its disks. `ledgerlog status` has the remedies."

      - alert: LedgerlogKeptReceiptsGrowing
        expr: |
          ledgerlog_kept_receipts_outgrow_in_seconds{resource="disk"} < 90 * 86400
            or ledgerlog_kept_receipts_outgrow_in_seconds{resource="memory"} < 7 * 86400
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The receipts that are kept of expired operations will outgrow the {{ $labels.resource }} of replica {{ $labels.slot }} of {{ $labels.cluster }}. Have clients use UUIDv7 ids; `ledgerlog status` says how long is left."

      - alert: LedgerlogIndexReadsHigh
        # A slow log may cost many reads for each id and do no harm, so the rate of reads must be high too.
        expr: >
          rate(ledgerlog_index_false_reads_total[5m]) > 0.5 * deriv(ledgerlog_position[5m])
          and rate(ledgerlog_index_false_reads_total[5m]) > 10000
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Each new id costs replica {{ $labels.slot }} of {{ $labels.cluster }} more than half a disk read. Raise index_memory to ledgerlog_index_memory_needed_bytes."

      - alert: LedgerlogReplicaDown
        expr: up{job="ledgerlog"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down. Read its log, and start it. Use an empty directory only if its disk is gone."

      # A swap uses up a standby, so this also fires while the replica that it replaced is rebuilt.
      - alert: LedgerlogStandbyNotReady
        expr: max by (cluster) ((ledgerlog_standbys - ledgerlog_ready_standbys) and ledgerlog_ready == 1) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "A standby of {{ $labels.cluster }} could not take a lost member's place now. `ledgerlog status` shows whether it is down or still copying."

      - alert: LedgerlogReplicaStuck
        expr: ledgerlog_ready == 0 unless ledgerlog_rebuild_active == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} is not serving clients, and is not being rebuilt either."

      - alert: LedgerlogFollowerLagging
        expr: avg_over_time(ledgerlog_lagging[2m]) > 0.5
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} is too far behind to stand in quickly for another. `ledgerlog status` says why."

      - alert: LedgerlogWritesSlowedByFollowers
        expr: avg_over_time((ledgerlog_credit_limit_bytes_per_second{follower="spare"} > bool 0)[2m:15s]) > 0.5
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }} slows writes to the pace of its slow followers, so that another failure stays brief."

      - alert: LedgerlogRebuildFallingBehind
        expr: avg_over_time(ledgerlog_rebuild_falling_behind[5m]) > 0.5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} copies more slowly than the log grows."

      - alert: LedgerlogDamageUnrepaired
        expr: ledgerlog_damaged_files > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} has damaged files that it has not been able to repair from a peer."

      # increase() alone misses what happened before the first scrape, and between a restart and the next scrape.
      - alert: LedgerlogDiskCorruption
        expr: |
          increase(ledgerlog_repaired_files_total[1h]) > 0
            or ledgerlog_repaired_files_total > 0 unless ledgerlog_repaired_files_total offset 1h
            or ledgerlog_repaired_files_total > 0 and on (job, instance) time() - process_start_time_seconds < 3600
        labels: { severity: ticket }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} has had files repaired. Check its disk."

      - alert: LedgerlogScrubOverdue
        expr: ledgerlog_scrub_age_seconds > 2 * ledgerlog_scrub_period_seconds
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} has not finished checking its disk for two scrub periods, so corruption may go unnoticed."

      - alert: LedgerlogUnreadableSectors
        # This does not use increase(), which would miss the unreadable blocks that a replica finds while it starts.
        expr: ledgerlog_unreadable_blocks_total > 0
        labels: { severity: ticket }
        annotations:
          summary: "The disk of replica {{ $labels.slot }} of {{ $labels.cluster }} has unreadable sectors. Plan to replace it."

      # The three conditions are those of LedgerlogDiskCorruption.
      - alert: LedgerlogStateDiverged
        expr: |
          increase(ledgerlog_divergences_total[1h]) > 0
            or ledgerlog_divergences_total > 0 unless ledgerlog_divergences_total offset 1h
            or ledgerlog_divergences_total > 0 and on (job, instance) time() - process_start_time_seconds < 3600
        labels: { severity: page }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} has had to repair its state. Check its memory, and its recent answers."

      - alert: LedgerlogStateUnsettled
        expr: ledgerlog_diverged == 1 or ledgerlog_state_disputed == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The state of replica {{ $labels.slot }} of {{ $labels.cluster }} differs from a peer's, and no repair has resolved the difference."

      - alert: LedgerlogForked
        expr: ledgerlog_forked_peers > 0 or ledgerlog_branch_halted == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} has met another branch of the log. Stop the wrong branch's machines, and run `ledgerlog set-aside` on their directories."

      - alert: LedgerlogClockSkewed
        expr: abs(ledgerlog_clock_skew_seconds) > 1 unless ledgerlog_clocks_undecided == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of replica {{ $labels.slot }} of {{ $labels.cluster }} disagrees with the cluster's time. `ledgerlog status` says which time services to check."

      - alert: LedgerlogClocksDisagree
        expr: max by (cluster) (ledgerlog_clocks_undecided) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The clocks of {{ $labels.cluster }} disagree, and too few agree to show which are right. Holds may neither resolve nor expire. Check the time service of every replica."

      - alert: LedgerlogReceiptsMisdated
        expr: max by (cluster) (ledgerlog_log_time_lead_seconds) > 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The log's time of {{ $labels.cluster }} is ahead of its clocks, so new receipts are dated in the future."

      - alert: LedgerlogLinkLimited
        expr: avg_over_time(ledgerlog_link_limited[5m]) > 0.5
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "What replica {{ $labels.slot }} of {{ $labels.cluster }} can send to replica {{ $labels.peer }} is limited by {{ $labels.by }}, though the link has room."

      # Stripes and BBR keep the rate up, but each lost packet still delays commits by a round trip.
      - alert: LedgerlogLinkLosesPackets
        expr: |
          rate(ledgerlog_link_resent_bytes_total{traffic="protocol"}[10m])
            > 0.005 * rate(ledgerlog_link_sent_bytes_total{traffic="protocol"}[10m])
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "More than 0.5% of what replica {{ $labels.slot }} of {{ $labels.cluster }} sends to replica {{ $labels.peer }} is lost on the way."

      # The replicas are ready, so LedgerlogStalled does not fire.
      - alert: LedgerlogWritesStalled
        expr: max by (cluster) (ledgerlog_writes_stalled and ledgerlog_ready == 1) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} has a primary, but commits no writes. Check the disks, and the speed and MTU of the links."

      - alert: LedgerlogReplicaSlow
        expr: ledgerlog_slow == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} is much slower than its peers ({{ $labels.part }}). `ledgerlog status` says what to check."

      - alert: LedgerlogPrimaryFlapping
        expr: max by (cluster) (increase(ledgerlog_view_changes_total[10m])) > 6
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }} keeps changing its primary."

      # Choose this threshold to suit your own links and disks.
      - alert: LedgerlogSlowCommits
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(ledgerlog_commit_latency_seconds_bucket[2m]))) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The 99th percentile of commit latency on {{ $labels.cluster }} is above 100 ms."

      - alert: LedgerlogDiskWentBack
        expr: >-
          max_over_time(ledgerlog_disk_trust{state="gone back"}[15m]) == 1
          or ignoring (state) ledgerlog_disk_went_back_timestamp_seconds > 0 and time() - ledgerlog_disk_went_back_timestamp_seconds < 900
        labels: { severity: page }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} started on data that is older than its watermark. Find out who restored it, before more disks follow."

      - alert: LedgerlogUnvouchedVoter
        expr: ledgerlog_disk_trust{state="unvouched"} == 1 and ignoring (state) ledgerlog_ready == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Replica {{ $labels.slot }} of {{ $labels.cluster }} has no working watermark. Check --watermark, and the device that it names."

      - alert: LedgerlogShortColdStart
        expr: time() - max by (cluster) (ledgerlog_short_cold_start_timestamp_seconds > 0) < 3600
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} restarted without some of its replicas. Bring them back or replace them, and check that no machine was restored from a snapshot."

      - alert: LedgerlogAccountsRunningOut
        expr: max by (cluster) (ledgerlog_accounts / ledgerlog_max_accounts) > 0.8
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }} will soon refuse new accounts. See `ledgerlog set max-accounts`."

      - alert: LedgerlogHoldsRunningOut
        expr: max by (cluster) (ledgerlog_open_holds / ledgerlog_max_holds) > 0.8
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }} will soon decline new holds. Find the client that leaves them open, or see `ledgerlog set max-holds`."

      - alert: LedgerlogCertificateExpiring
        expr: ledgerlog_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of replica {{ $labels.slot }} of {{ $labels.cluster }} expires within 21 days. Renew it with `ledgerlog certs replica`."

      - alert: LedgerlogArchiveBehind
        expr: max by (cluster) (ledgerlog_archive_lag_seconds and ledgerlog_ready == 1) > 600 or max by (cluster) (ledgerlog_archive_failing and ledgerlog_ready == 1) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The archive of {{ $labels.cluster }} is failing or behind, so recent writes have no backup. `ledgerlog status` says why."

      - alert: LedgerlogArchiveFillsDisks
        expr: min by (cluster) (ledgerlog_archive_time_left_seconds and ledgerlog_archive_failing == 1 and ledgerlog_ready == 1) < 6 * 3600
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Unarchived history will fill a disk of {{ $labels.cluster }} within six hours. Mend the bucket, or see `ledgerlog archive skip`."

      - alert: LedgerlogFrontDown
        expr: up{job="ledgerlog-front"} == 0 or ledgerlog_front_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The front at {{ $labels.instance }} serves no client. Its log says why."

      - alert: LedgerlogMostFrontsDown
        expr: (sum(ledgerlog_front_ready) or vector(0)) < 0.5 * count(up{job="ledgerlog-front"})
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Fewer than half of the fronts serve, so some clients may have none."

      - alert: LedgerlogFrontFailsCalls
        expr: |
          sum by (cluster, front) (rate(ledgerlog_front_items_total{result!="answered"}[2m]))
            > 0.01 * sum by (cluster, front) (rate(ledgerlog_front_items_total[2m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.front }} refuses or leaves unanswered more than 1% of its calls. If the replicas refuse none, add fronts."
