# A copy keeps the seat of a pair

**This bug is open.** Nothing is lost by it. A fix was built, and undone since it could give a wrong answer.

**Found by** a tester of the control group.

**How it shows.** One of two voters is down, and a copy of its folder is started at another address. The original was then turned away, and told to stop the copy first. If that is done, there is no leader.

**Cause.** It came with [letting one of two voters move](one-of-two-voters-cannot-move.md). The copy has taken a new seat, which the original's folder lacks, and a pair bears no loss.

**What was tried.** The new seat kept part of the old one's name, and a folder with a seat of that line answered for the silent one.
But the other voter may have moved on too, and [the two folders that were left behind then served a second history](old-machines-of-a-moved-pair-serve-again.md).
They hold the same bytes in both cases, so they must wait.

**The advice is fixed.** It was the refusal that led into the wait. If the copy is one of two voters, the original is now told to keep that running, and to join as a new disk. The group then has three voters, and bears the copy's end.
`MovedVoterTest.anOriginalIsToldHowToTakeItsPlaceBackFromACopy` follows that advice.

**The wait must stay** if the copy is stopped first. This is a proof on paper. The pair is A and the copy B2, and B is the original.

| step | first history | second history |
| --- | --- | --- |
| 1 | B2 stops. A stops too, or runs on. | A is cut off from B2, and stops too, or runs on. |
| 2 | Nothing happens. | A's folder is copied to A2, which takes its replica. A2 and B2 save a run. |
| 3 | A and B run, and hear from nobody else. | The same. |

A copy leaves no trace on its original, so A and B have the same bytes and messages in both. In the second, serving denies a saved run. That history takes only two moves, and old machines that start again.
It does leave two stale folders, at addresses that no longer vote. The only other way out is that no voter of a pair may move by a copy, and a copy can't be told from a move.

**Two neighbours are fixed.** The leader took the returning original for a spare, and began a change that the stopped copy could never confirm. A pair now grows only if both have just answered.
And if the original came back after the copy had its seat but before it had joined, the copy was turned away while the pair needed it. It now waits until its seat has gone.

**Test.** In `OpenGroupBugsTest`, `oneOfTwoVotersMayTakeItsPlaceBackFromACopy` and the next case are expected to fail. `aCopyIsNotTurnedAwayWhileThePairNeedsItsSeat` failed before.

**Cost.** One more round trip before a pair grows.
