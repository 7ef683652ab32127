# A seat that was taking in a snapshot could pass for one of another history

**Found by** a tester of the control group, by reading. It has not been seen in a cluster.

**How it showed.** Between the arrival of a snapshot and its loading, a seat reported the snapshot's position with the leaders of its old ledger. A survey at that moment would count its disk as an empty one.

**Cause.** `LoggedDraws` noticed a gap between the ledger and the log only by reading the log, which is empty just then.

**Fix.** It names no leaders while the latest snapshot is beyond what has been applied. A survey takes that for not knowing.

**Test.** `LoggedLeaderNoncesTest`, which failed before.

**Cost.** None.
