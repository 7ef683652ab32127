# Three voters on one machine kept one copy of each result

**Found by** an independent review, with real processes.

**How it showed.** Three nodes were started with `idem node` on one host, each with a folder of its own. All three voted, but of a run's 17 blobs the folders had 13, 3 and 1.
The control group would have outlived the loss of any one folder, and the results in it would not. `cluster up` was not affected, since it gives each node a machine's name of its own.

**Cause.** `ReplicationPolicy` asked for a majority of the voters' machines. A group that is founded on one machine keeps all its seats there, and a majority of one machine is one copy.

**Fix.** While all nodes are on one machine, and several of them vote, each disk is a failure domain for copies. Seats are still placed by machine. If the folders share a disk, that takes up to five times the room, as with `cluster up`.

**Test.** `ReplicationPolicyTest.aGroupOnOneMachineSavesOnAMajorityOfItsDisks`. On the same three processes each folder then had all 17 blobs, and the results were fetched whole after one was deleted.
