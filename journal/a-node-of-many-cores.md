# A node of many cores

**The problem.** With AVX-512, `evening` took 33 s on one node of 32 cores and 25.8 on eight nodes of four, against 19 for Pekko's vectors. The one node kept only about 20 cores busy.

**Method.** A temporary probe added up, for each shard and tenth of a second, the wall time of each part of a turn: mail, objects, tasks, and sending. We set that beside a profile of CPU time.
The quiet machine has no AVX-512, so it got 2,400 samples. Those cost it about what 10,000 do with AVX-512, and give the same lookahead.

## What it was
Sending took **248 to 296 s of the workers' wall time, and 16 s of their CPU time.** Only 14 workers were in a turn at all, though there were always more turns than workers. So they were asleep in a lock.

1. **Every waiting turn ended every worker's slice of tasks,** after 0.2 ms. Each of those shards then had a policy or two to run, which sent a tiny batch to a book's shard, which needed a turn. That feeds itself, the faster the more workers there are.
2. **Each turn took two locks of the whole node, several times each:** the shard scheduler's monitor, and that of the pool's `PriorityBlockingQueue`, which takes it even to tell its size. That lock hardly spins. Its sleepers are woken one at a time, and on a VM
   that takes far longer than the lock is held.

Now both locks spin first (`SpinningLock`), the pool's queue tells its size without one (`WorkQueue`), and a busy node's worker stays with its tasks for 0.2 ms times the node's cores, or a slice at most. Some worker still comes free as often as on one core.
