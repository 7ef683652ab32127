# A greedy run never failed beside a neighbour that had once been stopped

**Found by** CI, on a machine that was overloaded severalfold.

**How it showed.** `MemoryGuardTest.aGreedyRunFailsAlone` had not ended after 25 minutes. The run that fits no heap had been queued nine times, beside an endless one that holds nothing.

**Cause.** The node had once stopped the harmless run too, 0.4 s after the greedy one. From then on the leader took it for a run that might have filled the heap and let go again, and so never blamed the other.

**Fix.** Such a neighbour excuses only three more stops than it has had itself (`AdmissionPolicy`).

**Test.** `AdmissionPolicyTest.aNeighbourThatWasOnceStoppedDoesNotExcuseItForEver` fails without the fix. The first case showed only once, and was not staged again on real nodes.

**Cost.** A sound run could fail if it is stopped four times beside a neighbour that fills the heap each time, is never blamed, and holds nothing three seconds later.

**Not explained.** Why the harmless run was stopped. By reading, `MemoryGuard` waits for a stopped run's memory only if it chose that run by its trials. A wrong stop costs a restore.
The test's timeout did not end the wait either, since the internal client does not heed an interrupt while its leader keeps answering (`LeaderClient.isDoneWithin`).
