# A second message body went unpaid in a settled file

**Found by** a model tester of payments. A pacs.008 `Document` also held an `FICdtTrf`. Only the first body was paid, and the report did not name the other.

**Cause.** The table of elements accepted all three body names, and the reader took the one that the namespace names.

**Fix.** A `Document` has one body. That refusal carries no batch, or the gateway could answer the file as a settled retry of its first body.

**Elsewhere.** These were accepted and not read either, and are now refused: a `CdtTrfTxInf` in the envelope, in a `Document` without the
ISO namespace or inside another transaction; text in place of elements, such as `<SttlmTmReq>10:00:00</SttlmTmReq>`; a repeated agent when
another one has precedence; and a priority code inside a child element. `SplmtryData` may still quote a whole message.

**Cost.** One more pass over the tree. Sixteen public sample files parse as they did in 0.3.0.

**Tests.** `refuses_a_second_message_body`, `refuses_a_transaction_outside_the_message_body` and `refuses_content_that_would_not_be_read` failed before the fix.
