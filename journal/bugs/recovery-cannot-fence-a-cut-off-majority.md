# A majority that is cut off from a recovery goes on serving

**This is fixed for a majority that is paused.** It is open for one that runs on out of reach, where no fix is possible.

**Found by** those who built the recovery, by reasoning.

**How it shows.** Two of three voters are cut off or suspended, and the operator recovers from the third. The two go on serving the clients that reach them, without what the recovered cluster saves. Their run numbers meet the recovered cluster's once they have used up the thousand that a recovery skips.

**Why the rest can't be fixed.** This is reasoning, from three assumptions.

1. A running majority goes on when the other voters die.
2. A recovery goes ahead when a majority is silent, since it can't tell silence from death.
3. No message has yet passed between the sides, and the majority's clients have neither the recovered cluster folder nor an archive.

The majority sees just what it would if the third voter had died, so by 1 it serves. The recovery sees just what it would if the majority had died, so by 2 it goes ahead.

The same holds for machines that are frozen with all their clocks, since nothing on them shows the pause. A link that has only just come back is one on which no message has passed yet.

**Fix for a pause.** A node that finds that it has stood still for 15 s, the length of a lease, closes its replicas as a restart does (`PauseDetector`). Every recovery takes longer. The fence itself looks at the clocks, so no thread that wakes first can answer.
The wall clock counts too, since only that shows a suspended machine.

**Fix for a recovered node in reach.** A suspected server was already called by its neighbours, as `MissedRecoveryTest.votersThatRanOnKeepCallingIt` shows. But after an hour it was forgotten, and nobody called it.
The leader now calls those too, four a second.

A majority that was *stopped* is fenced, since a recovery outlasts its leases.

**Test.** `OpenGroupBugsTest.soDoesAMajorityThatWasPausedForAsLong` and `LateNodeNotifierTest` fail without the fixes. `MemoTest.aMajorityThatWasOnlySuspendedDuringARecoveryServesNobody` has frozen clocks, and is expected to fail.
`LostGroupTest.aMajorityThatWasOnlyCutOffIsFencedWhenItIsMetAndItsRunsCanBeAdded` shows that both sides' runs are kept once they meet.

**Cost.** After a pause of 15 s, or a leap of the wall clock by as much, a voter gets a new replica, or the group holds an election. If no majority has run throughout and another voter is dead, they [wait for it](a-majority-waits-for-one-dead-voter.md), as after a stop of that length.

**Ended** by giving up the second assumption: a recovery now [fences the old group or is refused](../restores-and-fences.md#fencing).
