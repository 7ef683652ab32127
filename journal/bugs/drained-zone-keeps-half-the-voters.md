# A drained zone kept two of four voters

**Found by** a tester, on real processes, in two tries of two.

**How it shows.** Five servers are in the zones a, a, b, b and c. Both of b are drained, and one of a dies. The voters stay a, b, b and c, and the cluster is called settled. When zone b is switched off, there is no leader. Without the drain, the group outlives the zone. The drain does say that its nodes are still voting, and nothing saved is lost.

**Cause.** `ReplicationPolicy.zonesOf` leaves out draining replicas. So the policy sees two zones and no replica in b, and finds neither of b's surplus, though both still vote. It is what [an earlier fix](settled-group-does-not-outlive-a-zone.md) left.

**Fix.** A draining replica is judged against all the others, draining or not. So one of b gives up its replica, and a, b and c outlive any zone. A replica that stays is judged as before, and so never gives way to one that is about to stop.

**Test.** `ReplicationPolicyTest.aDrainedZoneDoesNotKeepTwoOfFourVoters`, which fails without the fix.

**Cost.** The group has three voters meanwhile, not four. Either bears the loss of one.
