# Run these tests with: promtool test rules deploy/alerts_test.yml
# Each case lists every alert that fires, so it also shows that no other alert fires.
rule_files: [alerts.yml]

tests:
  - name: a rebuild under load, with a spare replica, wakes nobody
    interval: 1m
    input_series:
      - &up { series: 'up{job="ledgerlog"}', values: 1x20 }
      - &ready { series: 'ledgerlog_ready{cluster="c",slot="0"}', values: 1x20 }
      - { series: 'ledgerlog_spare_replicas{cluster="c",slot="0"}', values: 1x20 }
      - &unready { series: 'ledgerlog_ready{cluster="c",slot="1"}', values: 0x20 }
      - { series: 'ledgerlog_spare_replicas{cluster="c",slot="1"}', values: 0x20 }
      - { series: 'ledgerlog_rebuild_active{cluster="c",slot="1"}', values: 1x20 }
      - &committed { series: 'ledgerlog_operations_total{cluster="c",result="committed"}', values: 0+1000x20 }
      - { series: 'ledgerlog_operations_total{cluster="c",result="refused"}', values: 0+1x20 }
      - { series: 'ledgerlog_certificate_expiry_timestamp_seconds{cluster="c"}', values: 9000000x20 }
    promql_expr_test:
      - &firing
        expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: nobody answers
    interval: 1m
    input_series:
      - { series: 'up{job="ledgerlog"}', values: 0x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogSilent"}', value: 1 }
          - { labels: '{alertname="LedgerlogReplicaDown"}', value: 1 }

  - name: a link loses so many packets that it is limited
    interval: 1m
    input_series:
      - *up
      - *ready
      - { series: 'ledgerlog_link_limited{cluster="c",slot="0",peer="4",traffic="protocol",by="loss"}', values: 1x20 }
      - { series: 'ledgerlog_link_sent_bytes_total{cluster="c",slot="0",peer="4",traffic="protocol"}', values: 0+1000x20 }
      - { series: 'ledgerlog_link_resent_bytes_total{cluster="c",slot="0",peer="4",traffic="protocol"}', values: 0+20x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogLinkLimited"}', value: 1 }
          - { labels: '{alertname="LedgerlogLinkLosesPackets"}', value: 1 }

  - name: a cold start went without a replica, and found a disk that had gone back and one with no watermark
    interval: 1m
    input_series:
      - *up
      - *ready
      - { series: 'ledgerlog_disk_trust{cluster="c",slot="0",state="unvouched"}', values: 1x20 }
      - { series: 'ledgerlog_disk_trust{cluster="c",slot="1",state="gone back"}', values: 0x9 1 0x10 }
      - { series: 'ledgerlog_short_cold_start_timestamp_seconds{cluster="c",slot="0"}', values: 60x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogUnvouchedVoter"}', value: 1 }
          - { labels: '{alertname="LedgerlogDiskWentBack"}', value: 1 }
          - { labels: '{alertname="LedgerlogShortColdStart"}', value: 1 }

  - name: a disk that had gone back caught up between two scrapes
    interval: 1m
    input_series:
      - *up
      - *ready
      - { series: 'ledgerlog_disk_went_back_timestamp_seconds{cluster="c",slot="0"}', values: 0x20 }
      - { series: 'ledgerlog_disk_went_back_timestamp_seconds{cluster="c",slot="1"}', values: 0x9 590x10 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogDiskWentBack"}', value: 1 }

  - name: a primary that commits nothing, and a slow replica
    interval: 1m
    input_series:
      - *up
      - *ready
      - { series: 'ledgerlog_writes_stalled{cluster="c",slot="0"}', values: 1x20 }
      - { series: 'ledgerlog_slow{cluster="c",slot="0",part="links"}', values: 1x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogWritesStalled"}', value: 1 }
          - { labels: '{alertname="LedgerlogReplicaSlow"}', value: 1 }

  - name: no quorum
    interval: 1m
    input_series: [*up, *unready]
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogStalled"}', value: 1 }
          - { labels: '{alertname="LedgerlogReplicaStuck"}', value: 1 }

  - name: a bare quorum that is overloaded
    interval: 1m
    input_series:
      - *up
      - *ready
      - *committed
      - { series: 'ledgerlog_spare_replicas{cluster="c",slot="0"}', values: 0x20 }
      - { series: 'ledgerlog_operations_total{cluster="c",result="refused"}', values: 0+100x20 }
      - { series: 'ledgerlog_commit_latency_seconds_bucket{cluster="c",le="0.1"}', values: 0+900x20 }
      - { series: 'ledgerlog_commit_latency_seconds_bucket{cluster="c",le="0.5"}', values: 0+1000x20 }
      - { series: 'ledgerlog_commit_latency_seconds_bucket{cluster="c",le="+Inf"}', values: 0+1000x20 }
      - { series: 'ledgerlog_view_changes_total{cluster="c"}', values: 0+1x20 }
      - { series: 'ledgerlog_rebuild_falling_behind{cluster="c",slot="1"}', values: 1x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogNoSpareReplica"}', value: 1 }
          - { labels: '{alertname="LedgerlogWritesFailing"}', value: 1 }
          - { labels: '{alertname="LedgerlogSlowCommits"}', value: 1 }
          - { labels: '{alertname="LedgerlogPrimaryFlapping"}', value: 1 }
          - { labels: '{alertname="LedgerlogRebuildFallingBehind"}', value: 1 }

  - name: followers that lag
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_lagging{cluster="c",slot="3"}', values: 0x5 1x15 }
      - { series: 'ledgerlog_credit_limit_bytes_per_second{cluster="c",slot="0",follower="spare"}', values: 0x5 600000x15 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogFollowerLagging"}', value: 1 }
          - { labels: '{alertname="LedgerlogWritesSlowedByFollowers"}', value: 1 }

  - name: corrupt memory
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_divergences_total{cluster="c",slot="0"}', values: 0x10 1x10 }
      - { series: 'ledgerlog_diverged{cluster="c",slot="0"}', values: 0x10 1 0x9 }
      - { series: 'ledgerlog_state_disputed{cluster="c",slot="1"}', values: 1x20 }
      - { series: 'ledgerlog_forked_peers{cluster="c",slot="2"}', values: 2x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogForked"}', value: 1 }
          - { labels: '{alertname="LedgerlogStateDiverged"}', value: 1 }
          - { labels: '{alertname="LedgerlogStateUnsettled"}', value: 1 }

  - name: repairs before the first scrape, and again just after a restart
    interval: 1m
    input_series:
      - { series: 'up{job="ledgerlog"}', values: 1x300 }
      - { series: 'process_start_time_seconds{job="ledgerlog",instance="a"}', values: -86400x179 10800x120 }
      - { series: 'ledgerlog_divergences_total{job="ledgerlog",instance="a"}', values: 1x300 }
      - { series: 'ledgerlog_repaired_files_total{job="ledgerlog",instance="a"}', values: 1x300 }
    promql_expr_test:
      - <<: *firing
        exp_samples: &repairs
          - { labels: '{alertname="LedgerlogDiskCorruption"}', value: 1 }
          - { labels: '{alertname="LedgerlogStateDiverged"}', value: 1 }
      - { <<: *firing, eval_time: 170m, exp_samples: [] }
      - { <<: *firing, eval_time: 190m, exp_samples: *repairs }
      - { <<: *firing, eval_time: 290m, exp_samples: [] }

  - name: wrong clocks
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_clock_skew_seconds{cluster="c",slot="0"}', values: 0.02x20 }
      - { series: 'ledgerlog_clock_skew_seconds{cluster="c",slot="1"}', values: -5x20 }
      - { series: 'ledgerlog_log_time_lead_seconds{cluster="c",slot="0"}', values: 3600x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogClockSkewed"}', value: 1 }
          - { labels: '{alertname="LedgerlogReceiptsMisdated"}', value: 1 }

  - name: a slow clock in a bare quorum
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_clock_skew_seconds{cluster="c",slot="0"}', values: 3600x20 }
      - { series: 'ledgerlog_clocks_undecided{cluster="c",slot="0"}', values: 1x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogClocksDisagree"}', value: 1 }

  - name: neglect
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_damaged_files{cluster="c",slot="0"}', values: 1x20 }
      - { series: 'ledgerlog_repaired_files_total{cluster="c",slot="0"}', values: 0x10 1x10 }
      - { series: 'ledgerlog_unreadable_blocks_total{cluster="c",slot="0"}', values: 1x20 }
      - { series: 'ledgerlog_certificate_expiry_timestamp_seconds{cluster="c"}', values: 86400x20 }
      - { series: 'ledgerlog_accounts{cluster="c",slot="0"}', values: 90x20 }
      - { series: 'ledgerlog_max_accounts{cluster="c",slot="0"}', values: 100x20 }
      - { series: 'ledgerlog_open_holds{cluster="c",slot="0"}', values: 90x20 }
      - { series: 'ledgerlog_max_holds{cluster="c",slot="0"}', values: 100x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogDamageUnrepaired"}', value: 1 }
          - { labels: '{alertname="LedgerlogDiskCorruption"}', value: 1 }
          - { labels: '{alertname="LedgerlogUnreadableSectors"}', value: 1 }
          - { labels: '{alertname="LedgerlogAccountsRunningOut"}', value: 1 }
          - { labels: '{alertname="LedgerlogHoldsRunningOut"}', value: 1 }
          - { labels: '{alertname="LedgerlogCertificateExpiring"}', value: 1 }

  - name: a disk with room for a week, whose retention keeps up or not, wakes nobody
    interval: 1m
    input_series:
      - *up
      - &total { series: 'ledgerlog_disk_total_bytes{cluster="c",slot="0"}', values: 1000x20 }
      - &headroom { series: 'ledgerlog_disk_headroom_bytes{cluster="c",slot="0"}', values: 50x20 }
      - { series: 'ledgerlog_disk_free_bytes{cluster="c",slot="0"}', values: 200x20 }
      - { series: 'ledgerlog_disk_until_full_seconds{cluster="c",slot="0"}', values: 604800x20 }
      - { series: 'ledgerlog_disk_until_full_seconds{cluster="c",slot="1"}', values: +Inf+0x20 }
      - { series: 'ledgerlog_disk_state{cluster="c",slot="0",state="ok"}', values: 1x20 }
      - { series: 'ledgerlog_disk_state{cluster="c",slot="0",state="full"}', values: 0x20 }
      - { series: 'ledgerlog_no_space{cluster="c",slot="0"}', values: 0x20 }
    promql_expr_test: [*firing]

  - name: one disk will be full in two days, and another has little room
    interval: 1m
    input_series:
      - *up
      - *total
      - *headroom
      - { series: 'ledgerlog_disk_free_bytes{cluster="c",slot="0"}', values: 140x20 }
      - { series: 'ledgerlog_disk_until_full_seconds{cluster="c",slot="1"}', values: 172800x20 }
    promql_expr_test:
      - <<: *firing
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlogDiskFilling"}', value: 2 }

  - name: kept receipts crowd the disks
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_no_space_for_undated{cluster="c",slot="0"}', values: 1x20 }
    promql_expr_test:
      - <<: *firing
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlogUndatedIDsRefused"}', value: 1 }

  - name: kept receipts will fill one disk in two months, and another in a year
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_kept_receipts_outgrow_in_seconds{cluster="c",slot="0",resource="disk"}', values: 5184000x20 }
      - { series: 'ledgerlog_kept_receipts_outgrow_in_seconds{cluster="c",slot="0",resource="memory"}', values: 5184000x20 }
      - { series: 'ledgerlog_kept_receipts_outgrow_in_seconds{cluster="c",slot="1",resource="disk"}', values: 31536000x20 }
    promql_expr_test:
      - <<: *firing
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlogKeptReceiptsGrowing"}', value: 1 }

  - name: one scrubber is on time, and another is days late
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_scrub_period_seconds{cluster="c",slot="0"}', values: 86400x20 }
      - { series: 'ledgerlog_scrub_period_seconds{cluster="c",slot="1"}', values: 86400x20 }
      - { series: 'ledgerlog_scrub_age_seconds{cluster="c",slot="0"}', values: 90000x20 }
      - { series: 'ledgerlog_scrub_age_seconds{cluster="c",slot="1"}', values: 180000x20 }
    promql_expr_test:
      - <<: *firing
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlogScrubOverdue"}', value: 1 }

  - name: history will outgrow the memory in five days, and the disk in a month
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_outgrown_in_seconds{cluster="c",slot="0",resource="memory"}', values: 432000x20 }
      - { series: 'ledgerlog_outgrown_in_seconds{cluster="c",slot="0",resource="disk"}', values: 2592000x20 }
    promql_expr_test:
      - <<: *firing
        expr: count by (alertname, resource) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlogRetentionTooLarge",resource="memory"}', value: 1 }

  - name: new ids cost a read each, on a busy replica and on a quiet one, and a quarter of a read on a third
    interval: 1m
    input_series:
      - *up
      - { series: 'ledgerlog_position{cluster="c",slot="0"}', values: 0+3000000x20 }
      - { series: 'ledgerlog_index_false_reads_total{cluster="c",slot="0"}', values: 0+3000000x20 }
      - { series: 'ledgerlog_position{cluster="c",slot="1"}', values: 0+6000x20 }
      - { series: 'ledgerlog_index_false_reads_total{cluster="c",slot="1"}', values: 0+6000x20 }
      - { series: 'ledgerlog_position{cluster="c",slot="2"}', values: 0+7200000x20 }
      - { series: 'ledgerlog_index_false_reads_total{cluster="c",slot="2"}', values: 0+1800000x20 }
    promql_expr_test:
      - <<: *firing
        expr: count by (alertname, slot) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LedgerlogIndexReadsHigh",slot="0"}', value: 1 }

  - name: the disks are full
    interval: 1m
    input_series:
      - *up
      - *ready
      - { series: 'ledgerlog_spare_replicas{cluster="c",slot="0"}', values: 0x20 }
      - { series: 'ledgerlog_no_space{cluster="c",slot="0"}', values: 1x20 }
      - { series: 'ledgerlog_disk_until_full_seconds{cluster="c",slot="0"}', values: 0x20 }
      - { series: 'ledgerlog_disk_state{cluster="c",slot="1",state="full"}', values: 1x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogOutOfSpace"}', value: 1 }
          - { labels: '{alertname="LedgerlogDiskFull"}', value: 1 }
          - { labels: '{alertname="LedgerlogDiskFullWithinHours"}', value: 1 }
          - { labels: '{alertname="LedgerlogDiskFilling"}', value: 1 }

  - name: a standby is not ready
    interval: 1m
    input_series:
      - *up
      - *ready
      - { series: 'ledgerlog_standbys{cluster="c",slot="0"}', values: 2x20 }
      - { series: 'ledgerlog_ready_standbys{cluster="c",slot="0"}', values: 1x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogStandbyNotReady"}', value: 1 }

  - name: one replica is more hopeful than another
    interval: 1m
    input_series:
      - *up
      - *ready
      - { series: 'ledgerlog_ready{cluster="c",slot="1"}', values: 1x20 }
      - { series: 'ledgerlog_spare_replicas{cluster="c",slot="0"}', values: 0x20 }
      - { series: 'ledgerlog_spare_replicas{cluster="c",slot="1"}', values: 1x20 }
      - { series: 'ledgerlog_standbys{cluster="c",slot="0"}', values: 1x20 }
      - { series: 'ledgerlog_standbys{cluster="c",slot="1"}', values: 1x20 }
      - { series: 'ledgerlog_ready_standbys{cluster="c",slot="0"}', values: 0x20 }
      - { series: 'ledgerlog_ready_standbys{cluster="c",slot="1"}', values: 1x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogNoSpareReplica"}', value: 1 }
          - { labels: '{alertname="LedgerlogStandbyNotReady"}', value: 1 }

  - name: the bucket is down
    interval: 1m
    input_series:
      - *up
      - *ready
      - { series: 'ledgerlog_archive_failing{cluster="c",slot="0"}', values: 1x20 }
      - { series: 'ledgerlog_archive_lag_seconds{cluster="c",slot="0"}', values: 0+60x20 }
      - { series: 'ledgerlog_archive_time_left_seconds{cluster="c",slot="0"}', values: 7200-60x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogArchiveBehind"}', value: 1 }
          - { labels: '{alertname="LedgerlogArchiveFillsDisks"}', value: 1 }

  - name: one front of three is down, and another is overloaded
    interval: 1m
    input_series:
      - *up
      - { series: 'up{job="ledgerlog-front",instance="a"}', values: 0x20 }
      - &frontUp { series: 'up{job="ledgerlog-front",instance="b"}', values: 1x20 }
      - { series: 'up{job="ledgerlog-front",instance="c"}', values: 1x20 }
      - { series: 'ledgerlog_front_ready{instance="b"}', values: 1x20 }
      - { series: 'ledgerlog_front_ready{instance="c"}', values: 1x20 }
      - { series: 'ledgerlog_front_items_total{cluster="c",front="front-b",result="answered"}', values: 0+1000x20 }
      - { series: 'ledgerlog_front_items_total{cluster="c",front="front-b",result="over_limit"}', values: 0+100x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogFrontDown"}', value: 1 }
          - { labels: '{alertname="LedgerlogFrontFailsCalls"}', value: 1 }

  - name: the only front cannot reach the cluster
    interval: 1m
    input_series:
      - *up
      - *frontUp
      - { series: 'ledgerlog_front_ready{instance="b"}', values: 0x20 }
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - { labels: '{alertname="LedgerlogFrontDown"}', value: 1 }
          - { labels: '{alertname="LedgerlogMostFrontsDown"}', value: 1 }
