# The retention rule deleted a run early, if a recovery had started it again

**Found by** a tester of the operator's tools.

**How it showed.** A first recovery listed a run as failed, and the operator confirmed a rule of 90 s. A second recovery ran it to its end. It was deleted with its results about 30 s later.

**Cause.** The rule stamps a run when it first sees it stopped, and drops the stamp when it sees it running. A recovery suspends the rule, so a run that ended before the confirmation kept its old stamp.
The same held for a run to which a recovery only added results or an end, and for one that got the number of a run which had just been deleted.

**Fix.** A recovery's entry drops the stamp of every run that it changes. The entry has a new flag for that, so an earlier format's log is replayed as it was written.

**Test.** `DeletionsTest.aRunToWhichARecoveryAddsIsKeptForTheWholeTimeFromThen`, whose second case is the entry without the flag.

**Cost.** One field in format 15. A run that a recovery changes in any way, even by a holder, is kept for the rule's whole time again.
