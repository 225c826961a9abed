# Python signed a value date from the host's time zone database

**Found by** a model that tried other projects' public bug reports. A host with 2025b has another offset than the program's 2026f for Vancouver and four other zones.

**Cause.** `zoneinfo.ZoneInfo` searches the host's directories first, so `tzdata` was only a fallback.

**Fix.** A zone's rules come from `tzdata`, at least in the program's version. That also holds for a `ZoneInfo` that the caller passes, of which only the name counts.

**Cost.** The wheel needs `tzdata` 2026.6.

**Test.** `test_the_database_of_the_host_sets_no_offset` fails without the fix.
