# One of two voters could not move

**Found by** those who fixed the control group's other bugs.

**How it showed.** In the simulator, the folder of one of two voters was started at a new address. There was never a leader.

**Cause.** A seat opens only at its own address, since the folder may be a copy, and a pair can commit no change without both seats.

**Fix.** When the old address is silent, also to the new one, the moved folder answers for it in the other voter's survey. That voter has it take a new seat, and logs the new pair in a term of its own, with no leader
(`Impasses`). It is in every majority of both pairs, so they can't commit apart, and no entry is ever on one disk alone. The leader does not drop that seat while its node waits to join.
In the model, with the original left running or an old copy in its place, there was no second history while at most one disk was stale. A pair of which both move still needs `idem cluster recover`, as any majority does.
A tester of the control group found that this failed if the other voter's disk was old, since the moved seat did not count itself, and so never sent its log. It now does.

**Test.** `MovedVoterTest` on Ratis, and two cases of `OpenGroupBugsTest`.

**Cost.** A copy of a silent voter's folder now takes its place in a pair, as it does in a larger group. If it is stopped again, the original [can't take its place back](copy-keeps-the-seat-of-a-pair.md).
