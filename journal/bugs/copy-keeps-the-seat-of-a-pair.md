# A copy keeps the seat of a pair

**This bug is open.** Nothing is lost by it. A fix was built, and undone since it could give a wrong answer.

**Found by** a tester of the control group.

**How it shows.** One of two voters is down, and a copy of its folder is started at another address. The original is then turned away, and told to stop the copy first. If that is done, there is no leader.

**Cause.** It came with [letting one of two voters move](one-of-two-voters-cannot-move.md). The copy has taken a new seat, which the original's folder lacks, and a pair bears no loss.

**What was tried.** The new seat kept part of the old one's name, and a folder with a seat of that line answered for the silent one.
But the other voter may have moved on too, and [the two folders that were left behind then served a second history](old-machines-of-a-moved-pair-serve-again.md).
They hold the same bytes in both cases, so they must wait.

**Two neighbours are fixed.** The leader took the returning original for a spare, and began a change that the stopped copy could never confirm. A pair now grows only if both have just answered.
And if the original came back after the copy had its seat but before it had joined, the copy was turned away while the pair needed it. It now waits until its seat has gone.

**Test.** In `OpenGroupBugsTest`, `oneOfTwoVotersMayTakeItsPlaceBackFromACopy` and the next case are expected to fail. `aCopyIsNotTurnedAwayWhileThePairNeedsItsSeat` failed before.

**Cost.** One more round trip before a pair grows.
