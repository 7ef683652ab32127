# A recovery did not ask the running node for which the group had halted

**Found by** a tester of the promises.

**How it showed.** Three founders went back to a backup, with their cluster's folders, and a fourth node that had joined since halted their group. `idem cluster recover`, with no address, exited with 0 and left out that node's run.
`status` then warned of it, and a second recovery added it.

**Cause.** A recovery asks the members that each disk knows of. That node had never been admitted, and its address went only into the message about the halt.

**Fix.** A seat's files also name the node for which its group halted. The leader adds any others that it has kept out for that reason, since the ledger names only the first.

**Test.** `StrandedResultsTest.aRecoveryFindsTheDisksThatHaltedTheGroupThoughNobodyNamesThem`, which fails without the fix.

**Cost.** None.
