# After a restore, `remove` retired a stopped disk with the only copies of a run

**Found by** a tester of restores and removals.

**How it showed.** The voters were restored and recovered while a sixth node was down, which had the only copies of a later run. Removing it needed no `--lost`.

**Cause.** [An earlier fix](remove-of-a-stopped-disk-forgets-its-runs.md) doubted stopped disks only in a later era, but a recovery may keep the group and its era.
A restored roster could also call a disk settled that had since saved more.

**Fix.** Any recovery puts stopped disks in doubt, and its end opens every settled account again. A restore that nobody recovers is still not noticed until a later disk is met.

**Test.** `LeavingDisksTest.aStoppedDiskThatARecoveryDidNotSeeStaysThoughTheGroupWasKept`.

**Cost.** A node that has been dead since before a recovery needs `--lost`. Each recovery costs one more entry for each live node.
