# What the fuzzing of both HTTP interfaces found

Three runs of the [limit check](../../docs/limit-check.md), with about 50,000 requests each, found no crash, no 5xx and no response outside the descriptions. Schemathesis alone reached few handlers: a description allows any text as a BIC or a signature.

| Find | Fix | Test |
|---|---|---|
| A 405 lacked `Allow`, which the conversion to JSON dropped | It is kept | `wrong_method_is_told_the_allowed_ones` |
| The gateway's description allowed a negative `cursor` and `wait_ms` | Each has a minimum | None |

Variants of the sample CSV and pacs files, as spreadsheets and editors save them, were read alike or refused with their cause: 119 files, with no misreading.

A stream's `overloaded` does not look for an earlier copy in the outbox, like every refusal of the API. By reading, that misleads no client: each counts all copies of a call itself, and reports `overloaded` only if every one was refused.
