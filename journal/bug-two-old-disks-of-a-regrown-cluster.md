# Two old disks revive a group that had grown again

**This bug is open.** It can lose saved runs. The record of growth closed the common case, and the rest has not been tried.

**Found by** those who fixed the control group's other bugs.

**How it showed.** In the simulator, a cluster shrank to three voters and grew again with the same nodes. Two came back with disks of that time, and served its history without the later runs.

**Cause.** The cluster's folder records a group's growth, but not each later change of its voters. If the folder is read-only or went back too, it records nothing.

**A way to fix it.** Move that record on at every change of voters.

**Test.** A case of `OpenGroupBugsTest`, which is expected to fail.
