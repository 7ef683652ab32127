# A run that fits no heap stays queued beside a large one

**Fixed, by giving up one of the two rules below.** [The scheduler](../one-scheduler.md) tries such a run alone. The neighbour is suspended at a checkpoint, so it loses up to 20 s and no work. What follows is why the queue before it could not.

**Found by** those who [built the queue](../run-queue.md).

**How it shows.** A run that keeps filling heaps, beside an earlier one that holds 40% of them, is not tried again. It fails only once that one has ended.

**Why it stays.** Take a second run that allocates in the same way, but stops at half a heap. Each is stopped when it holds about 35%, so nothing that a node can see tells them apart. The second would fit once its neighbour
had ended, and so must not fail. Only a trial with the heaps to itself could tell. That would send the earlier run back to its checkpoint and to the queue, for every sound run that is merely too large to share, and an
earlier run is promised precedence.

**The attempt.** `AdmissionPolicy` was made to queue all running runs, and admit the stopped one alone. If that waited for a second or third stop it never happened, since a stopped run is not let in again beside a
heap that is over a third full. After the first stop it made the test pass. But in the same simulated cluster a sound run, which only could not share, then took the earlier run off the nodes for 4 s, and back to its checkpoint.
`AdmissionPolicyTest` forbids such an eviction.

**No fix keeps both rules,** by this reasoning. Take two programs that do the same until each has filled the room beside the neighbour. One then stops growing, and the other never does. Every node sees the same of both for as long as
the neighbour holds its memory, so any policy treats them alike. To fail them breaks the promise that a run which fits does not fail beside others. To take the neighbour off the nodes is the attempt above. So both wait, as any run does that has no room.

**Test.** `QueueTest.soDoesOneBesideARunThatHoldsMuch`.
