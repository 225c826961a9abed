# Delivered messages

**Problem.** A transfer holds banks, an amount, a reference and a UETR. The creditor of a pacs.008 also needs the customer's account, and every member reads the ledger, so banks needed a second network for the file.

| Question | Chosen | Rejected |
|---|---|---|
| Transport | In the batch, so the message is as available and final as the payment | Gateway to gateway needs both online, and has no proof of delivery. |
| Key | The creditor's access key, in X25519 form. It is registered, rotated by motion and online already. | A sixth key role changes genesis and every ceremony. |
| Libraries | `hpke` and `miniz_oxide` in Rust, `cryptography` and `zlib` in Python. A test has each open the other's messages. | |
| Recipient | The creditor of the first transfer. Senders refuse a file with several, so voters check only the length. | |
| Retries | The message is not part of the content hash, since each encryption differs. The gateway stores the file, and encrypts at each signing to the key then in force. | A stored ciphertext could name a key that was replaced while the payment was held. |
| Refusals | `undeliverable` applies only to a new payment. | Refusing a retry would report a settled payment as rejected. |

**Limits.** There is no forward secrecy: the history is permanent, so a leaked access key opens all its messages. No voter can compare a message with its transfers. The CSV statement does not show a message.

**Cost.** A batch without a message has the same bytes as before; every earlier vector is unchanged. A pacs.008 of 808 bytes adds 491, and 64 KiB of random bytes add 65,608.
These are medians of 15 calls with a file of exactly 65,536 bytes, on four voters on loopback, in the debug profile, on a shared machine:

| | Payment without a message | With it | Reading it |
|---|---|---|---|
| Command line | 27 ms | 42 ms | 14 ms |
| Gateway | 30 ms | 30 ms | 3 ms |
| Python | 8 ms | 27 ms | 7 ms |

The command line and Python first read the members, for the creditor's key.

**Tests.** `cargo test -p meridel-cli delivery`, the gateway's and Python's tests of the same name, and one in 16 of the simulator's schedules.
