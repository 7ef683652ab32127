# A run that version 0.2.0 held, released and deleted comes back held

**Open.** **Found by** a tester of the holds. It came with [the fix that lets a hold outlast a tombstone](old-tombstone-beats-a-hold.md), whose bug lost data and was worse.

**How it shows.** A voter is down while version 0.2.0 releases and deletes a run. This build recovers the cluster from that voter, and the others return. The run stays, held.

**Cause.** A tombstone of version 0.2.0 names no released holds, so the stale hold counts as unknown to the deletion.

**Why it stays, by reasoning.** The ledger gets the same record and the same tombstone if version 0.2.0 held the run after a recovery that had missed its deletion. Letting such a tombstone win would delete that held run.
Telling the two apart takes the generations of the hold and of the deletion, which neither record has. No fix was built. Releasing the hold again deletes the run.

**Test.** `DeletionsTest.aRunThatVersion020ReleasedAndDeletedStaysDeleted` is expected to fail.
