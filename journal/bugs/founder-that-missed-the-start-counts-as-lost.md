# A founder that missed the first election counts as lost

**This bug is open.** Nothing is lost by it.

**Found by** [random schedules with wider faults](../ten-thousand-schedules.md), in about one of 400.

**How it shows.** Three of five founders elect the first leader, and the other two are down before they hear of it. Then the three stop, and one comes back empty. One disk is stale, and every node answers, but there is no leader.

**Cause.** A founder that has neither logged nor voted may have been formatted again, so it is no witness. Only two are left, and a survey needs three.

**Why it is left.** By reasoning: in another past, a saved run was on three founders, and all three were wiped. Two were formatted again, and the two sound seats had lagged. The five disks hold the same bytes, so going on would forget that run without a word.
To tell the two apart, the log would have to name each founder's disk from its first entry. That is a new format, and was not tried.

**Test.** `OpenGroupBugsTest.aNewClusterBearsALostDiskThoughTwoFoundersMissedItsFirstElection`, which is expected to fail.
