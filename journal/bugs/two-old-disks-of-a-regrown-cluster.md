# Two old disks revived a group that had grown again

**Found by** those who fixed the control group's other bugs.

**How it showed.** In the simulator, a cluster shrank to three voters and grew again with the same nodes. Two came back with disks of that time, and served its history without the later runs.

**Cause.** The cluster's folder was marked only when a node voted for the first time. If the folder was read-only or went back too, it recorded nothing.

**Fix.** `Growth` holds the nodes that were last seen to vote, and its mark moves whenever one joins them. Only a larger group bears more stale disks, so a change that adds no node leaves it alone.
A write that fails is tried again each second, where it was tried once. The mark is also kept in the node's memo in `/dev/shm`, which covers a folder that is read-only
or restored, a lone founder's too, unless the machine was rebooted. [That case](two-machines-go-back-whole.md) can't be helped.

In a model of the group, with the stale disks limited by the present voters alone, random walks found a second history without the mark, and none with it in 6.9 million steps.
The simulator's followers now learn what is committed, so they keep the mark too, and half of `GroupSchedulesTest` limits the stale disks in that way.

**Test.** `OpenGroupBugsTest.twoOldDisksDoNotReviveTheThreeVotersThatAGroupOnceShrankTo`, and on Ratis `MemoTest.aFounderKnowsOfItsGrowthThoughTheClustersFolderWentBackWithItsData`.

**Cost.** Voters that are all restored from before a node last joined them stay closed until `idem cluster recover`. That now includes the return of a voter that had been dropped.
