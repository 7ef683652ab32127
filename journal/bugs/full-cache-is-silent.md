# A full disk cost a what-if its reuse, and only a node's log said so

**Found by.** The first run of `night` [at full size](../what-a-reuse-costs.md#the-full-disk).

**How it showed.** The what-if found 16% of its tasks, and its report gave no cause.

**Cause.** `CacheFolder` turned files away or deleted them, and kept no note of whose they were.

**Fix.** It notes those runs, and each node's counters say whether a base of the run is among them. The report of the reuse, in `submit`, `wait` and `status`, counts those nodes.
The note is in memory, like the other counters, so a node that has restarted is not counted.

**Test.** `CacheFolderTest.itKnowsWhichRunsHaveLackedRoom` and `ReuseReportTest`.

**Cost.** One name for each such run, until the run is deleted.
