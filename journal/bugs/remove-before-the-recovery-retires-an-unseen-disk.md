# Between a restore and its recovery, `remove` retired the only disk with a saved run

**Found by** a tester of the store.

**How it showed.** Five of six nodes were restored. `status` warned of a forgotten run, but `remove` of the sixth, which was down and had its only copies, exited with 0.

**Cause.** The ledger puts stopped disks in doubt only once a recovery has ended. Before that only the file `submitted` shows that it went back, and the command did not read that.

**Fix.** `drain` and `remove` refuse a node that is down while `submitted` names a run that the cluster has forgotten, or a recovery is unfinished. `--lost` still removes it.
With a copy of the folder that knows of no later run, nothing that is up can tell. Such a disk is then told to keep its folder, and how to join with it, if it is started again.

**Test.** `AroundARecoveryTest.aDiskThatIsDownIsNotRemovedWhileTheClusterHasForgottenARun`.

**Cost.** One more question to the leader for each node.
