# `results --data` and `recover` said nothing of a damaged index

**Found by.** A tester of the store.

**How it showed.** With 90% of an index zeroed, `idem results --data` listed 2 of 230 results, gave no warning, and exited with 0.

**Cause.** `ResultIndex.read` passed on an error from the disk, but not records that failed their checksums or could not be decoded.

**Fix.** It reports both, so both commands say `could not read all of` the file. The exit code is as before.

**Test.** `ResultIndexTest.aReaderIsToldOfDamage`, which fails without the fix.

**Cost.** An index only grows, so the warning stays after the leader has sent the lost records again. A torn last record, and the gap that
marks an index that was lost, bring it too.
