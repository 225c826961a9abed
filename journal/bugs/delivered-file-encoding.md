# A delivered file lost its encoding

**Found by** a model tester. With `charset=windows-1252` and no declaration, the creditor got XML that is not well-formed.

**Cause.** A batch carries the file's bytes, and neither `charset` nor `--encoding`.

**Fix.** A new payment is refused as `undeliverable` if its bytes give another text without that option. Converting the file would break the promise that it arrives byte for byte.

**Cost.** A delivered CSV or JSON file with other characters than ASCII must be UTF-8, or have a byte-order mark.

**Test.** `file_is_delivered_only_if_its_bytes_state_its_encoding`. Seen to fail with the fix disabled. The tester's script passes with it.
