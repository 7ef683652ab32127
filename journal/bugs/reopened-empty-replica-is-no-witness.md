# An empty replica that has been reopened is no witness

**This bug is fixed.** `UnusedReplicas` now remembers, under its lock, which replicas have promised anything in this process, and gives an open one a note only if it has not. The rest of this entry is from before.

**Found by** [an independent review](../one-rating-reviewed.md), in 8 of 521 random schedules of stale disks.

**How it shows.** The power fails, and A of three voters comes back with its disk from the founding, or with none. A survey opens its replica, or makes it again. B and C elect a leader, and A joins, so its disk is no longer stale.
Before the leader has written to A's replica, the power fails again, and C comes back empty. Only one disk is stale, but no leader is elected.

**Cause.** `LocalVoters.joined` notes an empty replica as unused only while its fence is closed. An open one gets no note, and has neither logged nor voted, so the next survey takes it for one that was formatted again.

**What would fix it.** With the test of the fence taken out of `LocalVoter.isEmptyAndClosed`, all eight schedules settled, as did 125 in a row, and none had a second history. That was not kept.
An open replica may be making a promise at that moment, and `UnusedReplicas.use` would then find no note to take back. So the note must first be ordered against the fence's promises, which the simulator can't check.

**Test.** `OldDisksTest.soDoesOneThatCameBackAfterAPowerCut`, which failed.
