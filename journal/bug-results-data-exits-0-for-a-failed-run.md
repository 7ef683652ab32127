# `results --data --out` gave part of a run, and exited with 0

**Found by** a tester of the store and the operator's tools.

**How it showed.** For a run that a recovery had failed it wrote 15 of 1,000 results, with no warning. Asking the cluster gave exit code 1.

**Cause.** An index keeps no end for such a run, so that a disk which turns up later can supply one. The command took that for a run that is still going.

**Fix.** With no cluster nothing is going. Unless the folders show that the run finished, the command writes what they have, says so, and exits with 1.

**Test.** `RecoverCommandTest.resultsFromDisksThatDoNotShowTheRunsEndAreNotTakenForAll`.

**Cost.** A run that did finish, read from a disk that had yet to hear of its end, now gives 1 too.
