# Reloading tokens and certificates

## Problem

A reload was all or nothing, and checked no dates. So an expired certificate replaced a valid one, and a broken certificate kept a leaked token alive.
`ExecReload=kill -HUP` succeeded either way.

## Reporting the result

Only the last option was built.

| Option | Why not |
|---|---|
| `Type=notify-reload` | Needs systemd 253, and Debian 12 has 252. |
| A second `ExecReload` that checks the files | It reports what another process reads, not what the server did. |
| `POST /v1/reload` | It needs the token and the certificate that are being replaced. |
| A result file | It needs a writable directory, and polling. |
| An abstract Unix socket named after the process id | Chosen. It needs no configuration, and `$MAINPID` is all that the unit passes. |

Abstract sockets have no permissions, so both ends check the peer's credentials: the server accepts root and its own user, and the command accepts only that process.

## What a failure leaves

A token whose file is missing or invalid is refused. The other reading, that a bad file keeps the old token, turns `rm leaked.token` into no revocation at all.
The cost is that a file of the wrong mode locks its client out until the next reload, which the failed command says at once.

Only the leaf's dates are checked, since a served chain may hold an expired cross-signed issuer that clients do not need. A start only warns: refusing
it would cost the ledger a voter for the sake of its console.

`meridel reload` took 7 ms with one token and 16 ms with 1,000, in one run each on a busy machine. The files are read on the voting thread.
