# Voters ran programs when five of 104 nodes were away

**Found by** a tester of large clusters, by an independent review, and by a pause of 54 of 112 machines.

**How it showed.** After the fifth of 104 nodes was killed, each voter got shards. A run that needed too much memory then filled the voters' heaps, and the cluster had no leader for 15 s. Runs that were allotted under 100 nodes each followed a small cluster's rules, which burden the leader more.

**Cause.** Eight places counted a hundred nodes, each in its own way, and most without the nodes that were away.

**Fix.** [The leader decides the scale once](../one-scale-for-the-cluster.md), with hysteresis, and the ledger keeps it.

**Test.** `ClusterScaleTest` on simulated nodes, `DozenAsHundredsTest` on real processes, `ScaleKeeperTest`, and `LossesInALargeClusterTest.aRunThatIsAllottedFewNodesStillGathersItsRecoveries`.

**Cost.** If only voters are left, runs wait a minute before they use them. A cluster that has come down to between 50 and 99 nodes goes on sparing them.
