# A starting node asked the same silent peers again

**Found by** `requests_of_excluded_members_starve_no_voter_that_missed_the_exclusions`, after a change of the data path had shifted its timing. A node with 3 correct peers among 15 sent 30 sync requests to liars, and lost 4.8 s.

**Cause.** Each request drew its source among all peers whose backoff had ended, and the first backoffs are shorter than the request's timeout. So the number of failures had no bound.

**Fix.** With lanes, the draw is among the voters whose backoff ended first, which are those that have not failed, if there are any. Each liar costs at most one timeout before a correct voter is asked.
