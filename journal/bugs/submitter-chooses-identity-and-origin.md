# A submitter could take a deleted run's identity

**Found by** [an independent review of the roles](../exceeding-the-roles.md).

**How it showed.** The leader accepted any UUID as a new run's identity, unless it was among the last 256 deleted. Records that named the old run then led to the new one.

**Cause.** The client drew the identity, and the ledger must not grow with deleted runs.

**Fix.** An identity is now the hash of a secret, the number of the last run, and the count of deleted runs (`IdentitySeed`). A submitter or operator sends those, and the leader hashes them.
So taking another's identity needs a preimage, also for the runs of earlier builds. A client's own seed is refused while its identity is among the last 256 deleted, and after that for its age. Counts from the future are refused too.
Holders of a node's certificate are not checked, since they can write any run through a recovery.

**Test.** `OddRequestsTest.noClientChoosesItsRunsIdentity` failed without the fix. The open bug's case in `DeletionsTest` asked the ledger to refuse the entry, which would change how old logs replay. It now tries a seed after each of 300 deletions.

**Cost.** A submission asks for the status once more, and has one more field in the protocol. That of a submitter or operator is refused if over 256 runs, a newer one among them, are deleted during its upload, or if the cluster goes back to a backup meanwhile.

**Left.** What a run said of its jar and input was still its client's word, until [a node wired it again](submitter-is-not-sandboxed.md).
