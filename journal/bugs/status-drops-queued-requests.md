# `idem status` could delete queued requests

**Found by** an independent review.

**How it showed.** On a heap that was half full, one `idem status` made a run finish without a large request, and without its result.

**Cause.** Counting a queue unpacked all of it. A piece left the list before its array was allocated, and `Inspector` swallowed the `OutOfMemoryError`.

**Fix.** Requests are counted where they lie, also in packed segments (`EntryCodec.countRequests`), so looking neither changes a queue
nor needs memory for it. A piece leaves the list only after it is unpacked. `Inspector` catches no error, so a shard never outlives one.
A look also no longer advances the merge of an object that is waiting for its shared arrays.
As a net, an inbox that is empty must have served all that came, which is checked when it empties and at each checkpoint.
An object that is left with requests of the wiring's, or with sorted ones, would be reported as waiting.

**Test.** `AuditedEndTest.lookingAtQueuesNeedsNoMemoryAndLosesNoRequest`, and `requestsThatVanishFromAQueueFailTheRun` for the net.

**Cost.** A look still allocates a little for each object. On a heap that is quite full, that now counts as the run's lack of memory, as any other allocation would.
