# Log repair took the last 32 MiB of full disks

**Found by** a tester of [the fix that added log repair](program-logs-can-be-lost.md).

**How it showed.** Five nodes had large logs and full disks, and two were killed. The other three went from 32 MiB free to none.

**Cause.** `LogFolder` never looked at the free space, for a running run's log either, and a failed write left its partial file behind.

**Fix.** Every write of a log leaves the room and the inodes that the store leaves, and removes its partial file. A log that a run writes on a full disk stays in memory, where it can be read,
and is tried again every 30 s, unless more than eight logs are open.

**Test.** `LogBookTest.aFolderLeavesTheDisksLast32MiBFree` and `aFailedWriteLeavesNoFile`. Each fails with its part of the fix taken out. No test covers the later tries.

**Cost.** Lines that are written while a node's disk and its keepers' disks are all full do not survive those nodes' restart. A drain waits while every disk that stays is full.
