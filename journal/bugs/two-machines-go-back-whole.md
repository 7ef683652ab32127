# Two machines that go back whole revive the three voters of their time

**This bug is open,** and no fix is possible.

**Found by** those who fixed [its neighbour](two-old-disks-of-a-regrown-cluster.md).

**How it shows.** In the simulator, three founders grow to five voters while the third is down. After a power cut the other two come back with old data and old cluster folders, and the three start
before any later node. They elect a leader without the later runs, which serves until a later node meets it, and then halts.

**Why it can't be fixed.** Take the past in which the three lost power when the backups were made. Every byte on their machines is the same as here, and none names a later node. There they must
reopen, so here they do. Only a witness outside those machines could tell, and a cluster of three has none.

**Test.** `OpenGroupBugsTest.twoMachinesThatGoBackWholeDoNotReviveTheirThreeVoters`, which is expected to fail.

**A second reader** agrees for the test's scene, in which no later node is up, and tried the scenes in which one is, with twelve seeds each. If the later voters had a leader, or had been waiting, the three never reopened.
But they did if all six machines started together (2 of 12), or the later ones 0.3 s after (12 of 12). A later voter had then asked them who leads, so they could have known. It just made no survey, and could answer none, in its first second.
A node with a seat now shows its mark when it asks for the leader, and no seat reopens behind that mark until the node has answered a survey, or has not asked for ten seconds. Both scenes then pass with all twelve.
`OpenGroupBugsTest.norDoTheyIfALaterVoterAsksThemForTheLeaderBeforeTheyHaveReopened` fails without that. It costs a few bytes in each such question. A later node without a seat still only halts them, once it asks to join.

**A third reader** tried to refute the proof, and could not. It assumes exactly this:

1. Both machines lose all that they wrote since the backup: the data folder, the cluster's folder or that of `--state`, and `/dev/shm`. If either keeps one of those, its mark of growth keeps the three closed.
2. The third founder heard nothing of the growth.
3. No later node, later client's folder or archive is in reach.
4. Three voters that all answer after a power cut go on without an operator.

The second could be ruled out by letting a group change only when every old voter has logged the change. But then a dead voter could never be replaced. Without the fourth, every power cut would need a recovery, and an operator who could tell no more than the nodes can. Neither was built.

**A read-only cluster folder** once counted as one that went back, which the proof does not cover. Such a server now [notes its progress elsewhere](too-many-stale-disks.md), or does not start.

**Later,** [clients came to remember](../clients-remember.md) what they have seen, which ended this entry for any client that has seen the later state.
