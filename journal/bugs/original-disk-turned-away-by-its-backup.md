# A disk was turned away by its own backup

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** A node's backup was started on a new machine. When the original returned, with the only copies of a later run,
it was turned away and told to take an empty folder.

**Cause.** Of two nodes on one folder's identity, the second to start was taken for the copy, whatever they held.

**Fix.** The second joins as a new disk if its index knows more than the ledger, if it has a copy of a run's blob that the other lacks, if either
can't be told, or if a recovery is under way. It stops, sets its seats aside as for a later era, takes a new identity and starts again. The seats go first, so a crash in between
only repeats this. To the group that is a voter with an empty disk, and only a leader that has just been confirmed asks for it.
A copy that holds nothing more is still turned away.

A neighbour: a removed disk that knows more than the cluster was also told to take an empty folder. It is now told to keep it.

**Test.** `RecoverCommandTest.aDiskJoinsBesideItsOwnOlderBackup` and `aDiskThatReturnsBesideItsBackupBringsItsResultsAsANewOne`, which no longer
follows the old advice by hand. `CopiedFolderTest.aCopyThatHasTheLastCopiesOfResultsJoinsAsANewDisk` has the case in which the ledger knows the run.

**Cost.** One more kind of reply. Both disks are listed before a copy is turned away.
