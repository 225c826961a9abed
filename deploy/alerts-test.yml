# Each rule fires on its failure, and stays silent in the healthy state next to it.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="meridel"}', values: 1x9 0x9 }
    alert_rule_test:
      - { alertname: MeridelNodeDown, eval_time: 9m }
      - alertname: MeridelNodeDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical, job: meridel }
            exp_annotations:
              summary: "The node does not answer scrapes. It counts among the f faulty voters."
  - interval: 1m
    input_series:
      - { series: 'meridel_halted', values: 0x9 1x9 }
    alert_rule_test:
      - { alertname: MeridelHalted, eval_time: 9m }
      - alertname: MeridelHalted
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "An exclusion was refused, and no batch is ordered. Run `meridel status` for the reason and the next step."
  - interval: 1m
    input_series:
      - { series: 'meridel_exclusions_left', values: 1x9 0x19 }
      - { series: 'meridel_halted', values: 0x19 1x9 }
    alert_rule_test:
      - { alertname: MeridelNoExclusionsLeft, eval_time: 9m }
      - { alertname: MeridelNoExclusionsLeft, eval_time: 22m }
      - alertname: MeridelNoExclusionsLeft
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The next exclusion halts the ledger. Admit or readmit a voter."
  - interval: 1m
    input_series:
      - { series: 'meridel_exclusions_left', values: 3x9 2x9 0x9 }
    alert_rule_test:
      - { alertname: MeridelFewExclusionsLeft, eval_time: 9m }
      - { alertname: MeridelFewExclusionsLeft, eval_time: 22m }
      - alertname: MeridelFewExclusionsLeft
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "2 more exclusions fit before the ledger halts."
  - interval: 1m
    input_series:
      - { series: 'meridel_excluded', values: 0x9 1x9 }
    alert_rule_test:
      - { alertname: MeridelBankExcluded, eval_time: 9m }
      - alertname: MeridelBankExcluded
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "This bank has lost its vote. It can still pay and read."
  - interval: 1m
    input_series:
      # One motion readmits A and thereby excludes B.
      - { series: 'meridel_excluded_members', values: 1x29 0x9 }
      - { series: 'meridel_member_excluded{member="A"}', values: 1x9 0x29 }
      - { series: 'meridel_member_excluded{member="B"}', values: 0x9 1x19 0x9 }
    alert_rule_test:
      - { alertname: MeridelMemberExcluded, eval_time: 9m }
      - { alertname: MeridelMemberExcluded, eval_time: 28m }
      - { alertname: MeridelMemberExcluded, eval_time: 33m }
      - alertname: MeridelMemberExcluded
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A member lost its vote in the last 15 minutes."
  - interval: 1m
    input_series:
      - { series: 'meridel_connected_voters', values: 31x19 }
      - { series: 'meridel_available_voters', values: 24x9 23x9 }
      - { series: 'meridel_quorum_lost', values: 0x9 1x9 }
      - { series: 'meridel_quorum', values: 24x19 }
    alert_rule_test:
      - { alertname: MeridelQuorumUnreachable, eval_time: 9m }
      - alertname: MeridelQuorumUnreachable
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Only 23 voters can vote, fewer than a quorum."
  # Blocks commit, although fewer than a quorum seem able to vote.
  - interval: 1m
    input_series:
      - { series: 'meridel_available_voters', values: 23x9 }
      - { series: 'meridel_quorum', values: 24x9 }
      - { series: 'meridel_quorum_lost', values: 0x9 }
      - { series: 'meridel_wrong_clock_offset_seconds{member="B006ZZT0"}', values: -600x9 }
      - { series: 'meridel_wrong_clock_offset_seconds{member="B005ZZT0"}', values: 0x9 }
    alert_rule_test:
      - { alertname: MeridelQuorumUnreachable, eval_time: 9m }
      - alertname: MeridelQuorumAtRisk
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "One more voter failure stops progress."
      - alertname: MeridelVoterClockSkew
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: warning, member: B006ZZT0 }
            exp_annotations:
              summary: "The clock of B006ZZT0 differs by -600 s from the voters' median. Its bank must correct it."
  - interval: 1m
    input_series:
      - { series: 'meridel_available_voters', values: 25x9 24x9 }
      - { series: 'meridel_quorum', values: 24x19 }
    alert_rule_test:
      - { alertname: MeridelQuorumAtRisk, eval_time: 9m }
      - alertname: MeridelQuorumAtRisk
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "One more voter failure stops progress."
  - interval: 1m
    input_series:
      - { series: 'meridel_phase{phase="observing"}', values: 1x9 0x9 }
      - { series: 'meridel_phase{phase="catching_up"}', values: 0x9 1 0 1 0 1 0 1 0 1 0 }
      - { series: 'meridel_phase{phase="recovering"}', values: 0x9 0 1 0 1 0 1 0 1 0 1 }
    alert_rule_test:
      - { alertname: MeridelNodeNotReady, eval_time: 9m }
      - { alertname: MeridelNodeNotReady, eval_time: 12m }
      - alertname: MeridelNodeNotReady
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The node has neither voted nor observed for 5 minutes."
  - interval: 1m
    input_series:
      - { series: 'meridel_voting_key_missing', values: 0x4 1x4 }
    alert_rule_test:
      - { alertname: MeridelVotingKeyMissing, eval_time: 4m }
      - alertname: MeridelVotingKeyMissing
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The node is a voter, but has not loaded its voting key."
  - interval: 1m
    input_series:
      - { series: 'meridel_full_copies', values: 8x9 7x9 }
      - { series: 'meridel_fault_bound', values: 7x19 }
    alert_rule_test:
      - { alertname: MeridelHistoryAtRisk, eval_time: 9m }
      - alertname: MeridelHistoryAtRisk
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Only 7 voters report the whole history, fewer than f + 1. Starting nodes cannot tell without a quorum. Replace no disk that still works."
  - interval: 1m
    input_series:
      - { series: 'meridel_missing_entries', values: 0x19 900-10x29 600x19 }
    alert_rule_test:
      - { alertname: MeridelHistoryIncomplete, eval_time: 19m }
      - { alertname: MeridelHistoryIncomplete, eval_time: 49m }
      - alertname: MeridelHistoryIncomplete
        eval_time: 67m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The node lacks entries, and no peer supplies them."
  - interval: 1m
    input_series:
      - { series: 'meridel_data_loss', values: 0x9 1x9 }
      - { series: 'meridel_hsm_unavailable', values: 0x4 1 0x3 1x9 }
    alert_rule_test:
      - { alertname: MeridelHsmUnavailable, eval_time: 5m }
      - alertname: MeridelHsmUnavailable
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The node does not vote, because its HSM does not sign. Its log has the reason."
      - { alertname: MeridelDataLoss, eval_time: 12m }
      - alertname: MeridelDataLoss
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The node lost data and has not recovered. It counts among the f faulty voters."
  - interval: 1m
    input_series:
      - { series: 'meridel_stalled', values: 0x9 1x9 0x19 }
    alert_rule_test:
      - { alertname: MeridelLedgerStalled, eval_time: 9m }
      - { alertname: MeridelLedgerStalled, eval_time: 25m }
      - { alertname: MeridelLedgerStalled, eval_time: 10m }
      - alertname: MeridelLedgerStalled
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Work is waiting, but no block is committed."
  - interval: 1m
    input_series:
      - { series: 'meridel_view', values: 0+2x14 58+30x14 }
    alert_rule_test:
      - { alertname: MeridelFrequentViewChanges, eval_time: 14m }
      - alertname: MeridelFrequentViewChanges
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "Leaders keep timing out. Check the network and the disks."
  - interval: 1m
    input_series:
      - { series: 'meridel_api_request_duration_seconds_bucket{request="submit",interface="stream",le="0.5"}', values: 0+100x14 1450+50x14 }
      - { series: 'meridel_api_request_duration_seconds_bucket{request="submit",interface="stream",le="1.0"}', values: 0+100x29 }
      - { series: 'meridel_api_request_duration_seconds_bucket{request="submit",interface="stream",le="+Inf"}', values: 0+100x29 }
    alert_rule_test:
      - { alertname: MeridelSubmitLatencyHigh, eval_time: 14m }
      - alertname: MeridelSubmitLatencyHigh
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: warning, request: submit }
            exp_annotations:
              summary: "The p99 from submission to receipt exceeds 500 ms."
  - interval: 1m
    input_series:
      - { series: 'meridel_api_errors_total{code="not_found"}', values: 0+600x29 }
      - { series: 'meridel_api_errors_total{code="overloaded"}', values: 0+6x14 684+600x14 }
    alert_rule_test:
      - { alertname: MeridelRequestsRefused, eval_time: 14m }
      - alertname: MeridelRequestsRefused
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: warning, code: overloaded }
            exp_annotations:
              summary: "More than one request a second ends with overloaded."
  - interval: 1m
    input_series:
      - { series: 'meridel_clock_seconds', values: 1+60x9 595+60x9 }
    alert_rule_test:
      - { alertname: MeridelClockSkew, eval_time: 9m }
      - alertname: MeridelClockSkew
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The clocks of the node and of Prometheus differ by more than 2 s."
  - interval: 1m
    input_series:
      - { series: 'meridel_ledger_time_seconds', values: 30+60x4 270x4 28800x9 }
    alert_rule_test:
      - { alertname: MeridelLedgerTimeAhead, eval_time: 4m }
      - { alertname: MeridelLedgerTimeAhead, eval_time: 9m }
      - alertname: MeridelLedgerTimeAhead
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Ledger time is ahead, because the voters' clocks are or were. Payments and motions expire. Run `meridel doctor`."
  - interval: 1m
    input_series:
      - { series: 'meridel_allowance_daily_bytes{member="B001ZZT0"}', values: 1000x10 }
      - { series: 'meridel_allowance_used_bytes{member="B001ZZT0"}', values: 0+100x10 }
    alert_rule_test:
      - { alertname: MeridelAllowanceHalfUsed, eval_time: 4m }
      - alertname: MeridelAllowanceHalfUsed
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, member: B001ZZT0 }
            exp_annotations:
              summary: "B001ZZT0 has used half of today's byte allowance."
      - { alertname: MeridelAllowanceUsed, eval_time: 9m }
      - alertname: MeridelAllowanceUsed
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, member: B001ZZT0 }
            exp_annotations:
              summary: "The batches of B001ZZT0 are refused until 00:00 UTC, or until a motion raises its allowance."
  - interval: 1m
    input_series:
      - { series: meridel_frozen, values: 0x4 1x4 }
      - { series: meridel_suspended, values: 0x4 1x4 }
      - { series: 'meridel_member_suspended{member="B001ZZT0"}', values: 0x4 1x4 }
    alert_rule_test:
      - { alertname: MeridelBankFrozen, eval_time: 4m }
      - { alertname: MeridelBankSuspended, eval_time: 4m }
      - { alertname: MeridelMemberSuspended, eval_time: 4m }
      - alertname: MeridelBankFrozen
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "This bank is frozen, so each of its transfers is rejected. If nobody meant that, its payment key is stolen."
      - alertname: MeridelBankSuspended
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "This bank is suspended, so each transfer from or to it is rejected."
      - alertname: MeridelMemberSuspended
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, member: B001ZZT0 }
            exp_annotations:
              summary: "B001ZZT0 is suspended, so payments to it are rejected."
  - interval: 1m
    input_series:
      - { series: meridel_waiting_transfers, values: 383x4 384x4 0x4 }
      - { series: meridel_ledger_waiting_transfers, values: 12287x9 12288x4 }
    alert_rule_test:
      - { alertname: MeridelQueueNearlyFull, eval_time: 4m }
      - alertname: MeridelQueueNearlyFull
        eval_time: 7m
        exp_alerts: &queue_nearly_full
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "This bank's queue or the ledger's is three quarters full. Beyond the limit, a transfer that would wait is rejected."
      - { alertname: MeridelQueueNearlyFull, eval_time: 13m, exp_alerts: *queue_nearly_full }
  # The count rises faster than it falls: newly found damage outpaces the repair.
  - interval: 1m
    input_series:
      - { series: 'meridel_missing_entries', values: 10 9 20 19 30 29 40 39 50 49 60 59 70 69 80 79 90 89 100 99 }
    alert_rule_test:
      - alertname: MeridelHistoryIncomplete
        eval_time: 18m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The node lacks entries, and no peer supplies them."
  - interval: 1m
    input_series:
      - { series: 'meridel_filter_bytes{instance="steady"}', values: 690x20 }
      - { series: 'meridel_filter_bytes{instance="full"}', values: 710x20 }
      - { series: 'meridel_filter_bytes{instance="growing"}', values: 300+1x20 }
      - { series: 'meridel_filter_bytes{instance="starting"}', values: 0+1x20 }
      - { series: 'meridel_filter_limit_bytes{instance="steady"}', values: 1000x20 }
      - { series: 'meridel_filter_limit_bytes{instance="full"}', values: 1000x20 }
      - { series: 'meridel_filter_limit_bytes{instance="growing"}', values: 1000x20 }
      - { series: 'meridel_filter_limit_bytes{instance="starting"}', values: 1000x20 }
    alert_rule_test:
      - alertname: MeridelFilterMemoryLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, instance: full }
            exp_annotations:
              summary: "The duplicate table's filters will soon exceed filter_memory_bytes, and payments then slow down."
          - exp_labels: { severity: warning, instance: growing }
            exp_annotations:
              summary: "The duplicate table's filters will soon exceed filter_memory_bytes, and payments then slow down."
  - interval: 1m
    input_series:
      - { series: 'meridel_disk_free_bytes{directory="data"}', values: 11e9x9 10e9x9 2e9x9 }
    alert_rule_test:
      - { alertname: MeridelDiskSpaceLow, eval_time: 9m }
      - { alertname: MeridelDiskAlmostFull, eval_time: 19m }
      - { alertname: MeridelDiskSpaceLow, eval_time: 29m }
      - alertname: MeridelDiskSpaceLow
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, directory: data }
            exp_annotations:
              summary: "The data directory has less than 10 GiB free."
      - alertname: MeridelDiskAlmostFull
        eval_time: 21m
        exp_alerts:
          - exp_labels: { severity: critical, directory: data }
            exp_annotations:
              summary: "The data directory has less than 2 GiB free. A node stops when its data directory is full."
  - interval: 1m
    input_series:
      - { series: 'meridel_directory_missing{directory="data",path="/data"}', values: 0x19 }
      - { series: 'meridel_directory_missing{directory="archive",path="/cold/node"}', values: 0x9 1x9 }
    alert_rule_test:
      - { alertname: MeridelDirectoryMissing, eval_time: 14m }
      - alertname: MeridelDirectoryMissing
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, directory: archive, path: /cold/node }
            exp_annotations:
              summary: "The archive directory /cold/node is missing. Mount its volume, and create it there if it is new."
  # The data directory loses 1.2 GB a day, and the archive 29 GB. Two hours of samples are no trend.
  - interval: 1m
    input_series:
      - { series: 'meridel_disk_free_bytes{directory="data"}', values: 100000000000-800000x600 }
      - { series: 'meridel_disk_free_bytes{directory="archive"}', values: 100000000000-20000000x600 }
    alert_rule_test:
      - { alertname: MeridelDiskFillingUp, eval_time: 2h }
      - alertname: MeridelDiskFillingUp
        eval_time: 8h
        exp_alerts:
          - exp_labels: { severity: warning, directory: archive }
            exp_annotations:
              summary: "At the rate of the last 6 hours, the archive directory is full within 4 days."
  - interval: 1m
    input_series:
      - { series: 'meridel_reload_failed', values: 0x9 1x9 }
      - { series: 'meridel_certificate_expiry_seconds', values: 1210200x19 }
      - { series: 'meridel_certificate_expiry_seconds{instance="without-certificate"}', values: 0x19 }
    alert_rule_test:
      - { alertname: MeridelReloadFailed, eval_time: 9m }
      - { alertname: MeridelCertificateExpiring, eval_time: 9m }
      - alertname: MeridelReloadFailed
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The last reload of tokens and certificate failed. `meridel reload` and the log name the cause."
      - alertname: MeridelCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The HTTP certificate expires within 14 days. Replace it, and reload the node."
