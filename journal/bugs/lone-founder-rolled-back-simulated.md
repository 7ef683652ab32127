# The simulator no longer drew the fault that began a second history

**Found by** an independent review.

**How it showed.** With the exclusion undone, a founder whose disk went back to when it voted alone committed entries of its own.

**Cause.** That of [the lone founder](lone-founder-second-history.md). The generator had been changed to wipe such a disk instead.

**Fix.** That fix. `RandomFaults` puts such a disk back again, and the model of Ratis elects a lone seat whatever its fence says. `GroupFaults` also strikes from time 0, spoils disks up to the table of docs/failures.md, removes nodes, and leaves a machine dead or a link cut.

**Test.** `OldDisksTest.aFounderWhoseDiskGoesBackToWhenItVotedAloneWaitsForTheOthers`, and `GroupSchedulesTest`.

**Cost.** None of its own.
