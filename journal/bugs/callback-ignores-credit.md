# Requests piled up where their sender could not be held back

**Partly fixed.** Requests that don't compress are still open, as `callback-ignores-credit`.

**Found by** an independent review, as a neighbour of [requests from a stream](stream-ignores-credit.md).

**How it showed.** A constructor, `nextSender`, or a callback of the JDK's that is not rewritten as a loop filled the heap with what it sent.

**Cause.** Such code can't be suspended, so its outbox grew as one array, by copying. Afterwards all of it left at once, whatever the credit: it was copied into the log, the
receiver's queue, and the images of both.

**Fix.** Once a sender is a thousandth of the heap past its credit in one step, and at least 128 KiB, its further words go to a `Spool`. That packs them by column and deflates them, a page of 128 KiB at a time, across all its full outboxes.
When its code has stopped, the object sends one page after another, and waits for credit in between. It runs nothing else until the last has left, so nothing overtakes them, and stalls and the
end are found as for any sender. It does so even if it has halted. A checkpoint stores each page once. No more of the JDK is rewritten.

**A run that does not fit** used to fill the heap, and then be told only to keep less. Now a node counts what its turns that are under way have sent, appended, published and given to tasks (`Surges`).
At three fifths of the heap, or once one call has sent a third, the call is stopped, and the error names the object, the line and the cause. It counts as a lack of memory, so the run is first dealt out again if that could part several such objects.
Before, with heaps of 228 MiB, 70 MiB of random requests got through and 100 did not, and 150 MiB could be appended. The limits are now 76 and 136. Counting all that is sent twice, for the checkpoint, failed a run of two senders of 40 MiB on each node, which fits.

**Still open.** Random numbers take their full size, and as much again while their first image is stored. Only a disk could bound that, and this was not built.
A file of the node's own would not do: no log is trimmed until the sender has a checkpoint, which must hold the pages. They would have to be layers that are stored
without passing through an image, and fetched only when they are due. But a checkpoint has a few layers, which are all built, and all fetched, in memory.

**Test.** `OpenMemoryBugsTest.whatCannotBeHeldBackIsKeptCompactly` has a case for each of eleven places, and the two older cases now pass as they were. `soIsNoise` is expected to fail. `SurgesTest` has the error for each of the four, and shows that a loop still finishes.
`FlowControlTest` runs such senders under random faults, with merges, futures, children, a receiver that never serves, and a halt.

**Cost.** Such floods are deflated and inflated, also where they would have fitted. Checkpoints have a new field for each object.

**A tester of that limit** found that a stream of a million small tasks, which fitted, now failed. Each was charged the 300 bytes that throttling assumes. It is now charged the 80 that it surely takes. `SurgesTest.smallTasksThatFitAreNotFailed` fails without that.
