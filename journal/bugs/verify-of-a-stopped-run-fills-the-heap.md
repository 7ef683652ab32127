# `verify` of a stopped run started all waiting work at once

**Found by** a tester of the commands' fixes. It came with [the fix for endless objects](verify-starves-behind-endless-objects.md), and was never released.

**How it showed.** Twenty tasks each worked for seconds in a table of 16 MB. `verify` of the cancelled run's true record ran out of a heap in which the whole program fits.

**Cause.** Slow work looks like endless work, so the carriers were doubled until everything ran at once.

**Fix.** They are doubled only while under a quarter of the heap is alive.

**Test.** `TrueRecordsTest.slowObjectsAreNotAllRunAtOnceIfTheyWouldFillTheHeap`.

**Cost.** Such a check may collect its garbage once more a minute. Endless objects that held over a quarter of the heap kept it waiting, so [the rule has changed since](verify-fills-the-heap-with-late-allocation.md).
