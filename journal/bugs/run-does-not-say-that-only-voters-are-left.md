# A run did not say that it waited for a large cluster to shrink

**Found by** a tester of the rules for errors and scale.

**How it showed.** With only the voters of a large cluster in service, `status` showed the run as running for a minute, with shards that did not answer.

**Cause.** The coordinator sees no live node then, and has no reason to give.

**Fix.** The leader gives the reason, in `status` and in its log.

**Test.** `ClusterScaleTest.untilThenTheRunSaysWhatItWaitsFor`.

**Cost.** None.

**No bug.** The tester also saw a new run finish on drained nodes, when all but the voters were drained. A run uses draining nodes only if it has no others, as in a small cluster whose nodes are all drained.
Stopping them then costs a replay, and waiting for the voters would always cost a minute. The manual now says so.
