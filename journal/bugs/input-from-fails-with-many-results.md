# A wiring that opened very many files timed out

**Found by.** A tester of the store.

**How it showed.** `--input-from` a run with 60,000 small results exited with 2, and blamed an endless loop.

**Cause.** Each `file` and `has` copied and searched the list of all files. Behind that, a submission had to fit in one entry of the log.

**Fix.** `WiringInput` lists the files once, and keeps an index of them. A large submission is committed in pieces, up to 64 MiB.

**Test.** `ManyInputFilesTest`, and `OddRequestsTest.aSubmissionThatNamesMoreChunksThanOneEntryHoldsIsAccepted`.

**Cost.** None.
