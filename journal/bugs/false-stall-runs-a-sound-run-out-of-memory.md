# A stall that was none ran a sound run out of memory

**Found by** a tester of [the fix for stalls beside busy objects](stall-waits-for-a-quiet-run.md), which had caused it.

**How it showed.** A source of 2 GB waited behind an object that a slow receiver held back. It got more credit at every fourth commit, until its reader's queue filled the heap.
An endless sender whose receiver would never serve again did the same, and so ended the other objects' work.

**Cause.** A sender was given more if its inquiry met any cycle or dead end, though nothing that it sent could undo those. And a sender with an overdraft was taken to wait for one receiver, while any of several could free it.

**Fix.** A sender gets more only if the waits lead back to itself. An inquiry is dropped at another sender that has an overdraft on several channels.

**Test.** `StallFinderTest.oneThatWaitsBehindASenderWhichASlowReceiverHoldsBackDoesNot`.

**Cost.** A sender whose receiver will never go on again waits for a quiet run, as it used to. Its case in that test is now expected to fail.
