# A node of many cores

**The problem.** With AVX-512, `evening` took 33 s on one node of 32 cores and 25.8 on eight nodes of four, against 19 for Pekko's vectors. The one node kept only about 20 cores busy.

**Method.** A temporary probe added up, for each shard and tenth of a second, the wall time of each part of a turn: mail, objects, tasks, and sending. We set that beside a profile of CPU time.
The quiet machine has no AVX-512, so it got 2,400 samples. Those cost it about what 10,000 do with AVX-512, and give the same lookahead.

## What it was
Sending took **248 to 296 s of the workers' wall time, and 16 s of their CPU time.** For most of the run only about 14 workers were in a turn at all, though there were more turns than workers. So they were asleep in a lock.

1. **Every waiting turn ended every worker's slice of tasks,** after 0.2 ms. Each of those shards then had a policy or two to run, which sent a tiny batch to a book's shard, which needed a turn. That feeds itself, the faster the more workers there are.
2. **Each turn took two locks of the whole node, several times each:** the shard scheduler's monitor, and that of the pool's `PriorityBlockingQueue`, which takes it even to tell its size. That lock hardly spins. Its sleepers are woken one at a time, and on a VM
   that takes far longer than the lock is held.

Now both locks spin first (`SpinningLock`), the pool's queue tells its size without one (`WorkQueue`), and a busy node's worker stays with its tasks for 0.2 ms times the node's cores, or a slice at most. Some worker still comes free as often as on one core.

Two smaller causes:
- **A shard's tasks had one core.** The heaviest of 64 shards has 3.2% of the samples, so it would have had to run without a break. Now a shard lends a slice of tasks to each idle worker (`TaskSharing`).
- **The JIT's thresholds were ten times the usual,** which suits a few cores. But all threads that run a method write to the same counters until it is optimized. From 16 cores on they are now the usual ones; only 32 were timed.

## What each change gained
`bench/run evening --nodes 1 --heap 30g --seed 1 --set samples=2400` on 32 virtual cores with AVX2, with the probe. The heap was touched beforehand unless the row says otherwise.
Each is **one run**, and the host grew quieter as they went, so the last column gives the core-seconds for which the VM waited for it. Differences of under 2 s show nothing.

| | seconds | turns, in thousands | sending, s | waited |
| --- | --- | --- | --- | --- |
| before, from the client's launch; with the heap untouched | 56.7; 54.3 | | 273; 248 | 601; 591 |
| only shared tasks, likewise, and under the profiler | 60.1 | | 296 | 648 |
| **everything** | **15.9** | 328 | 7.6 | 0.3 |
| everything but the thresholds | 18.8 | 320 | 9.8 | 11 |
| † everything | 20.7 | 281 | 11.7 | 81 |
| † with the heap untouched | 17.3 | 324 | 8.9 | 0.5 |
| † but every worker still makes way at once | 23.6 | 1,759 | 41.9 | 69 |
| † without shared tasks | 21.6 | 347 | 10.7 | 51 |

† These also started all compiler threads at once and let their queue grow longer, which gained nothing.

The first two rows are from another VM, whose waits include a minute of computing the right answer. That was cut off, so their bytes were not checked. All the others were right.
Without shared tasks, the heaviest shards ran on nearly alone for about 1.5 s at the end.

Shared tasks matter most to a program with few objects. One object that starts 11 s of tasks, and reads them in order, took these seconds for the whole of `idem run` on four cores of a busy machine:

| a task takes about | 6 µs | 40 µs | 1.4 ms | 0.3 s |
| --- | --- | --- | --- | --- |
| before | 18.2 | 17.2 | 16.7 | 15.1 |
| after | 17.6, since they are too short to share | 9.6 | 7.4 | 8.8 |

`rally`, `tree` and `stencil` took as long as before on one node of six cores, in three alternating runs each.

## Wrong guesses, and what was not kept
- **We first blamed the heaviest shard,** and built the sharing of tasks before we had seen 32 cores. By itself it gained nothing, since no worker seemed idle. Running 32 workers on six cores does not show the convoy.
- **Then we blamed the first touch of memory,** which this VM does at 1.5 to 3 GB/s however many threads try. It makes the pauses 1.5 to 3.1 s in all instead of 0.5 to 0.8, which is worth having but was not the cause.
- Tasks side by side need more memory than in turn, and a program that had always fitted ran out (`SharedTasksTest`). So loans are limited by what tasks have lately allocated. That counts garbage too, and misses a task that needs far more than those before it.
- Half as many shards (19.4 s), slices of 12 ms (18.1), running tasks of up to 0.5 ms in their caller's turn (18.8), and a young generation of 8 GiB (16.0) showed no gain beyond the noise.

## What is left
In a profile, sampling took 279 of the node's 396 core-seconds. The rest is about **550 ns a request,** against a target of 250: serving and the model 195, the JIT 107, checkpoints 86 and their disk 21, the collector 32, and tasks outside their kernel 46.
Nearly half of that last is scalar sampling until the kernel is compiled, which takes a new process a third of a second. Over 2 s pass before the run is accepted, and the books' last work leaves most cores idle for the last second.

`million` has too few samples to use tasks, so of all this only the locks can matter to it. We did not time it, nor Oasis's model, whose tasks are long.

`eagercatloss` took 0.58, 0.51 and 0.54 ns a sample with AVX-512, with the compiler unchanged, so the earlier 0.62 may have been the machine's load.
`axpy` still takes 2.6 times as long as with C2's vectors. A profile puts 56% of that in the machine code, and 16% in making a `MemorySegment` for each array. Even with a free entry it would take 1.4 times as long, so we left it.
