# A leader kept a relay whose messages it ignored

**Found by** the campaign: seed 30858 at 86bf401 and 7b5972a committed nothing for over 3 s under correct leaders.

**Cause.** Without lanes, the only relay sent an invalid aggregate, and the leader muted it. Its deliveries still waited for 0.6 view timeouts, which the leader's backoff had raised to 1.8 s, and voters with less backoff
ended the view first. A peer that was muted for another reason, or in an earlier view, was also chosen as a relay, although the votes that it collects are dropped.

**Fix.** A muted peer is no relay, and a delivery without a usable relay is repeated at once.

**Failed.** Starting each view with another relay made two tests of overload without lanes miss their limits, so I dropped it.

**Tests.** `a_leader_relays_nothing_through_a_peer_that_it_ignores` and `a_faulty_single_relay_does_not_slow_recovery_with_short_terms`. Both failed without the fix.
