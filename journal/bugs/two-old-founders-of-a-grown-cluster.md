# Two old disks among the first three voters revived that group

**Found by** an independent review, in its model of the control group.

**How it showed.** In the simulator, three founders grow to five voters while the third founder is down. After a power cut the other two come back with old disks, and the
three founders start first. They elect a leader that lacks what the five saved. That group halts when a later node asks to join, but until then it may deny a saved run.

**Cause.** The three data folders hold just what those of a cluster that never grew would, so no mark contradicts them.

**Fix.** When a voter has applied a configuration with a node that it has never seen vote, it syncs that position to the cluster's folder (`Growth`). Its answers to surveys carry that
as a mark. This only adds a mark that does not go back, so the model was not run again. It is written within a round of the seat, after the change and not before.
A folder that is read-only or restored too, and a group that grows again with the same nodes, were [seen to later](two-old-disks-of-a-regrown-cluster.md).

**Test.** `twoOldDisksOfAGroupThatHasGrownToFiveDoNotReviveTheFirstThree`, in `OldDisksTest` and on Ratis in `SecondHistoryTest`.

**Cost.** A small file for each voter in the cluster's folder. Voters that are all restored from before such a change don't reopen, and need `idem cluster recover`. Founding again deletes the file.
