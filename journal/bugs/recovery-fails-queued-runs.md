# A recovery failed runs that were waiting in the queue

**Found by** an independent review of the promises. The manual had both cases as exceptions.

**How it showed.** A recovery that was interrupted and repeated listed every queued run as failed. Any recovery did so with a run that had gone back to the queue, or had been admitted and not yet placed.

**Cause.** Only a voter's log says how to start a run. A recovery's first step sets the logs aside, after which the queue was only in the command's memory. And a run counted as queued only if every log showed that it had never left the queue.

**Fix.** A node writes its logs' runs to [the file `starts`](finished-run-is-not-computed-again.md) before it sets the logs aside, and a recovery reads only the disks. Each start has its attempt and its stage, and the furthest of
all the disks' counts, so an old log neither fails a run that was sent back nor brings back a cancelled one. A run that was sent back keeps its confirmed results. It starts from its beginning, since a log may name
checkpoints that were never committed, or have been collected since.

Reading the `fenced-` folders instead would not do, since the manual lets operators delete them.

**Test.** `LostGroupTest.aQueuedRunKeepsItsNumberAndGetsItsTurn`, whose case with an interrupted recovery fails without the fix. It asserts the phase again. Two cases of `DiskInventoryTest` have the runs that were admitted and sent back.

**Cost.** One more small file is synced when a node enters a generation.
