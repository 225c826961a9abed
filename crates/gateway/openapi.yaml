openapi: 3.1.0
info:
  title: Meridel gateway
  version: "1"
  description: Signs a bank's payments and returns verified results. See docs/gateway.md. Amounts in JSON are minor units.
servers:
  - url: http://127.0.0.1:7403
security:
  - token: []
paths:
  /v1/payments:
    post:
      operationId: submitPayment
      summary: Accepts one batch, and waits for its result. After 429, 5xx or no answer, send the same message again.
      parameters:
        - $ref: "#/components/parameters/Format"
        - { name: wait_ms, in: query, schema: { type: integer, minimum: 0, maximum: 300000, default: 30000 } }
        - { name: batch_id, in: query, description: For a file that does not state it, schema: { type: string } }
        - { name: date, in: query, description: For a file that does not state it, schema: { $ref: "#/components/schemas/Date" } }
        - { name: atomic, in: query, description: For a file that does not state it, schema: { type: boolean } }
        - { name: priority, in: query, description: Overrides SttlmPrty, schema: { $ref: "#/components/schemas/Priority" } }
        - { name: queue, in: query, description: Lets a transfer that lacks funds wait in the ledger, schema: { type: boolean } }
        - { name: trade_id, in: query, description: Makes the one transfer a leg of this trade. It needs the next two., schema: { type: string, minLength: 1, maxLength: 35 } }
        - { name: receive_currency, in: query, description: Of the creditor's leg, schema: { type: string } }
        - { name: receive_amount, in: query, description: "Of the creditor's leg, in minor units", schema: { type: integer, minimum: 1 } }
        - { name: allow_similar, in: query, description: Pays a possible_duplicate, schema: { type: boolean } }
        - { name: deliver, in: query, description: Encrypts the body for its one creditor, schema: { type: boolean } }
        - { name: ignore_columns, in: query, description: "CSV columns, separated by commas", schema: { type: string } }
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Payment" } }
          application/xml: { schema: { type: string, description: "pacs.008, pacs.009 or pacs.004" } }
          text/csv: { schema: { type: string, description: Amounts are major units } }
      responses: &reports
        "200": { $ref: "#/components/responses/Final" }
        "202": { $ref: "#/components/responses/Pending" }
        "409": { $ref: "#/components/responses/Refused" }
        "422": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: listPayments
      summary: Lists the pending payments by acceptance, those that wait in the ledger by position, and then the finished ones by the time of their result.
      parameters:
        - { name: status, in: query, schema: { enum: [pending, finished] } }
        - { name: since, in: query, description: Omits payments that finished before this business day, schema: { $ref: "#/components/schemas/Date" } }
        - { name: cursor, in: query, description: The next_cursor of the previous page, schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [payments, next_cursor]
                additionalProperties: false
                properties:
                  payments: { type: array, items: { $ref: "#/components/schemas/Summary", unevaluatedProperties: false } }
                  next_cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/payments/{batch_id}:
    get:
      operationId: getPayment
      summary: Returns the report on a payment in the journal.
      parameters:
        - $ref: "#/components/parameters/BatchId"
        - $ref: "#/components/parameters/Format"
        - { name: wait_ms, in: query, schema: { type: integer, minimum: 0, maximum: 300000, default: 0 } }
      responses: *reports
    delete:
      operationId: withdrawPayment
      summary: Withdraws a payment that was not signed, or cancels the transfers of it that wait in the ledger. Otherwise the answer is 409 with not_withdrawable, or 503 if that cannot be confirmed yet.
      parameters:
        - $ref: "#/components/parameters/BatchId"
        - $ref: "#/components/parameters/Format"
        - { name: wait_ms, in: query, description: Has no effect, schema: { type: integer, minimum: 0 } }
      responses:
        "200": { $ref: "#/components/responses/Final" }
        default: { $ref: "#/components/responses/Error" }
  /v1/payments/{batch_id}/receipt:
    get:
      operationId: getReceipt
      summary: Returns the receipt file, for `meridel verify`.
      parameters:
        - $ref: "#/components/parameters/BatchId"
      responses:
        "200":
          description: See docs/formats.md
          content:
            application/json: { schema: { type: object, required: [receipt] } }
        default: { $ref: "#/components/responses/Error" }
  /v1/receipts/{position}:
    get:
      operationId: getReceiptByPosition
      summary: Returns the receipt file of any entry, such as a credit in the feed.
      parameters:
        - { name: position, in: path, required: true, schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: See docs/formats.md
          content:
            application/json: { schema: { type: object, required: [receipt] } }
        default: { $ref: "#/components/responses/Error" }
  /v1/messages/{position}:
    get:
      operationId: getMessage
      summary: Returns the file that a batch has delivered to this bank. Otherwise the answer is 404, or 422 with unreadable_message.
      parameters:
        - { name: position, in: path, required: true, description: The batch_position of a movement, schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: The bytes that the debtor has submitted
          content:
            application/octet-stream: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /v1/held:
    get:
      operationId: listHeldPayments
      summary: Lists the held payments by acceptance.
      responses:
        "200":
          description: All of them
          content:
            application/json:
              schema:
                type: object
                required: [payments]
                properties:
                  payments:
                    type: array
                    items:
                      $ref: "#/components/schemas/Summary"
                      required: [suspended, message]
                      unevaluatedProperties: false
                      properties:
                        suspended: { type: boolean, description: It comes from a backup or from an earlier release and was not sent again }
                        message: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/queue:
    get:
      operationId: listQueue
      summary: Lists the bank's transfers that wait in the ledger, from a fresh read. They are by currency and in queue order, and the legs of trades are last.
      responses:
        "200":
          description: All of them, whichever client has sent them
          content:
            application/json:
              schema:
                type: object
                required: [bank, ledger_size, transfers]
                additionalProperties: false
                properties:
                  bank: { type: string }
                  ledger_size: { type: integer }
                  transfers: { type: array, maxItems: 512, items: { $ref: "#/components/schemas/WaitingTransfer" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/backlog:
    get:
      operationId: getBacklog
      summary: Counts the payments without a result. The pending counts include the held ones, but not queued_payments, which wait in the ledger.
      responses:
        "200":
          description: The counts
          content:
            application/json:
              schema:
                type: object
                required: [pending_payments, pending_transfers, held_payments, held_transfers, queued_payments]
                additionalProperties: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: getStatus
      summary: Returns the epoch and the halt, from a fresh read.
      responses:
        "200":
          description: As `meridel status --json`
          content:
            application/json: { schema: { type: object, required: [epoch, ledger_size, ledger_time_ms] } }
        default: { $ref: "#/components/responses/Error" }
  /v1/balances:
    get:
      operationId: getBalances
      summary: Returns the bank's accounts, from a fresh read.
      responses:
        "200":
          description: The accounts
          content:
            application/json:
              schema:
                type: object
                required: [bank, ledger_size, accounts, is_frozen, freeze_position, is_suspended]
                properties:
                  is_frozen: { type: boolean }
                  freeze_position: { type: [integer, "null"] }
                  is_suspended: { type: boolean }
                  bank: { type: string }
                  ledger_size: { type: integer }
                  accounts:
                    type: array
                    items:
                      type: object
                      required: [currency, balance, credit_limit]
                      properties: { currency: { type: string }, balance: { type: integer }, credit_limit: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/feed:
    get:
      operationId: getFeed
      summary: Returns the bank's movements in ledger order. Debits are negative.
      parameters: &feed
        - { name: cursor, in: query, required: true, example: "0", schema: { type: integer, minimum: 0 } }
        - { name: wait_ms, in: query, description: Waits for a movement, schema: { type: integer, minimum: 0, maximum: 300000, default: 0 } }
        - { name: format, in: query, schema: { enum: [json, camt054], default: json } }
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200": { $ref: "#/components/responses/Movements" }
        "204": { $ref: "#/components/responses/NoMovements" }
        default: { $ref: "#/components/responses/Error" }
  /v1/credits:
    get:
      operationId: getCredits
      summary: Returns only the credits of the feed.
      parameters: *feed
      responses:
        "200": { $ref: "#/components/responses/Movements" }
        "204": { $ref: "#/components/responses/NoMovements" }
        default: { $ref: "#/components/responses/Error" }
  /v1/index:
    get:
      operationId: getIndexStatus
      summary: Returns the size of the history index.
      responses:
        "200":
          description: See docs/history.md
          content:
            application/json:
              schema: { type: object, required: [entry_count, segment_count, byte_count], additionalProperties: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers:
    get:
      operationId: findTransfers
      summary: Returns the transfers with exactly one of uetr, reference and batch_id, and their outcomes.
      parameters:
        - { name: uetr, in: query, schema: { type: string, format: uuid } }
        - { name: reference, in: query, example: INV-1, schema: { type: string } }
        - { name: batch_id, in: query, schema: { type: string } }
        - &since { name: since, in: query, schema: { $ref: "#/components/schemas/Date" } }
        - &cursor { name: cursor, in: query, schema: { type: integer, minimum: 0, default: 0 } }
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200": { $ref: "#/components/responses/Transfers" }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/{uetr}:
    get:
      operationId: findTransfersByUetr
      summary: Returns every transfer with this UETR, and its outcome.
      x-refused-parameters: [uetr, reference, batch_id]
      parameters:
        - { name: uetr, in: path, required: true, schema: { type: string, format: uuid } }
        - *since
        - *cursor
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200": { $ref: "#/components/responses/Transfers" }
        default: { $ref: "#/components/responses/Error" }
  /v1/statement:
    get:
      operationId: getStatement
      summary: Returns the statement of one account for whole business days.
      parameters:
        - { name: currency, in: query, required: true, example: EUR, schema: { type: string } }
        - { name: from, in: query, required: true, example: "2027-01-08", schema: { $ref: "#/components/schemas/Date" } }
        - { name: to, in: query, schema: { $ref: "#/components/schemas/Date" } }
        - { name: format, in: query, schema: { enum: [camt053, camt053v2, csv], default: camt053 } }
        - { name: page, in: query, description: Returns only this page of a camt.053, schema: { type: integer, minimum: 1, maximum: 99999 } }
        - { name: page_size, in: query, description: The entries on a page. It needs `page`, schema: { type: integer, minimum: 1, default: 50000 } }
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: See docs/payment-files.md
          headers:
            Meridel-Statement-Final: { description: False while the period is open, schema: { type: boolean } }
            Meridel-Statement-Replacement: { description: True if a reset of ledger time has reopened the period, schema: { type: boolean } }
            Meridel-Statement-Page-Count: { description: 1 for a whole statement, schema: { type: integer } }
          content:
            application/xml: { schema: { type: string } }
            text/csv: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Returns the Prometheus metrics.
      responses:
        "200":
          description: See docs/gateway-operations.md
          content:
            application/openmetrics-text: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /healthz:
    get:
      operationId: getHealth
      summary: Tells whether the gateway can pay.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Health" }
        "503": { $ref: "#/components/responses/Health" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: "A token from `tokens`, or for GET also from `read_tokens`" }
  parameters:
    AllowStale: { name: allow_stale, in: query, description: Answers from the index without a quorum, schema: { type: boolean } }
    BatchId: { name: batch_id, in: path, required: true, schema: { type: string } }
    Format:
      { name: format, in: query, description: "The default is pacs002 for an XML body, else json", schema: { enum: [json, pacs002] } }
  responses:
    Final:
      description: The final result. It may reject any or all of the transfers.
      content: &report
        application/json: { schema: { $ref: "#/components/schemas/Report" } }
        application/xml: { schema: { type: string, description: pacs.002.001.10 } }
    Pending: { description: "The payment is in the journal, and a transfer of it may still settle.", content: *report }
    Refused: { description: "The message is repeated (409) or invalid (422), and paid nothing.", content: *report }
    Error:
      description: The request was not carried out, or its result is unknown.
      content:
        application/json:
          schema:
            type: object
            required: [code, message]
            properties: { code: { type: string }, message: { type: string } }
    Health:
      description: The state
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: { enum: [ok, failing] }
              cause: { type: string, description: Why it is failing. See docs/gateway.md. }
    NoMovements:
      description: A page without movements, which camt.054 cannot express
      headers: &feed_headers
        Meridel-Cursor: { description: The cursor of the next request, schema: { type: integer } }
        Meridel-Has-More: { description: False only if a fresh read ends at the cursor, schema: { type: boolean } }
    Movements:
      description: One page
      headers: *feed_headers
      content:
        application/json:
          schema:
            type: object
            required: [movements, cursor, has_more]
            properties:
              movements:
                type: array
                items:
                  type: object
                  required: [position, currency, amount]
                  properties:
                    batch_position: { type: integer, description: "Of a transfer: the position of its batch" }
                    has_message: { type: boolean, description: "Of a transfer: whether its batch delivers a file to its creditor" }
              cursor: { type: integer }
              has_more: { type: boolean }
        application/xml: { schema: { type: string, description: camt.054 } }
    Transfers:
      description: The matches
      content:
        application/json:
          schema:
            type: object
            required: [transfers, next_cursor, complete, is_fresh, ledger_size, ledger_time_ms]
            properties:
              transfers: { type: array, items: { type: object, required: [position, batch_position, outcome] } }
              next_cursor: { type: [integer, "null"], description: Set if further matches may follow }
              complete: { type: boolean, description: The answer is fresh and has no next page }
              is_fresh: { type: boolean }
              ledger_size: { type: integer, description: The entries that were searched }
              ledger_time_ms: { type: integer }
  schemas:
    Date: { type: string, format: date }
    Priority: { enum: [urgent, normal] }
    Status: { enum: [settled, partially_settled, rejected, pending] }
    Payment:
      type: object
      required: [batch_id, date, transfers]
      additionalProperties: false
      properties:
        batch_id: { type: string, minLength: 1, maxLength: 35 }
        date: { $ref: "#/components/schemas/Date" }
        atomic: { type: boolean, default: false }
        transfers:
          type: array
          minItems: 1
          maxItems: 10000
          items:
            type: object
            required: [creditor, currency, amount]
            additionalProperties: false
            properties:
              creditor: { type: string, description: "A member's own BIC. An alias is refused." }
              currency: { type: string }
              amount: { type: integer, minimum: 1 }
              reference: { type: [string, "null"], description: Up to 140 bytes }
              uetr: { type: [string, "null"], format: uuid }
    Report:
      type: object
      required: [batch_id, status, position, epoch, transfers]
      additionalProperties: false
      properties:
        batch_id: { type: string }
        status: { $ref: "#/components/schemas/Status" }
        code: { type: string, description: The reason for which the whole message is rejected }
        message: { type: string }
        position: { type: [integer, "null"] }
        epoch: { type: [integer, "null"] }
        has_message: { const: true, description: The ordered copy delivers its file }
        ignored_columns: { type: array, items: { type: string } }
        transfers:
          type: array
          items:
            type: object
            description: The creditor, currency and amount are absent if the message could not be read.
            required: [reference, uetr, status]
            additionalProperties: false
            properties:
              reference: { type: [string, "null"] }
              uetr: { type: [string, "null"], format: uuid }
              transaction_id: { type: string }
              creditor: { type: string }
              currency: { type: string }
              amount: { type: integer }
              status: { enum: [settled, rejected, pending] }
              position: { type: integer, description: The entry that has settled it }
              batch_position: { type: integer, description: Is set if that entry is a resolution }
              transfer_index: { type: integer }
              time_ms: { type: integer }
              reason: { type: string, description: "Why it is rejected, or `queued` while it waits in the ledger" }
              detail: { type: string }
    WaitingTransfer:
      type: object
      required: [position, transfer_index, batch_id, creditor, currency, amount, reference, uetr, priority, expires_at_ms]
      additionalProperties: false
      properties:
        position: { type: integer, description: Of its batch }
        transfer_index: { type: integer }
        batch_id: { type: string }
        creditor: { type: string }
        currency: { type: string }
        amount: { type: integer }
        reference: { type: [string, "null"] }
        uetr: { type: [string, "null"], format: uuid }
        priority: { $ref: "#/components/schemas/Priority" }
        expires_at_ms: { type: integer }
        trade_id: { type: string, description: Of a leg }
        receive_currency: { type: string }
        receive_amount: { type: integer }
        ends_as: { type: string, description: "The outcome with which the next resolution ends it, as after a freeze in a halt" }
    Summary:
      type: object
      required: [batch_id, status, position, date, value_date, not_before_ms, priority, transfer_count, totals, token, accepted_at_ms]
      properties:
        batch_id: { type: string }
        status: { $ref: "#/components/schemas/Status" }
        position: { type: [integer, "null"] }
        date: { $ref: "#/components/schemas/Date" }
        value_date: { type: [string, "null"], format: date }
        not_before_ms: { type: [integer, "null"] }
        priority: { $ref: "#/components/schemas/Priority" }
        transfer_count: { type: integer }
        totals: { type: object, description: "By currency, with any rejected transfers", additionalProperties: { type: integer } }
        token: { type: [string, "null"], description: Null if a version before 0.3.0 accepted it }
        accepted_at_ms: { type: [integer, "null"] }
