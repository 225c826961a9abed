# Testing that no payment is doubled or misreported

## The problem

Each double payment of 0.1.0 needed two things at once, such as a library and a new batch id, or a spreadsheet and a retry. The tests
had one case for each mechanism, and passed. `crates/cli/tests/cli/payment_safety` draws the combinations instead.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Real processes, through public interfaces only | The simulator | The faults were in SQLite files, parsers and clocks, which it lacks. The same test also runs against 0.1.0. |
| Each payment has a unique reference, and the checker reads the verified history | Predict each answer with a model | A model would repeat the gateway's logic. The checker knows only what each answer claims. |
| A round is a shuffled list of all 34 steps | Independent draws | The 20 s run in CI then has every kind of fault |
| A preload library of 15 lines shifts the clock | libfaketime | It needs no package. Every run starts on a fixed date, so none depends on the day or on midnight. |
| The upgrade starts from a stored archive of 117 KB | Build 0.1.0 in the test | That needs the history and minutes of compilation. The same code runs the live binary on request. |

A step sends three to six messages at once, through the gateway, `meridel submit` on two hosts and both libraries, as JSON, CSV, pacs.008
or pacs.009. Of these, 40% repeat a message, perhaps with another date or without leading zeros, and others repeat a payment under a new id.
Libraries repeat a payment for six days only, which is what the ledger alone promises.

## What it finds in 0.1.0

Seeds 1 to 3, three rounds each, 1,789 attempts:

| Violation | Count |
|---|---|
| Settled twice | 69 |
| Reported as settled at another position than the first | 65 |
| RJCT for a payment that had settled | 51 |
| Accepted, and silently lost from a damaged journal | 40 |
| Settled on another day than its value date | 38 |
| AM05 for an unpaid payment | 4 |
| An altered transfer was signed | 1 |

## What it found in the new code

One double payment in the first nine seeds. Ids `0009205` and `9205` arrived at the same moment on two hosts, as pacs.008 and pacs.009.
The senders compared ids without leading zeros in every format, but derived the UETR that protects against a race only for CSV.

## Weaknesses of the first version

- It always killed the gateway, so the rows were in SQLite's write-ahead log, where a flipped bit loses them and never alters them.
  Half of the stops are now graceful, which is how the altered transfer was found.
- A client that failed every time gave only unknown answers, which contradict nothing. The new Python client did that against 0.1.0.
  A run now fails unless each client has settled something, and each kind of answer has occurred.
