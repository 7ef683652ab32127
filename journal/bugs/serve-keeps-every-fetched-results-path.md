# A client leaked heap for each result that it fetched

**Found by** a tester of the clients.

**How it showed.** A Python client with a heap of 96 MiB fetched a run of 10,000 small results again and again. The 45th fetch failed with a raw `JSONDecodeError`.

**Cause.** Each draft's path went to `deleteOnExit`, whose list never shrinks. When the heap then ran out as a line was handed on, that line stayed in its buffer, and the error's was added to it.

**Fix.** `DraftFile` keeps only the open drafts, for one shutdown hook. `LineStream` drops a line that it could not hand on.

**Tests.** `DraftLockTest.aProcessKeepsNothingOfClosedDraftsAndDeletesAnOpenOneAsItExits`, and `LineStreamTest`.

**Cost.** None.
