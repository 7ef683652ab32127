# A recovery opened an empty second founding, and left the sound disks out

**Found by** a tester of the control group.

**How it showed.** A cluster's only founder came back on a new machine with `--found`. The two other voters were turned away, and stopped. The advised recovery opened the empty cluster, which went on turning them away.

**Cause.** In the first generation a disk of another founding was always refused, so no recovery could read it.

**Fix.** Such a node closes the cluster as before, but stays up, and the leader names it to a recovery. The recovery has the leader admit it (`AdmitOtherFoundings`): it sets its replicas aside and joins with its results. After any recovery it does so at once, as any old disk does.
A node that has already joined its own group still stops, so that two groups do not serve clients. If the waiting nodes elect a leader of their own, the recovery finds two groups, and makes a new one of all the disks.

Halting the group, as for two histories, would have been simpler. But one stray disk would then end the runs of the sound cluster.

**Test.** Two cases of `SecondFoundingTest`, which fail without the fix. They replace one that expected the empty cluster.

**Cost.** The protocol has one more request. Once either founding has been recovered, the nodes of the other join it as they meet it, and their running runs end.
