# Two machines that go back whole revive the three voters of their time

**This bug is open,** and no fix is possible.

**Found by** those who fixed [its neighbour](bug-two-old-disks-of-a-regrown-cluster.md).

**How it shows.** In the simulator, three founders grow to five voters while the third is down. After a power cut the other two come back with old data and old cluster folders, and the three start
before any later node. They elect a leader without the later runs, which serves until a later node meets it, and then halts.

**Why it can't be fixed.** Take the past in which the three lost power when the backups were made. Every byte on their machines is the same as here, and none names a later node. There they must
reopen, so here they do. A read-only cluster's folder is one that never moved on. Only a witness outside those machines could tell, and a cluster of three has none.

**Test.** `OpenGroupBugsTest.twoMachinesThatGoBackWholeDoNotReviveTheirThreeVoters`, which is expected to fail.
