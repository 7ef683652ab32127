# A run that one recovery could not start stayed failed, though a second found its start

**Found by** a tester of the operator's tools.

**How it showed.** A first recovery had no voter's disk, and listed a run as failed. The voters returned, and a second recovery left it so.

**Cause.** The ledger put a run back in the queue only if it had no record of it. And the new group's log had the run as stopped, which outweighed the start in the older logs.

**Fix.** A run that was cut short says nothing of its start (`RunStarts.in`), and `Ledger.reviving` queues it with its confirmed results. A twin that was cut short would fail it at once, so that record goes in the same entry, and the recovery adds it again. A flag in the entry lets older logs replay as they did.

**Test.** `DiskInventoryTest.aRunThatOneRecoveryCouldNotStartIsQueuedWithItsTwinByTheNext`.

**Cost.** A run that was listed as failed may run again, until it is cancelled or deleted.
