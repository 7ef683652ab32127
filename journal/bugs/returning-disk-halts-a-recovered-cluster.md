# After a restore and its recovery, a disk that returned halted the working cluster

**Found by** a tester of the control group. It came with [the halt at a fork](old-disk-revives-an-old-group.md).

**How it showed.** The voters were restored from a backup, and `idem cluster recover` kept their group. A node that had been down came back, the group halted, and the
recovery that this called for failed a running run.

**Cause.** A recovery that keeps the group stays in its era, so nothing recorded that the operator had dealt with the fork.

**Fix.** The ledger and each mark note where the latest recovery ended. If the leader's history has been recovered since it parted from the mark's, the node keeps its seats' runs
in its index, sets the seats aside, and joins. A fork after that recovery still halts the group. A disk that has been removed is turned away without a halt.
The test also showed that a client which lived through the restore threw once a node's number was given again. It now forgets the nodes that it knew.

**Test.** `SecondHistoryTest.aDiskThatMissedTheRecoveryAfterARestoreJoinsAndInterruptsNothing`, and `ReturningDiskTest` for a disk with no seat.

**Cost.** Two more numbers in the ledger, in views and in the mark, and a new reply.

The tester's script now exits with 2, since its fourth node votes, and [the mark of that growth](two-old-founders-of-a-grown-cluster.md) keeps the restored three closed.
It exits with 0 when that node shares a machine, and so has no seat:

    -c = Cluster(3)
    +c = Cluster(3, hosts=[0, 1, 2, 0])
