# A disk is turned away by its own backup (open in part)

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** A node's backup was started on a new machine. When the original returned, with the only copies of a later run,
it was turned away and told to take an empty folder. **It is still turned away;** only the advice has changed. If the recovery kept the control group, the original now
halts that first, and by reading one of the two is turned away in the next recovery.

**Cause.** Of two nodes on one folder's identity, the second to start is taken for the copy, whatever they hold.

**Fix.** The message no longer advises emptying the folder. It says which three files to delete, so that the node joins as a new
disk with its index and its results, which a recovery then adds. The node does not do that by itself, since it would also have to
give up its seat safely.

**Test.** `RecoverCommandTest.aDiskJoinsBesideItsOwnOlderBackup` is expected to fail.
`aDiskThatItsBackupTurnsAwayBringsItsResultsAsANewOne` follows the advice, and gets the run back.

**Cost.** None.
