# Prometheus alert rules for one bank's gateways, scraped as job "meridel-gateway". See docs/gateway-operations.md.
# Test: promtool test rules deploy/alerts-gateway-test.yml
groups:
  - name: meridel-gateway
    rules:
      - alert: MeridelGatewayDown
        expr: up{job="meridel-gateway"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The gateway does not answer scrapes."
      - alert: MeridelGatewayFailing
        expr: meridel_gateway_failing == 1 and meridel_gateway_fenced == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The gateway cannot read the ledger or send its first payment. Its log names the cause."
      - alert: MeridelGatewayFenced
        expr: min without (instance) (meridel_gateway_fenced) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No gateway has the bank's current payment key."
      - alert: MeridelGatewayLedgerTimeAhead
        expr: meridel_gateway_ledger_time_lead_seconds > 130
        labels: { severity: critical }
        annotations:
          summary: "The gateway pays nothing, because ledger time is ahead of its clock. Run `meridel doctor` on its host."
      - alert: MeridelGatewayPaymentDelayed
        expr: meridel_gateway_longest_wait_seconds > 60
        labels: { severity: critical }
        annotations:
          summary: "A due payment has had no result for over a minute. See GET /v1/payments?status=pending."
      - alert: MeridelGatewayBacklogNearLimit
        expr: >-
          meridel_gateway_due_payments > 0.8 * meridel_gateway_max_due_payments
          or meridel_gateway_due_transfers > 0.8 * meridel_gateway_max_due_transfers
          or meridel_gateway_held_payments > 0.8 * meridel_gateway_max_held_payments
          or meridel_gateway_held_transfers > 0.8 * meridel_gateway_max_held_transfers
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The due or the held payments are near their limit, at which new ones get 429."
      - alert: MeridelGatewayPaymentsSuspended
        expr: meridel_gateway_suspended_payments > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Payments from a backup or an earlier release wait to be sent again or withdrawn. See GET /v1/held."
      - alert: MeridelGatewayTransfersRejected
        expr: increase(meridel_gateway_transfers_total{status="rejected"}[10m]) > 100
        labels: { severity: warning }
        annotations:
          summary: "Over 100 transfers were rejected in 10 minutes."
      - alert: MeridelGatewayForeignDebit
        expr: increase(meridel_gateway_foreign_debits_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A batch that the journal lacks has debited the bank. Its log names the position. Check that the payment key has not leaked."
      - alert: MeridelGatewayQueueNearlyFull
        expr: meridel_gateway_queued_transfers >= 384
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The bank has 384 or more of at most 512 waiting transfers. Fund it, or cancel some: at the limit, further ones are rejected with AM04."
      - alert: MeridelGatewayQueuedTransferExpiring
        expr: (meridel_gateway_queue_expiry_seconds > 0) - time() < 900
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A waiting transfer expires within 15 minutes. GET /v1/queue lists it. Fund the bank, or ask the counterparty for its leg."
      - alert: MeridelGatewayUnreadableMessage
        expr: increase(meridel_gateway_unreadable_messages_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A delivered message cannot be opened. The log names its position. If the access key was replaced, list the earlier one in old_access_keys."
      - alert: MeridelGatewayTokenLimitExceeded
        expr: >-
          meridel_gateway_messages_total{outcome="limit_exceeded"}
          unless meridel_gateway_messages_total == meridel_gateway_messages_total offset 10m
        labels: { severity: warning }
        annotations:
          summary: "A payment exceeded a limit of its token. Check that the token has not leaked."
      - alert: MeridelGatewayUnauthorized
        expr: increase(meridel_gateway_responses_total{status="401"}[10m]) > 10
        labels: { severity: warning }
        annotations:
          summary: "Requests arrive without a valid token."
      - alert: MeridelGatewayDiskSpaceLow
        expr: meridel_gateway_disk_free_bytes < 10 * 2^30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The journal's file system has under 10 GiB free. The gateway stops when it is full."
      - alert: MeridelGatewayBackupOld
        expr: time() - meridel_gateway_last_backup_seconds > 26 * 3600 and meridel_gateway_fenced == 0
        labels: { severity: warning }
        annotations:
          summary: "The journal has no backup from the last 26 hours."
      - alert: MeridelGatewayReloadFailed
        expr: meridel_gateway_reload_failed == 1
        labels: { severity: warning }
        annotations:
          summary: "The last reload of the tokens and the certificate failed. The log names the cause."
      - alert: MeridelGatewayCertificateExpiring
        expr: meridel_gateway_certificate_expiry_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The gateway's certificate expires within 14 days."
