# The longest log was on a seat that was leaving

**Found by** an independent review, in its model of the control group.

**How it showed.** In the simulator, a voter was being removed, and had just logged that. The leader died, or came back without the entry. There was never a leader again.

**Cause.** Ratis lets no seat stand once its own log says that it is leaving, and that seat votes for no shorter log.

**Fix.** After 3 s without a leader, a seat that has the most advanced log and can't be elected sends it to the others (`Impasses`, `LogRelay`), with its snapshot if need be. An open seat takes it only if its own
log then ends later, so nothing committed is lost, and nobody counts the copy.

That does not help three voters that are becoming two, if the dead leader is one of the two. But nothing from that change on is committed without both. So the leaving seat sends only what came before the change, and
votes for one of the pair that has that much. If the survivor has logged the change too, the group is a pair, and waits.

Both rules were put into the model, without its exceptions for these waits. It found a wait without the first, and with both no wait and no second history.

**Test.** `RelayedLogTest` on Ratis, `OpenGroupBugsTest.aLeaderMayFallWhileOnlyAnOutgoingSeatHasItsLastEntry` and `QuorumTest.aSeatThatAloneHasLoggedItsOwnLeavingDoesNotStopTheGroup`.

**Cost.** Two more kinds of call between seats.
