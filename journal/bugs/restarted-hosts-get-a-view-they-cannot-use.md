# After a power cut, an eighth of the machines started their shards 4 s late

**Found by** a power cut on 499 one-core machines.

**How it showed.** The entry that gave all 3,778 shards new owners came at 34.8 s. Most machines started theirs by 37.5 s, and 63 only at 41 s, just after a later view.

**Cause.** A new coordinator guesses that the hosts know the last epoch, and sends only the changes since. Restarted hosts know none, so each had to report, and be sent the whole view.
The first views went to each of 400 new owners directly, and not through the leader's neighbours. A reminder was held back for as long as such a view might be going out, although the host could not use that view.
Hosts that reported before the entry were also sent the whole view of the dead epoch. The logs don't show views, so this comes from the code and from the leader's traffic, and we can't say which of those waits held the 63.

**Fix.** If most shards of a large cluster have moved, the announcement is the whole view, which any host can use and the neighbours pass on. Until then a new host is sent nothing.
A reminder waits only for a view that its host can use.

**Test.** `LossesInALargeClusterTest.hostsThatHaveAllRestartedAreSentOneLargeViewWhichEachCanUse`, and `ViewBroadcasterTest.aHostThatCannotUseALargeViewIsRemindedWhileThatIsStillGoingOut`.

**Cost.** That one view also lists the run's packs, and its new owners depend on the neighbours, as at a run's start.
