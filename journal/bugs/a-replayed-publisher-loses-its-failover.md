# The trace no longer named a lost publisher's node

**Found by** `TraceTest`, before any release had it.

**How it showed.** When the node of an object that publishes was killed, the time of the failover was called untraced.

**Cause.** A restored shard first publishes again what is saved already, and the first of those traces has the failover. The coordinator had ceased to propose saved results, and left their traces out with them.

**Fix.** `ResultCommitter` proposes a replay's traces once, without the results.

**Test.** `TraceTest.aKilledNodeIsNamedForAsLongAsItHeldTheRunUp`, with the scribe.

**Cost.** An entry for each restored publisher, which names no blob.

**The first form** proposed an entry for every report of a replay that had newer traces. `ShortPipelineTest` then lost 2.55 s to a fault, against its limit of 2.5 and 2.32 before. Only an incarnation's first report is now proposed for its traces alone, which gives 2.18 s. Part of each difference is the shifted schedule.
