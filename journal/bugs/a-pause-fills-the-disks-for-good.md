# One pause filled the disks for good

**Found by** a tester of the operator's tools.

**How it showed.** Four disks were mostly full of results, and one node was paused for 25 s. Repair copied its results to the other three until those were full. The node came back with all its copies, and every later run waited for room for ever.

**Cause.** Repair copies a result as soon as one of its holders is not live, and used a disk's last room for that. [Nothing drops](surplus-copies-are-never-dropped.md) the fourth copy afterwards.

**Fix.** A copy is a *stand-in* if two machines that stay are live and have the blob, and a third is on record that has not been removed or replaced, is not draining, and is not known to lack it. A disk takes a stand-in only if its free space, above the 32 MiB that it always keeps, will still be a third of what it then holds. So a quarter of its room stays free. The leader works that out from the ledger, so it does not matter what else the file system is used for.

A disk that declines fetches nothing, does not count as failing, and is still sent every other copy. It is sent no stand-in for 5 s. As soon as the absent holder is removed, replaced or drained, or a second one goes, the copy is no stand-in, and may use all the room.

**Test.** `RepairerTest.aDiskKeepsRoomWhileAHolderIsAwayButNotOnceThatIsGone`, which fails without the fix, and `aDiskGivesItsLastRoomToAResultWithOneLiveCopy`.

**Cost.** If all other disks are three quarters full, the results of a node that has died stay on two live machines until it is removed or replaced. A request for a copy has one more field, and there is one more answer. Nothing that is stored has changed.
