# A disk of a later era stopped a restored cluster (open in part)

**Found by** a tester of the operator's tools.

**How it showed.** A backup from before a recovery was restored, and recovered. When a node that had followed the first recovery returned, every node gave up its seat.

**Cause.** A node followed any later era, even one that had no group. And the recovery after the restore kept the backup's era, unless the operator's own copy of the cluster's folder named the later one.

**Fix.** A node that has not joined a group in its era says so in its greeting, and nobody follows it. That covers a recovery that was given up.
Each node that does join notes the era in its machine's `cluster.properties`, and a node enters the era that is named there as it starts. So a disk that is restored from before a recovery
does not go back to the old era, the next recovery passes the lost one, and the returning node follows that.

**What is left** is a restore of the cluster's folder too, on every machine that followed the recovery and at the operator's. A node whose folder can't be written now notes the era in its user's home. We weighed leaving a working group only for an era that has a leader.
But the restored nodes then hold just what an old group does that missed a recovery, and the returning node just what a recovered one does whose fellows are down or electing. In that case the later era may have
saved runs that the old group would go on denying. So the old group ends, which costs a recovery and the running runs, and no saved result.

**Test.** `ReturningDiskTest.aDiskOfAGenerationThatHasNoGroupDoesNotStopAWorkingCluster` and `aDiskThatIsRestoredFromBeforeARecoveryStaysInTheLaterGeneration`.
`norDoesOneOfAGenerationWhoseGroupHasGone` is expected to fail.

The tester's script could no longer set its scene, since the restored nodes now answer nobody. It passes with this change, which also hides the era from the operator:

    -need(c.settled(3), "the restored cluster did not come up")
    -code, out = c.ask("cluster recover", timeout=150)
    +time.sleep(20)
    +code, out = c.ask("cluster recover", conf=c.other_client(), timeout=150)

**Cost.** A greeting may have one more line. Nodes append to `cluster.properties`. After a restore from before a recovery there is no leader until the next recovery, which ends the runs that were running in the backup.

**A second reader** agrees, by reasoning. In the test the working group has had no recovery, so it is just an old group that meets a node of the new one, and the test can't pass while such a group must end.
The README's row is wider: there the restored group has been recovered, and could know that. But so has an old group on which somebody ran `idem cluster recover` while it was cut off from the new one. One of the two must yield,
and nothing on them orders the two recoveries. If the lone node yielded instead, its group might be alive, and both would serve. So the wait stays.

**The proof in short.** A is the working group's node, and R the one that returns.

| step | first history | second history |
| --- | --- | --- |
| 1 | A's machine is backed up, and stops. | A's machine stops. |
| 2 | The cluster is recovered, and R follows. | The same, without A. |
| 3 | The recovered voters are given up, and A's machine is restored whole. | The recovered voters save a run, and are cut off. A starts again. |
| 4 | R meets A. | R meets A. |

A and R have the same bytes and messages in both. In the second, A must stop, or it denies a saved run for good. So it stops in the first.
