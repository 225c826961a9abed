# Proofs of a balance

**Problem.** A statement is unsigned XML, so an auditor without access to a node could not check a closing balance.

Voters certify the state of a block, and nodes keep only the newest state. So `prove-balance` stores a fresh read, and for a past day also the entries since that day's last one.
The verifier subtracts the account's movements in them. The entry from within the day shows that none is missing, and the certified history root authenticates all of them.

| Rejected | Reason |
|---|---|
| A stored account tree for each midnight | Banks have different time zones, and every node would keep state for a rare request. |
| A receipt for each movement | It proves that these settled, not that there were no others. |
| The statement's signature by the bank | The auditor checks that bank. |

The price is that the file grows with, and discloses, all banks' entries since the end of the day. It is refused above 32 MiB of them, so a busy ledger needs it written soon after midnight.

## The credit line

`CdtLine` is only in an interim balance, where a treasury system needs the available funds. The fresh read that ends the statement also proves the limit.
A closed period would need the limit at its last position, which the index does not hold, and adding it would change the bytes of statements that importers know by their id.
