# A run's results went with three of twelve disks, and were still listed as saved

**Found by** an independent review.

**How it showed.** Three machines of twelve were lost, of which at most two voted. Most or all of a finished run's results had no copy left. `status` said `finished` and `results` listed all as saved, both with exit code 0.
Scaling a cluster down after a run lost 3 results of 42.

**Cause.** A node stored its results on the three disks that had joined next after its own. Nothing compared a result's holders with the live nodes.

**Fix.** [One policy](../replication-policy.md) keeps saved data on a majority of the voters. `CopyCensus` counts what is short of copies or unreachable, from the ledger and from repair's surveys, so a copy that has rotted or was deleted counts as gone within seconds.

**Test.** `DurabilityTest`, `ReplicationPolicyTest` and `RunsInTroubleTest.aResultWithNoCopyLeftIsShownAsUnreachable`.

**Cost.** Five copies in place of three, from six machines on. A status takes a pass over all results, unless the ledger is as it was.
