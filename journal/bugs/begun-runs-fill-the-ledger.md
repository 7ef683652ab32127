# Runs that have begun fill the ledger together, and none can end

**Found by** a tester of [the ledger's limits](queued-sweep-fills-the-ledger-for-good.md), on one server with a heap of 128 MiB.

**How it showed.** Three runs of 150,000 results with long names took turns, each needing about a quarter of the heap. Saving stopped at 281,796 results with none over, so nothing could be deleted.
After a cancel another went on, and the leader ran out of memory just under the half. That was seen twice, and has not been diagnosed. One after the other, the runs finish.

**Cause.** The queue holds back only runs that have not begun, and can't know how many results a run will have. The half leaves 64 MiB of such a heap for all else.

**Open,** with no attempt yet. The advice now names a cancel. Above two fifths, only the oldest run could be let save, which would leave it a tenth of the heap. The limits should also leave the node a fixed amount, and not only a share.

**Test.** `FullLedgerTest.runsThatHaveBegunDoNotShareTheLastOfTheRoom`, which is expected to fail. No test shows the full heap.
