# After a recovery at new addresses, the old machines served a second history (open in part)

**Found by** an independent review.

**How it showed.** The old voters came back by themselves, elected a leader, took runs, and told a client with the updated file that a saved run did not exist.

**Cause.** Only a greeting tells a node of a recovery, and neither side had cause to call the other. Clients took a leader of any era.

**Fix.** The ledger keeps the addresses that did not answer the recovery, and the leader greets them in turn (`Latecomers`). The recovery writes its era into `cluster.properties`.
A node turns away a client of a later era, and the next recovery begins an era after that one. A client with the old file can still be served by the old group until the greeting comes, which matters only if that takes longer than their election: with many such addresses, or a cut.
A node that starts with a file that names a later era enters that era before it opens its port. So the old group never forms where the file is shared, or has been copied to the old machines.

**No fix is possible for the rest:** old voters and a client that all have the old file, before any recovered node has reached them. The recovery changed no byte that they can read,
and no message of it has come. So they are in the very state of a cluster that has only restarted, whose majority must serve. Only waiting for every machine on which a recovery might have been made would tell the two apart, and any machine may be that.

**Test.** `SecondHistoryTest.theOldVotersAreToldOfARecoveryAtNewAddresses` and `aClientThatKnowsOfARecoveryIsNotServedByANodeThatDoesNot`.
`ReturningDiskTest.aDiskThatIsRestoredFromBeforeARecoveryStaysInTheLaterEra` has the node's file. `SecondHistoryTest.anOldVoterThatNoRecoveredNodeReachesServesNobody` is expected to fail.

**Cost.** A new entry, and a list in the ledger. The leader of a recovered cluster dials four of those addresses a second, for good. Founding a cluster afresh with the same file means deleting its line `era=`.

**A second reader** agrees where no recovered node is up and in reach, as in the test. But the argument did not cover a greeting that was merely slow to come. Each address that had missed the recovery took a turn, even after its node had
returned, so with 300 of them an old voter was called once in 75 s, and an election takes about one. Nodes that are live now take no turn, and the first five of the rest have a round of their own. Those are the founders, unless they are back.
`SecondHistoryTest.theFoundersAreCalledOftenHoweverManyNodesMissedTheRecovery` fails without that. It costs up to four more calls a second. Old voters that are none of those five, in a large cluster, still wait for their turn.
