openapi: 3.1.0
info:
  title: Meridel node API
  version: "1"
  description: |
    A node may lie. Only a receipt, read proof or history page that the client has verified proves anything.
    Amounts are integer minor units of up to 18 digits: parse them as 64-bit integers, not as doubles.
    A plain listener on loopback needs no credentials, except for operator requests.
security: [{ access_key: [] }, { client_token: [] }, { operator_token: [] }]

paths:
  /v1/batches:
    post:
      operationId: submitBatch
      summary: Submits a signed batch and waits for its receipt. A retry returns the original receipt.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/SignedBatch" } } } }
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        default: { $ref: "#/components/responses/Error" }
  /v1/proofs:
    post:
      operationId: submitProof
      summary: Submits two conflicting statements of one voter and waits for the receipt of the decision.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/EquivocationProof" } } } }
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        default: { $ref: "#/components/responses/Error" }
  /v1/motions:
    post:
      operationId: submitMotion
      summary: Submits an approved motion and waits for the receipt of the decision.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/SignedMotion" } } } }
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        default: { $ref: "#/components/responses/Error" }
  /v1/receipts:
    get:
      operationId: findReceipt
      summary: Finds the first batch with this id, while the duplicate table holds it.
      parameters:
        - { name: debtor, in: query, required: true, schema: { $ref: "#/components/schemas/BankId" } }
        - { name: batch_id, in: query, required: true, schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        default: { $ref: "#/components/responses/Error" }
  /v1/receipts/{position}:
    get:
      operationId: getReceipt
      summary: Returns the receipt of the entry at a position.
      parameters:
        - { name: position, in: path, required: true, schema: { $ref: "#/components/schemas/Unsigned" } }
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        default: { $ref: "#/components/responses/Error" }
  /v1/read:
    get:
      operationId: readState
      summary: Reads the halt, and optionally a bank's accounts and the members, with a proof of freshness.
      parameters:
        - { name: nonce, in: query, required: true, description: New random bits for each read., schema: { $ref: "#/components/schemas/Hex16" } }
        - { name: bank, in: query, schema: { $ref: "#/components/schemas/BankId" } }
        - { name: include_members, in: query, schema: { type: boolean, default: false } }
        - { name: include_queue, in: query, description: Also returns the waiting transfers of bank., schema: { type: boolean, default: false } }
      responses:
        "200": { description: The state and its proof., content: { application/json: { schema: { $ref: "#/components/schemas/ReadProof" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/history:
    get:
      operationId: getHistory
      summary: Returns consecutive entries of one epoch. The next cursor is position plus their number.
      parameters:
        - { name: position, in: query, schema: { type: integer, minimum: 0, default: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 0, default: 100 } }
      responses:
        "200": { description: A page with at most limit entries and with none at the end., content: { application/json: { schema: { $ref: "#/components/schemas/HistoryPage" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/epoch-links:
    get:
      operationId: getEpochLinks
      summary: Returns a page of the links that close first_epoch and later epochs.
      parameters:
        - { name: first_epoch, in: query, schema: { type: integer, minimum: 0, default: 0 } }
      responses:
        "200": { description: Consecutive links., content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/EpochLink" } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/consistency-proof:
    get:
      operationId: getConsistencyProof
      summary: Proves that the history of old_size entries is a prefix of the one of new_size entries.
      parameters:
        - { name: old_size, in: query, required: true, schema: { $ref: "#/components/schemas/Unsigned" } }
        - { name: new_size, in: query, required: true, schema: { $ref: "#/components/schemas/Unsigned" } }
      responses:
        "200": { description: An RFC 9162 consistency proof., content: { application/json: { schema: { $ref: "#/components/schemas/Hashes" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/consistency-check:
    get:
      operationId: checkConsistency
      summary: Tells whether the node's consistency proof links two history roots. The answer itself proves nothing.
      parameters:
        - { name: old_size, in: query, required: true, schema: { $ref: "#/components/schemas/Unsigned" } }
        - { name: old_root, in: query, required: true, schema: { $ref: "#/components/schemas/Hex32" } }
        - { name: new_size, in: query, required: true, schema: { $ref: "#/components/schemas/Unsigned" } }
        - { name: new_root, in: query, required: true, schema: { $ref: "#/components/schemas/Hex32" } }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { type: object, additionalProperties: false, required: [is_consistent], properties: { is_consistent: { type: boolean } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/genesis:
    get:
      operationId: getGenesis
      summary: Returns the genesis. Compare its fingerprint with a trusted one before use.
      responses:
        "200": { description: The genesis., content: { application/json: { schema: { $ref: "#/components/schemas/Genesis" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/node-status:
    get:
      operationId: getNodeStatus
      summary: Returns the node's own account of itself, which is neither verified nor necessarily fresh.
      responses:
        "200": { $ref: "#/components/responses/NodeStatus" }
        default: { $ref: "#/components/responses/Error" }
  /v1/overview:
    get:
      operationId: getOverview
      summary: Returns the node status with its problems as text. If nothing has committed for 1.5 s, it starts a read, which reveals a stall.
      responses:
        "200": { description: The overview., content: { application/json: { schema: { $ref: "#/components/schemas/Overview" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/flags:
    get:
      operationId: listFlags
      summary: Lists the newest flags of each verdict.
      security: [{ operator_token: [] }]
      responses:
        "200": { description: The flags., content: { application/json: { schema: { $ref: "#/components/schemas/FlagList" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: raiseFlag
      summary: Raises a flag. Only valid evidence leads to an exclusion.
      security: [{ operator_token: [] }]
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Accusation" } } } }
      responses:
        "200": { description: The flag with its verdict., content: { application/json: { schema: { $ref: "#/components/schemas/FlagRecord" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/recovery-orders:
    post:
      operationId: applyRecoveryOrder
      summary: Clears this node's data loss mark with an order that a quorum of governance keys signed.
      security: [{ operator_token: [] }]
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/SignedRecoveryOrder" } } } }
      responses:
        "200": { $ref: "#/components/responses/NodeStatus" }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Returns the Prometheus metrics.
      responses:
        "200": { description: OpenMetrics text., content: { application/openmetrics-text: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /healthz:
    get:
      operationId: checkHealth
      summary: Succeeds if the node's loop answers.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Ok" }
        default: { $ref: "#/components/responses/Error" }
  /readyz:
    get:
      operationId: checkReadiness
      summary: Succeeds if the node's phase is voting or observing, it lacks no entry, and it has no data loss mark.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Ok" }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    access_key: { type: mutualTLS, description: A client certificate for a member's current access key. }
    client_token: { type: http, scheme: bearer }
    operator_token: { type: http, scheme: bearer }

  responses:
    Receipt: { description: The committed entry and its proof., content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } } }
    NodeStatus: { description: The node's status., content: { application/json: { schema: { $ref: "#/components/schemas/NodeStatus" } } } }
    Ok: { description: The check passed., content: { application/json: { schema: { const: { status: ok } } } } }
    Error:
      description: A refusal. It is never final for a signed batch, since another copy may settle.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }

  schemas:
    Unsigned: { type: integer, minimum: 0 }
    Hex16: { type: string, pattern: "^[0-9a-f]{32}$" }
    Hex32: { type: string, pattern: "^[0-9a-f]{64}$" }
    Hex64: { type: string, pattern: "^[0-9a-f]{128}$" }
    Hex96: { type: string, pattern: "^[0-9a-f]{192}$" }
    Hashes: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
    BankId: { type: string, pattern: "^[A-Z0-9]{8}([A-Z0-9]{3})?$", description: A BIC8 or a BIC11 that does not end in XXX. }
    Currency: { type: string, pattern: "^[A-Z]{3}$" }
    Date: { type: string, format: date }
    Uetr: { type: string, format: uuid }
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: { $ref: "#/components/schemas/ErrorCode" }
        message: { type: string }
    ErrorCode:
      type: string
      enum: [malformed, unsupported_version, too_large, wrong_chain, invalid_signature, unknown_debtor,
        invalid_amount, too_many_transfers, empty_batch, invalid_batch_id, invalid_reference,
        outside_date_window, invalid_key, invalid_genesis, invalid_certificate, invalid_proof,
        invalid_epoch_link, unknown_epoch, invalid_evidence, invalid_motion, motion_expired,
        insufficient_approvals, not_found, overloaded, unavailable, halted, timeout, unauthorized,
        stale_uetr_check, predecessor_missing, not_yet_valid, allowance_exceeded, stale_history_check,
        cancelled]
    Transfer:
      type: object
      additionalProperties: false
      required: [creditor, currency, amount]
      properties:
        creditor: { $ref: "#/components/schemas/BankId" }
        currency: { $ref: "#/components/schemas/Currency" }
        amount: { type: integer, minimum: 0 }
        reference: { type: string }
        uetr: { $ref: "#/components/schemas/Uetr" }
    Batch:
      type: object
      additionalProperties: false
      required: [version, chain_id, debtor, batch_id, date, atomic, transfers, expires_at_ms]
      properties:
        version: { type: integer, minimum: 0 }
        chain_id: { $ref: "#/components/schemas/Hex32" }
        debtor: { $ref: "#/components/schemas/BankId" }
        batch_id: { type: string }
        date: { $ref: "#/components/schemas/Date" }
        atomic: { type: boolean }
        transfers: { type: array, items: { $ref: "#/components/schemas/Transfer" } }
        expires_at_ms: { type: integer, minimum: 0 }
        uetr_check: { $ref: "#/components/schemas/UetrCheck" }
        predecessor: { type: string }
        not_before_ms: { type: integer, minimum: 0 }
        history_check: { $ref: "#/components/schemas/HistoryCheck" }
        transaction_ids: { $ref: "#/components/schemas/TransactionIds" }
        withdrawal: { $ref: "#/components/schemas/Withdrawal" }
        chain_link: { $ref: "#/components/schemas/ChainLink" }
        cancellation: { $ref: "#/components/schemas/Cancellation" }
        utc_offset_minutes: { type: integer, minimum: -720, maximum: 840 }
        message: { type: string, pattern: "^([0-9a-f]{2})*$", description: Encrypted for the creditor of the first transfer }
        signer: { $ref: "#/components/schemas/BatchSigner" }
        queue: { $ref: "#/components/schemas/Priority" }
        trade: { $ref: "#/components/schemas/TradeTerms" }
        cancelled_position: { type: integer, minimum: 0, description: The debtor's batch whose waiting transfers this one cancels }
        not_after_ms: { type: integer, minimum: 0, description: The latest ledger time at which this copy can be ordered }
    Priority:
      type: string
      enum: [normal, urgent]
    TradeTerms:
      type: object
      additionalProperties: false
      required: [trade_id, receive_currency, receive_amount]
      properties:
        trade_id: { type: string }
        receive_currency: { $ref: "#/components/schemas/Currency" }
        receive_amount: { type: integer, minimum: 0 }
    QueuedTransfer:
      type: object
      additionalProperties: false
      required: [debtor, batch_id, date, batch_position, transfer_index, has_message, transfer, priority, expires_at_ms, outcome]
      properties:
        debtor: { $ref: "#/components/schemas/BankId" }
        batch_id: { type: string }
        date: { $ref: "#/components/schemas/Date" }
        utc_offset_minutes: { type: integer, minimum: -720, maximum: 840 }
        batch_position: { type: integer, minimum: 0 }
        transfer_index: { type: integer, minimum: 0 }
        has_message: { type: boolean }
        transfer: { $ref: "#/components/schemas/Transfer" }
        priority: { $ref: "#/components/schemas/Priority" }
        expires_at_ms: { type: integer, minimum: 0 }
        trade: { $ref: "#/components/schemas/TradeTerms" }
        outcome: { $ref: "#/components/schemas/Outcome" }
    Cancellation:
      type: object
      additionalProperties: false
      required: [batches]
      properties:
        batches:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [key, first_date, last_date]
            properties:
              key: { type: string, pattern: "^[0-9a-f]{32}$" }
              first_date: { $ref: "#/components/schemas/Date" }
              last_date: { $ref: "#/components/schemas/Date" }
    BatchSigner:
      type: object
      additionalProperties: false
      required: [id, requires_streak]
      properties:
        id: { type: integer, minimum: 0 }
        requires_streak: { type: boolean }
    ChainLink:
      type: object
      additionalProperties: false
      required: [is_urgent, number]
      properties:
        is_urgent: { type: boolean }
        number: { type: integer, minimum: 0 }
        min_previous: { type: integer, minimum: 0 }
    Withdrawal:
      type: object
      additionalProperties: false
      required: [min_ledger_size, message]
      properties:
        min_ledger_size: { type: integer, minimum: 0 }
        message: { type: string, pattern: "^[0-9a-f]*$" }
        delegation: { $ref: "#/components/schemas/Delegation" }
    Delegation:
      type: object
      additionalProperties: false
      required: [key, last_date, signature]
      properties:
        key: { $ref: "#/components/schemas/Hex32" }
        last_date: { $ref: "#/components/schemas/Date" }
        signature: { $ref: "#/components/schemas/Hex64" }
    TransactionIds:
      type: object
      additionalProperties: false
      required: [value_date, digests]
      properties:
        stated_times: { $ref: "#/components/schemas/Hex32" }
        value_date: { $ref: "#/components/schemas/Date" }
        digests: { type: array, items: { type: [string, "null"], pattern: "^[0-9a-f]{32}$" } }
    HistoryCheck:
      type: object
      additionalProperties: false
      required: [ledger_size, date]
      properties:
        ledger_size: { type: integer, minimum: 0 }
        date: { $ref: "#/components/schemas/Date" }
    UetrCheck:
      type: object
      additionalProperties: false
      required: [journal_id, ledger_size]
      properties:
        journal_id: { type: integer, minimum: 0 }
        ledger_size: { type: integer, minimum: 0 }
    SignedBatch:
      type: object
      additionalProperties: false
      required: [batch, signature]
      properties:
        batch: { $ref: "#/components/schemas/Batch" }
        signature: { $ref: "#/components/schemas/Hex64" }
    Outcome:
      type: string
      enum: [settled, insufficient_funds, unknown_creditor, unknown_currency, unknown_account,
        balance_overflow, atomic_batch_rejected, duplicate_uetr, repeated_uetr, debtor_frozen, member_suspended,
        queued, queue_full, waiting_uetr, cancelled, expired, key_replaced]
    BatchResult:
      oneOf:
        - { type: string, enum: [conflict, expired] }
        - type: object
          required: [executed]
          maxProperties: 1
          properties:
            executed: { type: array, items: { $ref: "#/components/schemas/Outcome" } }
    ExclusionCause:
      type: string
      enum: [proof, motion]
    Refusal:
      type: object
      additionalProperties: false
      required: [bank, cause, position, voter_count, fault_bound, required_count]
      properties:
        bank: { $ref: "#/components/schemas/BankId" }
        cause: { $ref: "#/components/schemas/ExclusionCause" }
        position: { type: integer, minimum: 0 }
        voter_count: { type: integer, minimum: 0 }
        fault_bound: { type: integer, minimum: 0 }
        required_count: { type: integer, minimum: 0 }
    Halt:
      type: object
      additionalProperties: false
      required: [refusals]
      properties:
        refusals: { type: array, items: { $ref: "#/components/schemas/Refusal" } }
    MotionRejection:
      type: string
      enum: [unknown_bank, unknown_currency, not_a_voter, already_a_voter, already_a_member, already_refused,
        no_such_refusal, key_already_used, alias_already_used, too_many_members, balance_out_of_range,
        no_such_key, time_mismatch]
    Decision:
      oneOf:
        - type: object
          required: [applied]
          maxProperties: 1
          properties:
            applied:
              type: object
              additionalProperties: false
              required: [excluded]
              properties:
                excluded: { type: array, items: { $ref: "#/components/schemas/BankId" } }
        - type: object
          required: [refused]
          maxProperties: 1
          properties:
            refused: { $ref: "#/components/schemas/Refusal" }
        - type: object
          required: [rejected]
          maxProperties: 1
          properties:
            rejected: { $ref: "#/components/schemas/MotionRejection" }
    EntryBody:
      oneOf:
        - type: object
          required: [batch]
          maxProperties: 1
          properties:
            batch:
              type: object
              additionalProperties: false
              required: [batch, result]
              properties:
                batch: { $ref: "#/components/schemas/SignedBatch" }
                result: { $ref: "#/components/schemas/BatchResult" }
        - type: object
          required: [proof]
          maxProperties: 1
          properties:
            proof:
              type: object
              additionalProperties: false
              required: [proof, decision]
              properties:
                proof: { $ref: "#/components/schemas/EquivocationProof" }
                decision: { $ref: "#/components/schemas/Decision" }
        - type: object
          required: [motion]
          maxProperties: 1
          properties:
            motion:
              type: object
              additionalProperties: false
              required: [motion, decision]
              properties:
                motion: { $ref: "#/components/schemas/SignedMotion" }
                decision: { $ref: "#/components/schemas/Decision" }
        - type: object
          required: [resolution]
          maxProperties: 1
          properties:
            resolution:
              type: object
              additionalProperties: false
              required: [transfers]
              properties:
                transfers: { type: array, items: { $ref: "#/components/schemas/QueuedTransfer" } }
    Entry:
      type: object
      additionalProperties: false
      required: [epoch, time_ms, body]
      properties:
        epoch: { type: integer, minimum: 0 }
        time_ms: { type: integer, minimum: 0 }
        body: { $ref: "#/components/schemas/EntryBody" }
    Receipt:
      type: object
      additionalProperties: false
      required: [position, entry, path, certificate]
      properties:
        position: { type: integer, minimum: 0 }
        entry: { $ref: "#/components/schemas/Entry" }
        path: { $ref: "#/components/schemas/Hashes" }
        certificate: { $ref: "#/components/schemas/Certificate" }
    Frontier:
      type: object
      additionalProperties: false
      required: [size, peaks]
      properties:
        size: { type: integer, minimum: 0 }
        peaks: { $ref: "#/components/schemas/Hashes" }
    HistoryPage:
      type: object
      additionalProperties: false
      required: [frontier, entries, consistency_proof, certificate]
      properties:
        frontier: { $ref: "#/components/schemas/Frontier" }
        entries: { type: array, items: { $ref: "#/components/schemas/Entry" } }
        consistency_proof: { $ref: "#/components/schemas/Hashes" }
        certificate: { $ref: "#/components/schemas/Certificate" }
    LedgerCommitment:
      type: object
      additionalProperties: false
      required: [size, history_root, state_root, time_ms, next_membership]
      properties:
        size: { type: integer, minimum: 0 }
        history_root: { $ref: "#/components/schemas/Hex32" }
        state_root: { $ref: "#/components/schemas/Hex32" }
        time_ms: { type: integer, minimum: 0 }
        next_membership: { oneOf: [{ $ref: "#/components/schemas/Hex32" }, { type: "null" }] }
    Header:
      type: object
      additionalProperties: false
      required: [epoch, view, height, parent_hash, payload_hash, read_root, read_count, ledger]
      properties:
        epoch: { type: integer, minimum: 0 }
        view: { type: integer, minimum: 0 }
        height: { type: integer, minimum: 0 }
        parent_hash: { $ref: "#/components/schemas/Hex32" }
        payload_hash: { $ref: "#/components/schemas/Hex32" }
        read_root: { $ref: "#/components/schemas/Hex32" }
        read_count: { type: integer, minimum: 0 }
        ledger: { $ref: "#/components/schemas/LedgerCommitment" }
    StatementKind:
      type: string
      enum: [proposal, prepare, commit]
    SignatureScheme:
      type: string
      enum: [ed25519, bls12381]
    VotingKey:
      oneOf:
        - type: object
          required: [ed25519]
          maxProperties: 1
          properties:
            ed25519: { $ref: "#/components/schemas/Hex32" }
        - type: object
          required: [bls12381]
          maxProperties: 1
          properties:
            bls12381: { $ref: "#/components/schemas/Hex96" }
    VoteSignature:
      oneOf:
        - type: object
          required: [ed25519]
          maxProperties: 1
          properties:
            ed25519: { $ref: "#/components/schemas/Hex64" }
        - type: object
          required: [bls12381]
          maxProperties: 1
          properties:
            bls12381: { $ref: "#/components/schemas/Hex96" }
    AggregateSignature:
      oneOf:
        - type: object
          required: [ed25519]
          maxProperties: 1
          properties:
            ed25519: { type: array, items: { $ref: "#/components/schemas/Hex64" } }
        - type: object
          required: [bls12381]
          maxProperties: 1
          properties:
            bls12381: { $ref: "#/components/schemas/Hex96" }
    MultiSignature:
      type: object
      additionalProperties: false
      required: [signers, signature]
      properties:
        signers: { type: array, items: { type: integer, minimum: 0 } }
        signature: { $ref: "#/components/schemas/AggregateSignature" }
    Certificate:
      type: object
      additionalProperties: false
      required: [kind, header, votes]
      properties:
        kind: { $ref: "#/components/schemas/StatementKind" }
        header: { $ref: "#/components/schemas/Header" }
        votes: { $ref: "#/components/schemas/MultiSignature" }
    Voter:
      type: object
      additionalProperties: false
      required: [bank, key]
      properties:
        bank: { $ref: "#/components/schemas/BankId" }
        key: { $ref: "#/components/schemas/VotingKey" }
    MembershipDelta:
      type: object
      additionalProperties: false
      required: [removed, added]
      properties:
        removed: { type: array, items: { type: integer, minimum: 0 } }
        added: { type: array, items: { $ref: "#/components/schemas/Voter" } }
    EpochLink:
      type: object
      additionalProperties: false
      required: [certificate, delta]
      properties:
        certificate: { $ref: "#/components/schemas/Certificate" }
        delta: { $ref: "#/components/schemas/MembershipDelta" }
    Account:
      type: object
      additionalProperties: false
      required: [currency, balance, credit_limit]
      properties:
        currency: { $ref: "#/components/schemas/Currency" }
        balance: { type: integer }
        credit_limit: { type: integer, minimum: 0 }
    BankAccounts:
      type: object
      additionalProperties: false
      required: [bank, accounts]
      properties:
        bank: { $ref: "#/components/schemas/BankId" }
        accounts: { type: array, items: { $ref: "#/components/schemas/Account" } }
        controls: { $ref: "#/components/schemas/Controls" }
        queue_hash: { $ref: "#/components/schemas/Hex32" }
    Controls:
      description: Present only for a frozen or suspended member.
      type: object
      additionalProperties: false
      required: [freeze_position, is_suspended]
      properties:
        freeze_position: { type: [integer, "null"], minimum: 0 }
        is_suspended: { type: boolean }
    LeafPath:
      type: object
      additionalProperties: false
      required: [index, siblings]
      properties:
        index: { type: integer, minimum: 0 }
        siblings: { $ref: "#/components/schemas/Hashes" }
    StateSummary:
      type: object
      additionalProperties: false
      required: [accounts_root, member_count, members_hash, governance_hash, journals_hash, halt]
      properties:
        accounts_root: { $ref: "#/components/schemas/Hex32" }
        member_count: { type: integer, minimum: 0 }
        members_hash: { $ref: "#/components/schemas/Hex32" }
        governance_hash: { $ref: "#/components/schemas/Hex32" }
        journals_hash: { $ref: "#/components/schemas/Hex32" }
        halt: { oneOf: [{ $ref: "#/components/schemas/Halt" }, { type: "null" }] }
    ProvenAccounts: { type: array, prefixItems: [{ $ref: "#/components/schemas/BankAccounts" }, { $ref: "#/components/schemas/LeafPath" }], minItems: 2, maxItems: 2 }
    ReadProof:
      type: object
      additionalProperties: false
      required: [nonce_path, nonce_count, marker_path, headers, certificate, state, accounts, members]
      properties:
        nonce_path: { $ref: "#/components/schemas/LeafPath" }
        nonce_count: { type: integer, minimum: 0 }
        marker_path: { $ref: "#/components/schemas/LeafPath" }
        headers: { type: array, items: { $ref: "#/components/schemas/Header" } }
        certificate: { $ref: "#/components/schemas/Certificate" }
        state: { $ref: "#/components/schemas/StateSummary" }
        accounts: { oneOf: [{ $ref: "#/components/schemas/ProvenAccounts" }, { type: "null" }] }
        members: { oneOf: [{ type: array, items: { $ref: "#/components/schemas/MemberRecord" } }, { type: "null" }] }
        queue: { type: array, items: { $ref: "#/components/schemas/QueuedTransfer" } }
    KeyRole:
      type: string
      enum: [voting, transport, payment, governance, access]
    ProvenKey:
      type: object
      additionalProperties: false
      required: [key, possession_proof]
      properties:
        key: { $ref: "#/components/schemas/Hex32" }
        possession_proof: { $ref: "#/components/schemas/Hex64" }
    ProvenVotingKey:
      type: object
      additionalProperties: false
      required: [key, possession_proof]
      properties:
        key: { $ref: "#/components/schemas/VotingKey" }
        possession_proof: { $ref: "#/components/schemas/VoteSignature" }
    Addresses:
      type: object
      additionalProperties: false
      description: Each is `host:port`. All are empty for a member without a node.
      required: [peer, stream, http]
      properties:
        peer: { type: string }
        stream: { type: string }
        http: { type: string }
    Member:
      type: object
      additionalProperties: false
      required: [bank, voting_key, transport_key, payment_key, governance_key, access_key, addresses, aliases]
      properties:
        bank: { $ref: "#/components/schemas/BankId" }
        voting_key: { $ref: "#/components/schemas/ProvenVotingKey" }
        transport_key: { $ref: "#/components/schemas/ProvenKey" }
        payment_key: { $ref: "#/components/schemas/ProvenKey" }
        governance_key: { $ref: "#/components/schemas/ProvenKey" }
        access_key: { $ref: "#/components/schemas/ProvenKey" }
        addresses: { $ref: "#/components/schemas/Addresses" }
        aliases: { type: array, items: { type: string } }
    MemberStatus:
      oneOf:
        - { type: string, enum: [voter, observer] }
        - type: object
          required: [excluded]
          maxProperties: 1
          properties:
            excluded:
              type: object
              additionalProperties: false
              required: [position]
              properties:
                position: { type: integer, minimum: 0 }
    MemberRecord:
      type: object
      additionalProperties: false
      required: [member, status]
      properties:
        member: { $ref: "#/components/schemas/Member" }
        status: { $ref: "#/components/schemas/MemberStatus" }
    CurrencyDefinition:
      type: object
      additionalProperties: false
      required: [code, exponent]
      properties:
        code: { $ref: "#/components/schemas/Currency" }
        exponent: { type: integer, minimum: 0 }
    GenesisAccount:
      type: object
      additionalProperties: false
      required: [bank, currency, balance, credit_limit]
      properties:
        bank: { $ref: "#/components/schemas/BankId" }
        currency: { $ref: "#/components/schemas/Currency" }
        balance: { type: integer }
        credit_limit: { type: integer, minimum: 0 }
    Genesis:
      type: object
      additionalProperties: false
      required: [version, name, fault_bound, signature_scheme, currencies, members, accounts]
      properties:
        version: { type: integer, minimum: 0 }
        name: { type: string }
        fault_bound: { type: integer, minimum: 0 }
        signature_scheme: { $ref: "#/components/schemas/SignatureScheme" }
        currencies: { type: array, items: { $ref: "#/components/schemas/CurrencyDefinition" } }
        members: { type: array, items: { $ref: "#/components/schemas/Member" } }
        accounts: { type: array, items: { $ref: "#/components/schemas/GenesisAccount" } }
    Statement:
      type: object
      additionalProperties: false
      required: [chain_id, epoch, view, height, kind, block_hash]
      properties:
        chain_id: { $ref: "#/components/schemas/Hex32" }
        epoch: { type: integer, minimum: 0 }
        view: { type: integer, minimum: 0 }
        height: { type: integer, minimum: 0 }
        kind: { $ref: "#/components/schemas/StatementKind" }
        block_hash: { $ref: "#/components/schemas/Hex32" }
    SignedStatement:
      type: object
      additionalProperties: false
      required: [statement, signature]
      properties:
        statement: { $ref: "#/components/schemas/Statement" }
        signature: { $ref: "#/components/schemas/VoteSignature" }
    EquivocationProof:
      type: object
      additionalProperties: false
      required: [offender, first, second]
      properties:
        offender: { $ref: "#/components/schemas/BankId" }
        first: { $ref: "#/components/schemas/SignedStatement" }
        second: { $ref: "#/components/schemas/SignedStatement" }
    Evidence: { type: array, prefixItems: [{ $ref: "#/components/schemas/SignedStatement" }, { $ref: "#/components/schemas/SignedStatement" }], minItems: 2, maxItems: 2 }
    Accusation:
      type: object
      additionalProperties: false
      required: [accused]
      properties:
        accused: { $ref: "#/components/schemas/BankId" }
        evidence: { oneOf: [{ $ref: "#/components/schemas/Evidence" }, { type: "null" }] }
    MotionAction:
      oneOf:
        - type: object
          required: [exclude]
          maxProperties: 1
          properties:
            exclude:
              type: object
              additionalProperties: false
              required: [bank]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
        - type: object
          required: [withdraw_exclusion]
          maxProperties: 1
          properties:
            withdraw_exclusion:
              type: object
              additionalProperties: false
              required: [bank]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
        - type: object
          required: [register]
          maxProperties: 1
          properties:
            register:
              type: object
              additionalProperties: false
              required: [member]
              properties:
                member: { $ref: "#/components/schemas/Member" }
        - type: object
          required: [admit]
          maxProperties: 1
          properties:
            admit:
              type: object
              additionalProperties: false
              required: [member]
              properties:
                member: { $ref: "#/components/schemas/Member" }
        - type: object
          required: [readmit]
          maxProperties: 1
          properties:
            readmit:
              type: object
              additionalProperties: false
              required: [bank, voting_key]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
                voting_key: { $ref: "#/components/schemas/ProvenVotingKey" }
        - type: object
          required: [replace_voting_key]
          maxProperties: 1
          properties:
            replace_voting_key:
              type: object
              additionalProperties: false
              required: [bank, voting_key]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
                voting_key: { $ref: "#/components/schemas/ProvenVotingKey" }
        - type: object
          required: [replace_key]
          maxProperties: 1
          properties:
            replace_key:
              type: object
              additionalProperties: false
              required: [bank, role, key]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
                role: { $ref: "#/components/schemas/KeyRole" }
                key: { $ref: "#/components/schemas/ProvenKey" }
        - type: object
          required: [change_addresses]
          maxProperties: 1
          properties:
            change_addresses:
              type: object
              additionalProperties: false
              required: [bank, addresses]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
                addresses: { $ref: "#/components/schemas/Addresses" }
        - type: object
          required: [fund]
          maxProperties: 1
          properties:
            fund:
              type: object
              additionalProperties: false
              required: [bank, currency, amount]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
                currency: { $ref: "#/components/schemas/Currency" }
                amount: { type: integer }
        - type: object
          required: [change_limit]
          maxProperties: 1
          properties:
            change_limit:
              type: object
              additionalProperties: false
              required: [bank, currency, credit_limit]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
                currency: { $ref: "#/components/schemas/Currency" }
                credit_limit: { type: integer, minimum: 0 }
        - type: object
          required: [upgrade_rules]
          maxProperties: 1
          properties:
            upgrade_rules:
              type: object
              additionalProperties: false
              required: [version]
              properties:
                version: { type: integer, minimum: 0 }
        - type: object
          required: [change_allowance]
          maxProperties: 1
          properties:
            change_allowance:
              type: object
              additionalProperties: false
              required: [daily_bytes]
              properties:
                bank: { oneOf: [{ $ref: "#/components/schemas/BankId" }, { type: "null" }] }
                daily_bytes: { type: integer, minimum: 0 }
        - type: object
          required: [declare_key_stolen]
          maxProperties: 1
          properties:
            declare_key_stolen:
              type: object
              additionalProperties: false
              required: [bank, key]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
                key: { $ref: "#/components/schemas/VotingKey" }
                replacement: { oneOf: [{ $ref: "#/components/schemas/ProvenVotingKey" }, { type: "null" }] }
        - type: object
          required: [reset_time]
          maxProperties: 1
          properties:
            reset_time:
              type: object
              additionalProperties: false
              required: [from_ms, to_ms]
              properties:
                from_ms: { type: integer, minimum: 0 }
                to_ms: { type: integer, minimum: 0 }
        - type: object
          required: [replace_voting_key_in_epoch]
          maxProperties: 1
          properties:
            replace_voting_key_in_epoch:
              type: object
              additionalProperties: false
              required: [bank, voting_key, epoch]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
                voting_key: { $ref: "#/components/schemas/ProvenVotingKey" }
                epoch: { type: integer, minimum: 0 }
        - type: object
          required: [freeze]
          maxProperties: 1
          properties:
            freeze:
              type: object
              additionalProperties: false
              required: [bank]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
        - type: object
          required: [unfreeze]
          maxProperties: 1
          properties:
            unfreeze:
              type: object
              additionalProperties: false
              required: [bank, position]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
                position: { type: integer, minimum: 0 }
        - type: object
          required: [suspend]
          maxProperties: 1
          properties:
            suspend:
              type: object
              additionalProperties: false
              required: [bank]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
        - type: object
          required: [reinstate]
          maxProperties: 1
          properties:
            reinstate:
              type: object
              additionalProperties: false
              required: [bank]
              properties:
                bank: { $ref: "#/components/schemas/BankId" }
    Motion:
      type: object
      additionalProperties: false
      required: [version, chain_id, nonce, expires_at_ms, note, action]
      properties:
        version: { type: integer, minimum: 0 }
        chain_id: { $ref: "#/components/schemas/Hex32" }
        nonce: { $ref: "#/components/schemas/Hex16" }
        expires_at_ms: { type: integer, minimum: 0 }
        note: { type: string }
        action: { $ref: "#/components/schemas/MotionAction" }
    Approval:
      type: object
      additionalProperties: false
      required: [bank, signature]
      properties:
        bank: { $ref: "#/components/schemas/BankId" }
        signature: { $ref: "#/components/schemas/Hex64" }
    SignedMotion:
      type: object
      additionalProperties: false
      required: [motion, approvals]
      properties:
        motion: { $ref: "#/components/schemas/Motion" }
        approvals: { type: array, items: { $ref: "#/components/schemas/Approval" } }
    DataLossMark: { type: array, prefixItems: [{ $ref: "#/components/schemas/BankId" }, { $ref: "#/components/schemas/Hex16" }], minItems: 2, maxItems: 2 }
    RecoveryOrder:
      type: object
      additionalProperties: false
      required: [chain_id, epoch, marks]
      properties:
        chain_id: { $ref: "#/components/schemas/Hex32" }
        epoch: { type: integer, minimum: 0 }
        marks: { type: array, items: { $ref: "#/components/schemas/DataLossMark" } }
    SignedRecoveryOrder:
      type: object
      additionalProperties: false
      required: [order, approvals]
      properties:
        order: { $ref: "#/components/schemas/RecoveryOrder" }
        approvals: { type: array, items: { $ref: "#/components/schemas/Approval" } }
    DismissalReason:
      type: string
      enum: [no_evidence, wrong_chain, identical_statement, different_epoch, different_view, different_height,
        different_kind, not_a_voter, invalid_signature, invalid_accuser, rate_limited]
    FlagSource:
      oneOf:
        - { type: string, enum: [operator] }
        - type: object
          required: [monitor]
          maxProperties: 1
          properties:
            monitor: { $ref: "#/components/schemas/BankId" }
        - type: object
          required: [peer]
          maxProperties: 1
          properties:
            peer: { $ref: "#/components/schemas/BankId" }
    Verdict:
      oneOf:
        - { type: string, enum: [proven] }
        - type: object
          required: [dismissed]
          maxProperties: 1
          properties:
            dismissed: { $ref: "#/components/schemas/DismissalReason" }
    FlagRecord:
      type: object
      additionalProperties: false
      required: [time_ms, source, accusation, verdict]
      properties:
        time_ms: { type: integer, minimum: 0 }
        source: { $ref: "#/components/schemas/FlagSource" }
        accusation: { $ref: "#/components/schemas/Accusation" }
        verdict: { $ref: "#/components/schemas/Verdict" }
    FlagList:
      type: object
      additionalProperties: false
      required: [proven, dismissed, proven_count, dismissed_counts]
      properties:
        proven: { type: array, items: { $ref: "#/components/schemas/FlagRecord" } }
        dismissed: { type: array, items: { $ref: "#/components/schemas/FlagRecord" } }
        proven_count: { type: integer, minimum: 0 }
        dismissed_counts: { type: object, additionalProperties: { type: integer } }
    NodePhase:
      type: string
      enum: [recovering, catching_up, fenced, voting, observing]
    Rank:
      type: object
      additionalProperties: false
      required: [view, height]
      properties:
        view: { type: integer, minimum: 0 }
        height: { type: integer, minimum: 0 }
    MemberState:
      type: string
      description: A voter counts towards the quorum only in the state `voting`.
      enum: [voting, observing, disconnected, unresponsive, data_loss, recovering, catching_up, fenced, lagging, hsm_unavailable]
    PeerStatus:
      type: object
      additionalProperties: false
      required: [bank, is_voter, is_connected, state, round_trip_us, epoch, ledger_size]
      properties:
        bank: { $ref: "#/components/schemas/BankId" }
        is_voter: { type: boolean }
        is_connected: { type: boolean }
        state: { $ref: "#/components/schemas/MemberState" }
        round_trip_us: { oneOf: [{ type: integer, minimum: 0 }, { type: "null" }] }
        epoch: { type: integer, minimum: 0 }
        ledger_size: { type: integer, minimum: 0 }
    Allowance:
      type: object
      additionalProperties: false
      required: [bank, daily_bytes, used_bytes]
      properties:
        bank: { $ref: "#/components/schemas/BankId" }
        daily_bytes: { type: integer, minimum: 0 }
        used_bytes: { type: integer, minimum: 0 }
    NodeStatus:
      type: object
      additionalProperties: false
      required: [chain_id, bank, is_voter, phase, state, data_loss_id, epoch, view, leader, voter_count, fault_bound, quorum, exclusions_left, halt, excluded, decision_positions, ledger_size, missing_entry_count, full_copy_count, ledger_time_ms, rules_version, allowances, history_root, committed_rank, commit_age_ms, commit_wait_ms, uncommitted_batch_count, mempool_count, mempool_bytes, view_timeout_us, clock_ms, peers, counters]
      properties:
        chain_id: { $ref: "#/components/schemas/Hex32" }
        bank: { $ref: "#/components/schemas/BankId" }
        is_voter: { type: boolean }
        phase: { $ref: "#/components/schemas/NodePhase" }
        state: { $ref: "#/components/schemas/MemberState" }
        data_loss_id: { oneOf: [{ $ref: "#/components/schemas/Hex16" }, { type: "null" }] }
        epoch: { type: integer, minimum: 0 }
        view: { type: integer, minimum: 0 }
        leader: { $ref: "#/components/schemas/BankId" }
        voter_count: { type: integer, minimum: 0 }
        fault_bound: { type: integer, minimum: 0 }
        quorum: { type: integer, minimum: 0 }
        exclusions_left: { type: integer, minimum: 0 }
        halt: { oneOf: [{ $ref: "#/components/schemas/Halt" }, { type: "null" }] }
        excluded: { type: array, items: { $ref: "#/components/schemas/BankId" } }
        ledger_size: { type: integer, minimum: 0 }
        ledger_time_ms: { type: integer, minimum: 0 }
        rules_version: { type: integer, minimum: 0 }
        allowances: { type: array, items: { $ref: "#/components/schemas/Allowance" } }
        history_root: { $ref: "#/components/schemas/Hex32" }
        committed_rank: { $ref: "#/components/schemas/Rank" }
        commit_age_ms: { type: integer, minimum: 0, description: "The time since the node last committed a block, or since it started." }
        commit_wait_ms: { oneOf: [{ type: integer, minimum: 0 }, { type: "null" }], description: "How long work that can be ordered has waited without a commit." }
        decision_positions: { type: array, items: { type: integer, minimum: 0 }, description: "The entries of the exclusions and refusals in force, and of the newest 100 unexpired motions." }
        uncommitted_batch_count: { type: integer, minimum: 0 }
        missing_entry_count: { type: integer, minimum: 0, description: "Entries below ledger_size that the node has yet to fetch, plus its damaged pages." }
        full_copy_count: { type: integer, minimum: 0, description: "Connected voters, this node included, that report the whole history." }
        mempool_count: { type: integer, minimum: 0 }
        mempool_bytes: { type: integer, minimum: 0 }
        view_timeout_us: { type: integer, minimum: 0 }
        clock_ms: { type: integer, minimum: 0 }
        peers: { type: array, items: { $ref: "#/components/schemas/PeerStatus" } }
        counters: { type: object, additionalProperties: { type: integer } }
    Problem:
      type: object
      additionalProperties: false
      required: [name, is_critical, title, reason, next_step]
      properties:
        name: { type: string, enum: [halted, quorum_unreachable, quorum_at_risk, ledger_stalled, ledger_time_ahead, allowance_used, bank_excluded, clock_skew, voter_clock_skew, node_not_ready, disk_space_low] }
        is_critical: { type: boolean }
        title: { type: string }
        reason: { type: string }
        next_step: { type: string }
    Overview:
      type: object
      additionalProperties: false
      required: [name, currencies, halt_reason, next_step, available_voter_count, unavailable_voters, waiting_entry_count, restricted_members, waiting_counts, problems, status]
      properties:
        name: { type: string }
        currencies: { type: array, items: { $ref: "#/components/schemas/CurrencyDefinition" } }
        halt_reason: { oneOf: [{ type: string }, { type: "null" }] }
        next_step: { oneOf: [{ type: string }, { type: "null" }] }
        available_voter_count: { type: integer, minimum: 0 }
        unavailable_voters: { type: object, additionalProperties: { type: string }, description: "The cause as text, by BIC." }
        waiting_entry_count: { type: integer, minimum: 0, description: The status's mempool_count without the reads. }
        restricted_members: { type: object, additionalProperties: { $ref: "#/components/schemas/Controls" }, description: "The frozen and suspended members, by BIC." }
        waiting_counts: { type: object, additionalProperties: { type: integer }, description: "The number of waiting transfers of each member that has any, by BIC." }
        problems: { type: array, items: { $ref: "#/components/schemas/Problem" } }
        status: { $ref: "#/components/schemas/NodeStatus" }
