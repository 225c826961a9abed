# A rehearsal's receipts and motions were valid on the real ledger

**Found by** model testers who repeated the key ceremony with the same keys and name. The rehearsal's receipt verified, and its `fund` motion created money again. One node on the
rehearsal's data marked all intact nodes as having lost data.

**Cause.** The chain id is the hash of genesis, so both ledgers had the same one, and every signature of one was valid in the other.

| Option | Result |
|---|---|
| Checks in the node, as in [the earlier fixes](earlier-founding.md) | A timeout carries no root, and a receipt is verified without any node. |
| A random value in genesis | Each bank could no longer derive genesis alone, and a second `init` with the same file would still pass. |
| A field in `transport.key` | Every copy would carry it, but `init` and nodes would have to overwrite a secret key. |
| A file beside the keys, which `init` writes and then refuses (chosen) | The documented backup includes it. A copy of the keys from before `init` lacks it, so `init` says to repeat the backup. |

Key files of an HSM hold no secret and are copied freely, so the voting key's token gets the record too. It is a key pair, because not every device stores data objects. An unreachable token fails `init`.

An earlier release left no record. A node therefore writes the file at its start, `doctor` warns where it cannot, and an `init` that finds `node.toml` records that chain before it refuses.

**Limit.** Nothing stops seeds that were copied before `init`, or those of an earlier release's node that was deleted before any of this ran.

**Tests.** `keys_found_a_chain_only_once_also_if_an_earlier_release_left_no_record` and `key_files_from_before_the_ceremony_do_not_found_the_chain_again`.
