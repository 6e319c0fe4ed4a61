# Each alert has a runbook of the same name in docs/runbooks.md.
# They expect the job "holdout", set up as in prometheus.yml.
groups:
  - name: holdout-service
    rules:
      - alert: HoldoutNotWritable
        expr: count by (cluster) (up{job="holdout"}) unless on (cluster) holdout_gateway_writable == 1
        for: 15s # a failover is promised within 10 s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.cluster }} takes no writes. `holdout status` says why, and what would restore them."}

      - alert: HoldoutNeedsVouching
        expr: max by (cluster) (holdout_log_needs_vouching) == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.cluster }} would take writes if an operator vouched for the disks of restarted voters."}

      - alert: HoldoutGatewayRefusing
        expr: holdout_gateway_writable == 0 and on (cluster) holdout_gateway_writable == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.process }} takes no writes, though other gateways do."}

      - alert: HoldoutCommandsFailing
        expr: sum by (cluster, process, answer) (rate(holdout_gateway_failures_total[1m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} keeps failing commands as {{ $labels.answer }}."}

      - alert: HoldoutClientHeldBack
        expr: holdout_gateway_holding_back == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} keeps holding back a client that wants more than its share."}

      - alert: HoldoutWritesSlow
        expr: histogram_quantile(0.99, sum by (cluster, process, le) (rate(holdout_gateway_wait_seconds_bucket{kind="write"}[1m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "At {{ $labels.process }}, 1 write in 100 waits over {{ $value | humanizeDuration }}."}

  # A cluster that shrinks keeps serving, so nobody notices but these.
  # Only the leader exports their metrics: max drops its name, which changes.
  - name: holdout-redundancy
    rules:
      - alert: HoldoutNoSiteToSpare
        expr: max by (cluster) (holdout_cluster_can_lose_sites) == 0 and max by (cluster) (holdout_cluster_sites) > 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.cluster }} is writable, but the loss of one more site can stop it."}

      - alert: HoldoutNoRegionToSpare
        expr: >
          max by (cluster) (holdout_cluster_can_lose_regions) == 0 and max by (cluster) (holdout_cluster_regions) > 1
          unless max by (cluster) (holdout_cluster_can_lose_sites) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.cluster }} is writable, but the loss of one more region can stop it."}

      - alert: HoldoutSiteNotVoting
        expr: >
          max by (cluster, site) (holdout_site_voting) == 0
          unless max by (cluster, site) (holdout_site_drained) == 1
          unless max by (cluster, site) (holdout_site_standby) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.site }} has been voted out, or is not ready to stand in for its twin."}

      - alert: HoldoutSiteLeftDrained
        expr: max by (cluster, site) (max_over_time(holdout_site_drained[1m])) == 1
        for: 4h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.site }} has been drained for hours."}

      - alert: HoldoutWitnessMissing
        expr: max by (cluster, entry) (holdout_witness_seated) == 0 unless max by (cluster, entry) (holdout_witness_surplus) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The witness at {{ $labels.entry }} is not on the panel."}

      - alert: HoldoutUnstable
        expr: max by (cluster) (delta(holdout_log_term[10m])) > 2 or max by (cluster) (delta(holdout_log_voting_set_changes[10m])) > 3
        for: 20m # longer than its window and a rolling restart together
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.cluster }} keeps changing its leader or its voters."}

  - name: holdout-data
    rules:
      - alert: HoldoutCopiesDisagree
        expr: max by (cluster) (holdout_scrub_disputed_partitions) > 0
        labels: {severity: critical}
        annotations: {summary: "Copies of {{ $value }} partitions of {{ $labels.cluster }} differ, and no majority says which is right."}

      - alert: HoldoutCopyWasWrong
        expr: >
          max by (cluster) (holdout_scrub_repairing_partitions) > 0 or sum by (cluster) (increase(holdout_scrub_repairs_total[1h])) > 0
          or sum by (cluster) (increase(holdout_log_memory_mismatches_total[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "The scrub of {{ $labels.cluster }} has outvoted a wrong copy, or a log's memory has disagreed with a store. Suspect its machine."}

      # A new leader begins the pass anew, so on much data none may ever end. The second half spares a new cluster.
      - alert: HoldoutScrubOverdue
        expr: >
          max by (cluster) (max_over_time(holdout_scrub_finished_timestamp_seconds[1w])) < time() - 7 * 24 * 3600
          and on (cluster) present_over_time(holdout_scrub_finished_timestamp_seconds[1d] offset 1w)
        labels: {severity: warning}
        annotations: {summary: "No scrub of {{ $labels.cluster }} has finished for a week, so a wrong copy would go unnoticed."}

  - name: holdout-processes
    rules:
      - alert: HoldoutProcessDown
        expr: up{job="holdout"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} does not answer."}

      - alert: HoldoutLinkCut
        expr: >
          holdout_link_up == 0 and on (cluster, peer)
          label_replace(up{job="holdout", process=~".+/(log|witness)"} == 1, "peer", "$1", "process", "(.+)/.+")
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} gets no answer from {{ $labels.peer }}, which is running."}

      - alert: HoldoutStoreNotServing
        expr: holdout_store_serving == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} runs, but does not serve: it is rebuilding, or its disk ails."}

      - alert: HoldoutCopyStalled
        expr: holdout_store_missing_partitions > 0 and rate(holdout_store_copied_bytes_total[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} lacks {{ $value }} partitions, and none is arriving."}

      - alert: HoldoutLogFilling
        expr: holdout_log_kept_for_store == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} grows, because a store of its site needs the oldest entries."}

      - alert: HoldoutLogNearlyFull
        expr: holdout_log_room_seconds > 0 and holdout_log_room_seconds < 1800
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.process }} is full in {{ $value | humanizeDuration }}. Then its site is voted out, or writes are refused."}

      - alert: HoldoutDiskFilling
        expr: holdout_disk_free_bytes < 0.1 * holdout_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.process }} has {{ $value | humanize1024 }}B left. A failed write stops the process."}

  - name: holdout-upgrades
    rules:
      - alert: HoldoutReleaseTooOld
        expr: holdout_format_newest < on (cluster) group_left max by (cluster) (holdout_format_active)
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} cannot read the active format, and the others refuse it."}

      - alert: HoldoutUpgradeUnfinished
        expr: >
          count by (cluster) (group by (cluster, release, commit) (holdout_build_info)) > 1
          or max by (cluster) (holdout_format_newest) > max by (cluster) (holdout_format_active)
        for: 4h
        labels: {severity: warning}
        annotations: {summary: "An upgrade of {{ $labels.cluster }} is neither finished nor undone."}

      - alert: HoldoutRetentionDiffers
        expr: max by (cluster) (max_over_time(holdout_cluster_id_retention_differing_processes[1m])) > 0 or max by (cluster) (max_over_time(holdout_cluster_posting_retention_differing_processes[1m])) > 0
        for: 4h
        labels: {severity: warning}
        annotations: {summary: "The cluster files of {{ $labels.cluster }} differ from the retention in force."}

      - alert: HoldoutExpiryPaused
        expr: max by (cluster) (max_over_time(holdout_cluster_expiry_paused[1m])) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "No hold expires in {{ $labels.cluster }} until an operator runs holdout resume-expiry."}

  - name: holdout-backups
    rules:
      - alert: HoldoutBackupBehind
        expr: >-
          time() - max by (cluster) (holdout_backup_restorable_timestamp_seconds) > 60
          and max by (cluster) (holdout_backup_enabled) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The latest writes of {{ $labels.cluster }} cannot be restored from its backups."}

      - alert: HoldoutBackupFailing
        expr: holdout_backup_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} cannot use the backup repository."}

  - name: holdout-keys
    rules:
      - alert: HoldoutCertificateExpiring
        expr: min by (cluster) (holdout_certificate_expiry_timestamp_seconds) - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations: {summary: "A certificate of {{ $labels.cluster }} expires in {{ $value | humanizeDuration }}."}

      - alert: HoldoutKeysRejected
        expr: holdout_keys_rejected == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.process }} cannot use the key files on its disk, and would not start again."}

      - alert: HoldoutLoginsFailing
        expr: rate(holdout_gateway_failed_logins_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Clients of {{ $labels.process }} keep giving a wrong user or secret."}
