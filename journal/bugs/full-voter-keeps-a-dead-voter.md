# Beside a full voter, a dead one was never dropped

**Found by** a tester of [the fix that makes a change of voters wait for copies](unsettled-cluster-bears-fewer-losses.md), which caused it. No release had it.

**How it showed.** One of three disks filled during a run, and another node died. `cluster remove --lost` never returned, and after a reboot of the other two there was no leader.

**Cause.** The change to two voters waited until a majority of them, which is both, had every blob.

**Fix.** A change that adds no voter waits for half of them, rounded up. That is enough for every majority to have a copy.

At first half did for every change. A group then grew from one voter to two, or from three to four, onto a node that held nothing, even one that could store nothing, and saves stopped. So a change that adds a voter still waits for a majority.

**Test.** `DurabilityTest.aDeadVoterIsDroppedBesideAFullOne`. For growth, `threeVotersOfWhichOneIsFullGoOnSavingBesideAFullSpare`, `aSpareThatCannotKeepItsCopiesDoesNotHoldTheGroupBack` and `everyResultOutlivesVotersThatAreLostAsFastAsTheyAreReplaced` in the same class.

**Cost.** None.
