# A lease opened a seat whose disk was of another history

**Found by** a tester of the control group's fixes. It came with [the lease](a-majority-waits-for-one-dead-voter.md), and was never released.

**How it showed.** A cluster was founded a second time, and saved a run. Two of its three voters were restored from the first founding within 15 s, with the third down. They denied the run, and saved another.

**Cause.** A lease held only terms and positions, and the first history's were higher.

**Fix.** It also names the leader of the disk's synced mark. A process takes it over only if its disk knows that leader, whose draw is random. That covers a history that parted at a restore too, once the disk has synced a mark of the new one.

**Test.** `MemoTest.aLeaseOpensNoSeatOfAnotherHistory`.

**Cost.** A disk that goes back to before its latest leader waits for every voter, as it did before there was a lease.
