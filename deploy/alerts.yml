# Prometheus alert rules for nodes that are scraped as job "meridel". See docs/monitoring.md.
# Test: promtool test rules deploy/alerts-test.yml
groups:
  - name: meridel
    rules:
      - alert: MeridelNodeDown
        expr: up{job="meridel"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The node does not answer scrapes. It counts among the f faulty voters."
      - alert: MeridelHalted
        expr: meridel_halted == 1
        labels: { severity: critical }
        annotations:
          summary: "An exclusion was refused, and no batch is ordered. Run `meridel status` for the reason and the next step."
      - alert: MeridelNoExclusionsLeft
        expr: meridel_exclusions_left == 0 and meridel_halted == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The next exclusion halts the ledger. Admit or readmit a voter."
      - alert: MeridelFewExclusionsLeft
        expr: meridel_exclusions_left > 0 and meridel_exclusions_left <= 2
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} more exclusions fit before the ledger halts."
      - alert: MeridelBankExcluded
        expr: meridel_excluded == 1
        labels: { severity: critical }
        annotations:
          summary: "This bank has lost its vote. It can still pay and read."
      - alert: MeridelMemberExcluded
        expr: max without (member) (resets((-meridel_member_excluded)[15m:15s])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A member lost its vote in the last 15 minutes."
      - alert: MeridelQuorumUnreachable
        expr: meridel_available_voters and meridel_quorum_lost == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} voters can vote, fewer than a quorum."
      - alert: MeridelQuorumAtRisk
        expr: meridel_available_voters <= meridel_quorum unless meridel_quorum_lost == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "One more voter failure stops progress."
      - alert: MeridelNodeNotReady
        expr: sum without (phase) (meridel_phase{phase=~"voting|observing"}) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The node has neither voted nor observed for 5 minutes."
      - alert: MeridelVotingKeyMissing
        expr: meridel_voting_key_missing == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The node is a voter, but has not loaded its voting key."
      - alert: MeridelDataLoss
        expr: meridel_data_loss == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The node lost data and has not recovered. It counts among the f faulty voters."
      - alert: MeridelHsmUnavailable
        expr: meridel_hsm_unavailable == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The node does not vote, because its HSM does not sign. Its log has the reason."
      - alert: MeridelHistoryAtRisk
        expr: meridel_full_copies <= meridel_fault_bound
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} voters report the whole history, fewer than f + 1. Starting nodes cannot tell without a quorum. Replace no disk that still works."
      - alert: MeridelHistoryIncomplete
        expr: meridel_missing_entries > 0 and delta(meridel_missing_entries[5m]) >= 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The node lacks entries, and no peer supplies them."
      - alert: MeridelLedgerStalled
        expr: meridel_stalled == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Work is waiting, but no block is committed."
      - alert: MeridelFrequentViewChanges
        expr: delta(meridel_view[5m]) > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Leaders keep timing out. Check the network and the disks."
      - alert: MeridelSubmitLatencyHigh
        expr: >-
          histogram_quantile(0.99, sum without (interface)
          (rate(meridel_api_request_duration_seconds_bucket{request="submit"}[5m]))) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 from submission to receipt exceeds 500 ms."
      - alert: MeridelRequestsRefused
        expr: rate(meridel_api_errors_total{code=~"overloaded|timeout"}[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than one request a second ends with {{ $labels.code }}."
      - alert: MeridelClockSkew
        expr: abs(meridel_clock_seconds - timestamp(meridel_clock_seconds)) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clocks of the node and of Prometheus differ by more than 2 s."
      - alert: MeridelVoterClockSkew
        expr: meridel_wrong_clock_offset_seconds != 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.member }} differs by {{ $value }} s from the voters' median. Its bank must correct it."
      - alert: MeridelLedgerTimeAhead
        expr: meridel_ledger_time_seconds - timestamp(meridel_ledger_time_seconds) > 60
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Ledger time is ahead, because the voters' clocks are or were. Payments and motions expire. Run `meridel doctor`."
      - alert: MeridelBankFrozen
        expr: meridel_frozen == 1
        labels: { severity: critical }
        annotations:
          summary: "This bank is frozen, so each of its transfers is rejected. If nobody meant that, its payment key is stolen."
      - alert: MeridelQueueNearlyFull
        expr: meridel_waiting_transfers >= 384 or meridel_ledger_waiting_transfers >= 12288
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "This bank's queue or the ledger's is three quarters full. Beyond the limit, a transfer that would wait is rejected."
      - alert: MeridelBankSuspended
        expr: meridel_suspended == 1
        labels: { severity: critical }
        annotations:
          summary: "This bank is suspended, so each transfer from or to it is rejected."
      - alert: MeridelMemberSuspended
        expr: meridel_member_suspended == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} is suspended, so payments to it are rejected."
      - alert: MeridelAllowanceHalfUsed
        expr: meridel_allowance_used_bytes / meridel_allowance_daily_bytes >= 0.5 < 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} has used half of today's byte allowance."
      - alert: MeridelAllowanceUsed
        expr: meridel_allowance_used_bytes >= meridel_allowance_daily_bytes
        labels: { severity: critical }
        annotations:
          summary: "The batches of {{ $labels.member }} are refused until 00:00 UTC, or until a motion raises its allowance."
      - alert: MeridelFilterMemoryLow
        expr: >
          meridel_filter_bytes > 0.7 * meridel_filter_limit_bytes
          or (meridel_filter_bytes > 0.25 * meridel_filter_limit_bytes
            and predict_linear(meridel_filter_bytes[1h], 24 * 3600) > meridel_filter_limit_bytes)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The duplicate table's filters will soon exceed filter_memory_bytes, and payments then slow down."
      - alert: MeridelDiskSpaceLow
        expr: meridel_disk_free_bytes < 10 * 2^30 >= 2 * 2^30
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.directory }} directory has less than 10 GiB free."
      - alert: MeridelDiskAlmostFull
        expr: meridel_disk_free_bytes < 2 * 2^30
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.directory }} directory has less than 2 GiB free. A node stops when its data directory is full."
      - alert: MeridelDiskFillingUp
        expr: predict_linear(meridel_disk_free_bytes[6h], 4 * 86400) < 0 and meridel_disk_free_bytes offset 6h
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "At the rate of the last 6 hours, the {{ $labels.directory }} directory is full within 4 days."
      - alert: MeridelDirectoryMissing
        expr: meridel_directory_missing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.directory }} directory {{ $labels.path }} is missing. Mount its volume, and create it there if it is new."
      - alert: MeridelReloadFailed
        expr: meridel_reload_failed == 1
        labels: { severity: warning }
        annotations:
          summary: "The last reload of tokens and certificate failed. `meridel reload` and the log name the cause."
      - alert: MeridelCertificateExpiring
        expr: (meridel_certificate_expiry_seconds != 0) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The HTTP certificate expires within 14 days. Replace it, and reload the node."
