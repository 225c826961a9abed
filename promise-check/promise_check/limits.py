"""The limits of time and memory that a run allows. The documents state none of them as a number."""

PROGRESS_TARGET_S = 3
PROGRESS_LIMIT_S = 10
GATEWAY_PROGRESS_LIMIT_S = 20
PROGRESS_TIMEOUT_S = 45
REPAIR_TIMEOUT_S = 90
DRAIN_TIMEOUT_S = 45
# How long after a registration, or after its own start, a node may answer `unknown_debtor` for that member.
# It covers the faults of one round.
UNKNOWN_DEBTOR_LIMIT_S = 30
MEMORY_LIMIT_MIB = 768
MEMORY_GROWTH_MIB = 48
MIN_MEMORY_SAMPLE_COUNT = 240


# A gateway deletes a report after 90 days of ledger time.
MIN_RETENTION_DAYS = 85
# Each process sees a step of the clocks up to 1 s late, and ledger time follows with the next block.
CLOCK_STEP_DELAY_S = 3
