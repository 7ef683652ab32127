# A fenced-off owner was told that its results were saved

**Found by** an independent review.

**How it showed.** A run finished with the reference's receipt, and some of its results were missing for good.

**Cause.** The coordinator answered `Saved` for any applied `Save`, also one that had no effect. The old owner dropped the results, and its successor started from an interim checkpoint that it took after that.

**Fix.** `SaveReceipts` answers only if the run's state has those names with those hashes. And the end is audited: each shard's checkpoint
has the count and a sum of SHA-256 hashes of the names and bytes that its objects published (`Publications`), and a run fails unless the saved
results have the same. The search for the end also starts afresh if an epoch that it has counted was never committed; that was only found by reading.

**Test.** `SavingTest.anOwnerThatIsFencedOffIsNotToldSo`, and `AuditedEndTest.resultsThatAreNeverSavedFailTheRun` for the audit. `Mishaps` has slow single wires.

**Cost.** Each result is hashed once more, on its shard's thread; not measured. Checkpoints and hosts' reports have two more numbers. No lasting format changes.
