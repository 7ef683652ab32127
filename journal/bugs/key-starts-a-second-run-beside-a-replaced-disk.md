# A key starts a second run once the disk that knows the first has failed to mount

**Found by** a tester of [the fix for keys of forgotten runs](key-starts-a-second-run-beside-a-forgotten-one.md). It is still open.

**How it shows.** A recovery forgot a run with a key. A disk that knew the run returned, and the key was rightly refused. That disk's node then started on an empty folder, and the leader restarted.
In two tries of two, `submit --key` started another run with exit code 0, and `status` no longer warned.

**Cause.** Only the leader's memory has a disk's report of its runs. The ledger just says that the disk is ahead, and `RecoveryHandler.objectionTo` passes over one that has been replaced.

**Options.** These were judged by reading, and none was built.

- Refusing every new key while a replaced disk is ahead takes one line. But commands name a disk by its address, which now means its successor, so nobody could give it up. A disk that was truly wiped would bar all keys for good.
- Lifting that bar once the successor is removed would make an operator remove a sound node. A disk also counts as ahead if its index could not be read, so wiping a damaged one could bar keys in a cluster that has forgotten nothing.
- Recording the forgotten runs' keys in the ledger would bar only those. It needs a new entry, and a command that gives up a replaced disk. This is the one to build.

**Test.** `TrueRecoveryTest.norOnceThatDiskHasFailedToMount` is expected to fail.
