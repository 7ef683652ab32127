# A sweep that had been accepted filled the ledger, and the cluster stayed down

**Found by** a tester of the operator's tools.

**How it showed.** Fourteen runs of 100,000 results were accepted while the ledger was small. The voters' heaps of 128 MiB were full at 885,000 results, and even after a restart no run could be deleted.

**Cause.** Only a submission was held to the limit. Neither the queue nor the saving of results was, and the records of a queued run's shards were not counted.

**Fix.** No queued run begins once the runs take two fifths of the leader's heap, and no result is saved beyond half. The runs wait, say why, and go on once some have been deleted.
The queue's limit is above the third at which submissions are refused. Otherwise a sweep that was accepted up to that third could never begin, and would leave nothing to delete.
We did not fail the waiting runs, since larger heaps or a deletion let them end.

**Test.** `FullLedgerTest` and `LedgerLimitTest.queuedRunsBeginAndResultsAreSavedUpToHigherLimits`.

**Cost.** A run whose results alone need over half of the leader's heap now waits, where it might have just fitted. The leader counts twice a second, so runs overshoot by that much.
