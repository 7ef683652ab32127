# A keyed run of 0.3.0 can't be retried once a run that it read is deleted

**Found by.** A review of [the fix for later runs](key-retry-with-set-after-a-deletion.md), which had left this to the manual.

**How it shows.** The same command exits with 2, as it did in 0.3.0. The error now names the keyed run, and the `idem wait` that fetches it.

**Cause.** The record has the hash of each input file and the identities of the runs that were read, but not which files came from those.
Take two first submissions. One read a run with the results `a` and `b`. The other read a run with only `a`, and a folder with `b`. They leave the same record once that run is deleted.
A retry with no folder must go on in the first case, and be refused in the second.

**What was tried.** Taking every missing file from the record was built, and [answered for other input](key-answers-for-other-input-after-a-deletion.md). Two more ways were only weighed.

| way | why it is no fix |
| --- | --- |
| Ask the archive for the deleted run's results. | It needs an archive that has the run. |
| Complete the record when the data folder is imported, or when the run is deleted. | The run may have gone before the upgrade. The input's hashes are also in a blob, which neither the importer nor the ledger can fetch. |

A refusal that names the run does less harm than another input's results.

**Open** under this page's name. `DeletedMeanwhileTest.aRetryOfARunThatAnEarlierVersionSubmittedGoesOnToo` is expected to fail.
