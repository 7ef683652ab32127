# A founder that missed the first election counted as lost

**Found by** [random schedules with wider faults](../ten-thousand-schedules.md), in about one of 400.

**How it shows.** Three of five founders elect the first leader, and the other two are down before they hear of it. Then the three stop, and one comes back empty. One disk is stale, and every node answers, but there is no leader.

**Cause.** A founder that has neither logged nor voted may have been formatted again, so it is no witness. Only two are left, and a survey needs three.

**Why it could not simply count.** In another past, a saved run was on three founders, and all three were wiped. Two were formatted again, and the two sound replicas had lagged. The five disks held the same bytes.

**Fix.** Founding has one more step, which makes the two pasts differ. A founder that finds all the founders' logs empty notes that on its disk (`UnusedReplicas`), and no replica opens until every founder shows the note, or has voted.
A founder with the note is a witness. One that is formatted again finds a log that is not empty, and never writes it. The note is deleted before the replica's first promise, so it does not vouch for a replica that is lost later.

A first version deleted the note when the node joined. One of 500 fresh schedules showed that, with a founder whose survey ended just after the first election.

**Test.** `OpenGroupBugsTest.aNewClusterBearsALostDiskThoughTwoFoundersMissedItsFirstElection`, which fails without the fix. `foundersThatAreFormattedAgainStillCountAsLost` is the other past.

**Cost.** A new cluster of several founders starts later by two syncs and a round of surveys, which was not measured.
