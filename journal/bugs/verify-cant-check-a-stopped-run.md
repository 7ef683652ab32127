# `verify` failed, or never ended, on a run that was stopped

**Found by.** An independent review.

**How it showed.** For a run that had overflowed its stack it exited with 1, and for one that was cancelled in an endless loop it
hung.

**Cause.** It ran the reference to its end before it compared anything.

**Fix.** For a manifest without a receipt, the reference is stopped once it has published every recorded name. The verdict is then
`incomplete`, never `identical`. It [takes `--allow-incomplete`](verify-passes-withheld-results.md) not to exit with 1, since one with results withheld looks the same, and
a record with no result at all always does. An object that overflows its stack
[stops alone](verify-fills-the-heap-with-late-allocation.md).

**Test.** `TrueRecordsTest.theSavedResultsOfARunThatWasStoppedByAnErrorAreConfirmed` and
`aRecordFromWhichEveryResultIsWithheldIsNotConfirmed`. `VerifyCommandTest` expects the new word.

**Cost.** With `--json`, `identical` is false for an incomplete record, and there is no `receipt`.
