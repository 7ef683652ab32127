# A copy kept the seat of a pair

**Found by** a tester of the control group.

**How it showed.** One of two voters was down, and a copy of its folder was started at another address. The original was then turned away, and told to stop the copy first. Once that was done, there was no leader.

**Cause.** It came with [letting one of two voters move](bug-one-of-two-voters-cannot-move.md). The copy had taken a new seat, which the original's folder lacks, and a pair bears no loss.

**Fix.** The new seat keeps the last 32 bits of the old one's name (`Seat.successor`), and a folder with a seat of that line answers for the silent one. So the original counts as an old copy
of the copy, which is the one stale disk that a pair bears. The ledger could not say which folders are alike, since the copy may stop before it has joined, and a restarted seat has applied nothing.
The test then showed a second cause. The leader took the returning original for a spare, and began a change that the stopped copy could never confirm. A pair now grows only if both have just answered.

A neighbour, found by reading: if the original came back after the copy had its seat but before it had joined, the copy was turned away while the pair needed it. It now waits until its seat has gone.

Left: a copy that got its seat from a leader of a larger group, which then shrank to a pair, has a name of its own. The original can't answer for that one, nor for a copy that stops in the middle of a change of seats. A pair waits for any member then.

**Test.** `MovedVoterTest.theOriginalTakesItsPlaceBackFromACopy` on Ratis. In `OpenGroupBugsTest`, `oneOfTwoVotersMayTakeItsPlaceBackFromACopy` and the two cases after it, which all failed before.

**Cost.** One more round trip before a pair grows. Seats' names have the form that they had.
