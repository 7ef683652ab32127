# After a recovery at new addresses, the old machines served a second history

**Found by** an independent review.

**How it showed.** The old voters came back by themselves, elected a leader, took runs, and told a client with the updated file that a saved run did not exist.

**Cause.** Only a greeting tells a node of a recovery, and neither side had cause to call the other. Clients took a leader of any era.

**Fix.** The ledger keeps the addresses that did not answer the recovery, and the leader greets them in turn (`Latecomers`). The recovery writes its era into `cluster.properties`.
A node turns away a client of a later era, and the next recovery begins an era after that one. A client with the old file can still be served by the old group until the greeting comes, which matters only if that takes longer than their election: with many such addresses, or a cut.
Left: an old node whose backup has joined in its place is turned away as a copy, with whatever it saved after the backup.

**Test.** `SecondHistoryTest.theOldVotersAreToldOfARecoveryAtNewAddresses` and `aClientThatKnowsOfARecoveryIsNotServedByANodeThatDoesNot`.

**Cost.** A new entry, and a list in the ledger. The leader of a recovered cluster dials four of those addresses a second, for good. Founding a cluster afresh with the same file means deleting its line `era=`.
