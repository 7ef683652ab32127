# `verify` of a stopped run started too much work if that took its memory late, or too little

**Found by** a tester of [the fix for work that takes its memory at once](verify-of-a-stopped-run-fills-the-heap.md). It gave no wrong result, but a true record was not confirmed.

**How it showed.** Tasks that compute for seconds before they allocate were all started, and `verify` ran out of a heap in which the whole run fits.
An endless object that held over a quarter of the heap kept it waiting for ever instead. A neighbour: it failed if any object overflowed its stack before another had published a saved result.

**Cause.** The reference can't take a carrier from a thread that computes, so it adds carriers, and judged the room for that by the heap as it was. And any error of the machine's ended the whole check.

**Fix.**
- An object or task that runs out of stack or heap now stops alone, when a stopped run is checked. The others go on: after an overflow for as long as they can move, and [now also](verify-gives-up-10-s-after-a-hog.md) after a lack of memory, unless the check is to be repeated.
  Such an error may strike inside a queue, so what is published after it can only confirm the record. If it differs or is missing, `verify` reports the error, and not a difference.
- If memory ran out after carriers were added, `verify` wires the program again and repeats the check, twice at most. It then waits far longer before it takes work for endless: eight times as long, plus all the time that the last attempt took.
- `Relief` adds as many carriers as would fill three quarters of the heap, if each took as much as the present ones. If that is none, it adds one after a minute all the same, so the check ends or runs out of memory.

**Test.** In `TrueRecordsTest`: `norAreThoseThatTakeTheirMemoryLate`, `theCheckIsRepeatedWithFewerAtOnceIfTheResultsNeedThose`, `anEndlessObjectThatHoldsMuchOfTheHeapKeepsNoOtherWaiting`
and `norDoesAnotherObjectsOverflowEndTheCheck`. Each fails without the fix. The carrier that comes after a minute was tried by hand.

**Cost.** A check that is repeated takes longer, and an abandoned attempt's endless objects keep their threads and memory, so it may need a larger heap than the run did.

This fix made `verify` [wait for ever if a saved result needed the object that had failed](verify-waits-for-a-failed-object.md).
