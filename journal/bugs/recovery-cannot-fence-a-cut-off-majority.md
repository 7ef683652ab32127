# A majority that is cut off from a recovery goes on serving

**This bug is open.** No fix is possible for a majority that is cut off. One is left to try for a majority that is paused.

**Found by** those who built the recovery, by reasoning.

**How it shows.** Two of three voters are cut off or suspended, and the operator recovers from the third. The two go on serving the clients that reach them, without what the recovered cluster saves. Their run numbers meet the recovered cluster's once they have used up the thousand that a recovery skips.

**Why it can't be fixed.** This is reasoning, from three assumptions.

1. A running majority goes on when the other voters die.
2. A recovery goes ahead when a majority is silent, since it can't tell silence from death.
3. No message passes between the sides, and the majority's clients have neither the recovered cluster folder nor an archive.

The majority sees just what it would if the third voter had died, so by 1 it serves. The recovery sees just what it would if the majority had died, so by 2 it goes ahead.

A voter could close its replica on waking from a pause longer than a lease. That would cover a paused majority, though neither one that is cut off nor a machine whose clocks stood still too. But a majority would then stay down after a mere pause whenever another voter is dead, against the first assumption. It was not built.
A second reader notes that the first assumption is only about a majority that runs, and that Idem already accepts [that very wait](a-majority-waits-for-one-dead-voter.md) after a stop of the same length. So this is a choice of availability, and no proof.

A majority that was *stopped* is fenced, since a recovery outlasts its leases.

**Test.** `MemoTest.aMajorityThatWasOnlySuspendedDuringARecoveryServesNobody`, which is expected to fail. `LostGroupTest.aMajorityThatWasOnlyCutOffIsFencedWhenItIsMetAndItsRunsCanBeAdded` shows that both sides' runs are kept once they meet.
