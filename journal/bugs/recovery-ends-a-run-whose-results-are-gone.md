# A recovery ended a run that would have computed its lost results again

**Found by** a tester of the operator's tools.

**How it showed.** Five disks of six were restored from a backup in which a run was running, and the run went on. The sixth knew that it had finished, and started late. The next recovery made the run `finished`, with 2,752 results `on none of these disks`. Left alone, it would have computed them again.

**Cause.** Every index names all results, but a disk has copies of only some. A recovery gives the ledger all that is confirmed, and the end, whether or not it found the bytes.

**Fix.** If the run had finished, and some of its results or its outcome have no copy, the ledger takes the names and hashes but not the end. The run goes on, and a result that it publishes again is compared with its hash and takes the new holders.
`RunRecord.recomputing` notes that the end is known, so the disk that knows it is not ahead, and neither reads nor drains are refused meanwhile. A run that was cancelled or had failed still stops, since nobody wants it to go on.

That left out [the results from before the restored checkpoint](result-before-the-checkpoint-is-not-recomputed.md).

**Test.** `TrueRecoveryTest.aRunIsLeftToComputeTheResultsOfWhichNoCopyIsLeft`, and `DurabilityTest.aRestoredRunComputesAgainTheResultsOfWhichOnlyTheHashesAreLeft`, which follows such a run to its end.
