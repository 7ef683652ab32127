# `verify` of a stopped run never ended if a queue was full beside an endless object

**Found by** a tester of [the engine's fix for such stalls](stall-waits-for-a-quiet-run.md). It gave no wrong result, but a true record was not confirmed.

**How it showed.** A sender had to queue 120 KB before its receiver could go on, and an unrelated object called itself for ever. The cluster saved the pair's result. The run was cancelled, and `verify` of its record spun without a word.

**Cause.** The reference widened a full lane only when the whole run stood still.

**Fix.** When a stopped run is checked, `Relief` also doubles each lane from which nothing has been taken for a second, or for longer if the check is repeated. It doesn't ask why,
since the cluster's credit is larger than a lane even where the receiver only computes. The sender may be the endless one, so that goes on only while such lanes take a 64th of the heap, the smallest first.
Beyond that they are doubled once a minute, as long as half of the heap stays free. If memory then runs out, the check is repeated with more patience, as it is after carriers were added.

The thread that widens counts as moving meanwhile, and does nothing once a standstill has been announced. Otherwise it could wake a sender in a run that is about to be taken for finished.
A whole run is executed as before.

**Test.** `TrueRecordsTest.aQueueIsWidenedThoughTheRunNeverStandsStill`, which has an endless sender too, and fails without the fix.

**Cost.** A second for each doubling, or a minute for a large one. An endless sender whose receiver takes nothing may in the end fill half of the heap. A queue that needs more than that still waits for a standstill, or for a check with a larger heap.
