# A recovery counted a corrupt copy as found

**Found by.** An independent review.

**How it showed.** The only copy of a result had been cut short. `idem cluster recover` said that every result was found, with and
without `--dry-run`.

**Cause.** An inventory listed the names of files.

**Fix.** After the inventories, each node reads back the blobs that any run names, a few hundred at a time (`Survivors`). A copy
that is corrupt or unreadable does not count. The report also names each index, seat or disk that could not be read whole.

**Test.** `TrueRecoveryTest.aResultWhoseOnlyCopyIsCorruptIsReportedAsMissing`, which fails without the fix.

**Cost.** A recovery reads every saved result on every disk, twice; a dry run does so once. It was not measured on large disks.
