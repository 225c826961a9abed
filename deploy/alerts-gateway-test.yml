# Each rule fires on its failure, and stays silent in the healthy state next to it.
rule_files: [alerts-gateway.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="meridel-gateway"}', values: 1x9 0x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayDown, eval_time: 9m }
      - alertname: MeridelGatewayDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical, job: "meridel-gateway" }
            exp_annotations:
              summary: "The gateway does not answer scrapes."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_failing', values: 1x19 }
      - { series: 'meridel_gateway_fenced', values: 1x9 0x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayFailing, eval_time: 9m }
      - alertname: MeridelGatewayFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The gateway cannot read the ledger or send its first payment. Its log names the cause."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_fenced{instance="a"}', values: 0x9 1x9 }
      - { series: 'meridel_gateway_fenced{instance="b"}', values: 1x19 }
    alert_rule_test:
      - { alertname: MeridelGatewayFenced, eval_time: 9m }
      - alertname: MeridelGatewayFenced
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "No gateway has the bank's current payment key."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_ledger_time_lead_seconds', values: 130x9 131x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayLedgerTimeAhead, eval_time: 9m }
      - alertname: MeridelGatewayLedgerTimeAhead
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The gateway pays nothing, because ledger time is ahead of its clock. Run `meridel doctor` on its host."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_foreign_debits_total', values: 3x9 4x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayForeignDebit, eval_time: 9m }
      - alertname: MeridelGatewayForeignDebit
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A batch that the journal lacks has debited the bank. Its log names the position. Check that the payment key has not leaked."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_longest_wait_seconds', values: 2x9 90x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayPaymentDelayed, eval_time: 9m }
      - alertname: MeridelGatewayPaymentDelayed
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A due payment has had no result for over a minute. See GET /v1/payments?status=pending."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_held_transfers', values: 80x9 81x9 }
      - { series: 'meridel_gateway_max_held_transfers', values: 100x19 }
    alert_rule_test:
      - { alertname: MeridelGatewayBacklogNearLimit, eval_time: 9m }
      - alertname: MeridelGatewayBacklogNearLimit
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The due or the held payments are near their limit, at which new ones get 429."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_suspended_payments', values: 0x9 3x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayPaymentsSuspended, eval_time: 9m }
      - alertname: MeridelGatewayPaymentsSuspended
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Payments from a backup or an earlier release wait to be sent again or withdrawn. See GET /v1/held."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_transfers_total{status="rejected"}', values: 0+5x9 500x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayTransfersRejected, eval_time: 9m }
      - alertname: MeridelGatewayTransfersRejected
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, status: "rejected" }
            exp_annotations:
              summary: "Over 100 transfers were rejected in 10 minutes."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_messages_total{outcome="limit_exceeded",token="a"}', values: _x10 1x9 }
      - { series: 'meridel_gateway_messages_total{outcome="accepted",token="a"}', values: 1+1x19 }
    alert_rule_test:
      - { alertname: MeridelGatewayTokenLimitExceeded, eval_time: 9m }
      - alertname: MeridelGatewayTokenLimitExceeded
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, outcome: "limit_exceeded", token: "a" }
            exp_annotations:
              summary: "A payment exceeded a limit of its token. Check that the token has not leaked."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_responses_total{status="401"}', values: 0x9 50x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayUnauthorized, eval_time: 9m }
      - alertname: MeridelGatewayUnauthorized
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, status: "401" }
            exp_annotations:
              summary: "Requests arrive without a valid token."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_disk_free_bytes', values: 11e9x9 10e9x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayDiskSpaceLow, eval_time: 9m }
      - alertname: MeridelGatewayDiskSpaceLow
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The journal's file system has under 10 GiB free. The gateway stops when it is full."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_last_backup_seconds', values: -93000x19 }
      - { series: 'meridel_gateway_fenced', values: 0x19 }
    alert_rule_test:
      - { alertname: MeridelGatewayBackupOld, eval_time: 9m }
      - alertname: MeridelGatewayBackupOld
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The journal has no backup from the last 26 hours."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_reload_failed', values: 0x9 1x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayReloadFailed, eval_time: 9m }
      - alertname: MeridelGatewayReloadFailed
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The last reload of the tokens and the certificate failed. The log names the cause."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_certificate_expiry_seconds', values: 1210200x19 }
    alert_rule_test:
      - { alertname: MeridelGatewayCertificateExpiring, eval_time: 9m }
      - alertname: MeridelGatewayCertificateExpiring
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The gateway's certificate expires within 14 days."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_unreadable_messages_total', values: 0x9 1x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayUnreadableMessage, eval_time: 9m }
      - alertname: MeridelGatewayUnreadableMessage
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A delivered message cannot be opened. The log names its position. If the access key was replaced, list the earlier one in old_access_keys."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_queued_transfers', values: 383x9 384x9 }
    alert_rule_test:
      - { alertname: MeridelGatewayQueueNearlyFull, eval_time: 9m }
      - alertname: MeridelGatewayQueueNearlyFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The bank has 384 or more of at most 512 waiting transfers. Fund it, or cancel some: at the limit, further ones are rejected with AM04."
  - interval: 1m
    input_series:
      - { series: 'meridel_gateway_queue_expiry_seconds', values: 0x4 1470x14 }
    alert_rule_test:
      - { alertname: MeridelGatewayQueuedTransferExpiring, eval_time: 9m }
      - alertname: MeridelGatewayQueuedTransferExpiring
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A waiting transfer expires within 15 minutes. GET /v1/queue lists it. Fund the bank, or ask the counterparty for its leg."
