# A retry is refused if `--set` changes a deleted run's settings

**Found by.** A tester of the fixes for S3 and keys.

**How it showed.** The same keyed command exited with 2, once the run that had published its `settings.csv` was deleted.

**Cause.** `--set` then makes a `settings.csv` of its own, which is not the one that was recorded.

**Open,** and not yet attempted. The retry should compare the `--set` options, and take the file from the record. Leaving the file out of the comparison would [let other input through](key-answers-for-other-input-after-a-deletion.md).

**Test.** `DeletedMeanwhileTest` has a case that is expected to fail.
