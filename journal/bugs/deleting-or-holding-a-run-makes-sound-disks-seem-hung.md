# A hold or a deletion made sound disks seem hung

**Found by** a tester of the operator's tools.

**How it showed.** Three nodes with ample heaps kept 1.2 million small results. One run was held, and another deleted. Nodes left the cluster twice for a disk that "does not answer", and there was an election.

**Cause.** Any change of the tombstones, which carry the holds too, had every disk encode, write and sync its whole index under the lock that each save needs.

**Fix.** The draft is written outside the lock, and synced every 4 MiB, so that no other sync waits for much of it. Under the lock it only takes the last records, and is renamed.
A change that deletes no run of this disk starts no compaction, until such records are an eighth of the file.

Reading that code showed one more fault. `SyncedLength` went on remembering the old file's length after a replacement. So the new file's name was not synced unless the file was shorter, and a shorter one's length was not noted, so that a cut in it went unseen.

**Tests.** `CompactionTest.anAppendWaitsOnlyForWhatCameDuringTheLastSync`, `aPowerCutAtAnyStepKeepsAllThatWasSyncedAndEveryTombstone` and `aHoldThatComesMeanwhileSavesItsRun`, and `RecordFileTest.aFileThatWasWrittenAnewIsStillKnownToHaveBeenCut`.

**Cost.** None that was seen.
