# A page with many damaged dependencies was never repaired

**Found by** a model's triage of the known limits: with 70,000 entries, one damaged page of entries and damaged offsets and tree, the node stayed unready although three peers held everything.

**Cause.** A peer's page is verified against the tree, for which the offsets and the tree behind it must first be derived from it. One step derived 64 pages, and then discarded them.
The new test showed a second form: a page of the tree waited for pages of offsets that no read had met, so that only the scrubber would have scheduled them.

**Fix.** The verification keeps its derived pages between steps, and writes none. A derived page that needs more than one step schedules its dependencies, which are then repaired in ascending order.

**Limit.** The kept pages have at most 256 MiB, which is the offsets and the tree of over 20 million entries. Writing them before the verification would put a liar's data on the disk.

**Cost.** That memory, during such a repair.

**Test.** `a_page_on_which_many_damaged_pages_depend_is_verified_over_several_steps` fails without either part of the fix. It also supplies a false page first.
