# Beside a full voter, a dead one was never dropped

**Found by** a tester of [the fix that makes a change of voters wait for copies](unsettled-cluster-bears-fewer-losses.md), which caused it. No release had it.

**How it showed.** One of three disks filled during a run, and another node died. `cluster remove --lost` never returned, and after a reboot of the other two there was no leader.

**Cause.** The change to two voters waited until a majority of them, which is both, had every blob.

**Fix.** It waits for half of them, rounded up. That is enough for every majority to have a copy.

**Test.** `DurabilityTest.aDeadVoterIsDroppedBesideAFullOne`.

**Cost.** None.
