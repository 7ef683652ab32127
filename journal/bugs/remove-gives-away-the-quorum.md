# Removing a live voter, while another was dead, stopped the cluster

**Found by** an independent review.

**How it showed.** Of three voters one was dead, and the operator removed a live one. No leader was ever elected again.

**Cause.** The leader dropped a seat without asking whether a majority of the rest was serving. A configuration counts from the moment that it is logged.

**Fix.** `SeatKeeper` makes no change unless the seats known to serve are a majority of the new list, and before dropping a seat it asks them once more. Dead seats go first. `remove` says what it is waiting for. A seat that leads on its way out of the group serves nobody.

**Test.** `QuorumTest.aLiveVoterIsNotRemovedWhileThatWouldLeaveNoMajority`.

**Cost.** Such a removal waits until the dead seat has been dropped, which takes a minute if its machine is silent.
If the dead machine is one of only two that would stay, the removal also waits until that is back or removed, [for its copies' sake](drain-returns-with-one-copy.md).
Real processes do as the simulator does: with a saved run such a removal waited, and with none it ended at once. So the test requires that the live seat goes by itself
once the dead one has been dropped, and that the node waits. `LeavingDisksTest.aRemovalDoesNotWaitForItIfNothingHasBeenSaved` has the other case.
