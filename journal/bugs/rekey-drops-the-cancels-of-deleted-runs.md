# A rekey drops the witness's cancels of deleted runs

**Found by.** A tester of the roles, soon after [the witness had come to be signed](../signed-holds.md).

**How it showed.** A run was cancelled and deleted, and the cluster got a new key. It was then restored from a backup in which that run was running. After the recovery the run started again. No result is lost.

**Cause.** Nobody believes a record that the old key has signed, so the next command replaces it with what the ledger has. The ledger no longer has a deleted run's cancel.

By reading, a `serve` or a dashboard that lives through a rekey keeps the old key (`ArchiveWitness.signed`), and replaces others' records in the same way.

**Open,** as a case of `recovery-forgets-holds-and-cancels`. No fix has been tried. The leader could take such cancels unsigned, as it does at its first signing, but then any reader could have it sign a cancel of any run that the ledger lacks.
It would be safe for `rekey` itself to check the record with the old key, and sign it with the new one, since the owner's folder then has both.

**Test.** `ForgedWitnessTest.aNewKeyKeepsTheCancelOfARunThatHasBeenDeleted`, which is expected to fail.
