# Before the first result, and after the last

**Problem.** `night` had its first result after about 6 s, against a target of 3, and `million` after 16, against 12. `submit hello` took 1.2 s, against 0.5.
`tree`, `stencil` and `fanout` had lost about 1.7 s since `bc2a405`. Twice a client had not exited long after its last result.

We had some forty methods of the client and the nodes print the time, in a copy of the jars. `submit --timings` keeps the main stages.

## What was changed
Each gain is from single runs on four cores of a busy machine.

| wait | remedy | gain by itself |
| --- | --- | --- |
| With over 120 GiB of memory, `submit` had no cache of classes, not even the JDK's. The launcher's `InitialRAMPercentage` made the JVM give up compressed references, and its warning was switched off. | The launcher asks for them. | `hello` to its end: 1.8 s to 1.1. A small `catloss` until accepted: 2.6 to 1.35. Smaller machines gain nothing. |
| Only a leader's first plan found a process ready to check it. | The process stays, unless it has refused code or its heap has passed 128 MiB. | The check of `hello` in a new process took 0.43 s. |
| A new leader started that process 2 s after the last join, and `idem run` sent no code ahead. | It starts during the joins, and every submission sends its code before it packs. | Not timed alone. |
| The client's cache was recorded on a program with no input. | It is also recorded on `catloss`. | The check and wiring of `night`: 1.28 s to 1.17, in medians of seven. |
| Half of the main job's wiring only read the events, to refuse bad ones. | `Wiring.validate` does that on another core. | `million`'s wiring: about 6 s to 4.2. |
| `million`'s 78 MB of packs left only after the last image was written. | Each leaves when it is full. | None that loopback could show. It is kept by reasoning alone. |

Tasks in the wiring would have been more general than `validate`. But they need a way to wait, and their exceptions lose their type. A check that works on a copy and returns nothing can't change the graph.

## Together
These are seconds for a whole `submit --detach`, on a VM of 32 cores and 128 GiB. The client had eight cores, and three new nodes had the rest. `0fc815ae` and the new build took turns, both trained.
The host was short of cores in the first round of the old build. The runs were not followed to their ends, so no bytes were compared here.

| | `0fc815ae` | now |
| --- | --- | --- |
| `hello`, the cluster's third run | 1.77, 1.13, 1.15 | 0.75, 0.71, 0.84 |
| `ring` after that, a new program | 2.21, 1.62, 1.64 | 0.85, 0.91, 0.93 |
| `night`, cut for 499 cores, with a heap at which both use their cache | 3.29, 2.26, 2.17 | 1.97, 1.76, 1.94 |
| `million`, cut for 512 cores, with 4 GiB | 13.0, 10.1, 9.6 | 6.7, 7.0, 6.8 |

| the stage ends, in the median | `night` | `million` |
| --- | --- | --- |
| the options are read | 0.37 | 0.37 |
| the code is checked | 0.76 | 0.80 |
| the objects are wired | 1.36 | 4.24 |
| the run is accepted | 1.75 | 6.48 |

On separate machines, the first result had come 2.1 to 2.8 s after `night` was accepted, and 3.2 s after `million` was. So we expect `million` to meet its target, and `night` to miss by a second or more. `hello` misses.

## On separate machines
**Question.** A client sends five copies of the input over its one link. At 300 MB/s that would be 7.5 s of the 13 in which `million` was accepted, and 0.7 s of `night`'s 2 to 4.
Loopback can't show that. Does the acceptance wait for the input or for the wiring, and is it sooner if the disks pass the copies on?

**Our guess was wrong.** This was before `validate`. Commit `01a5b8b2` has the design that lost, and `4a02a2bd` its tests.

| seconds, in two runs each | wired | input stored | accepted |
| --- | --- | --- | --- |
| `million` on 8 machines of 8 cores, every copy from the client | 6.2, 7.7 | by then | 9.4, 10.5 |
| the same, passed on by the disks | 9.0, 7.8 | by then | 12.9, 10.6 |
| `night` on 32 machines of one core, every copy from the client | 1.6, 1.9 | 2.35, by then | 2.7, 2.5 |
| the same, passed on by the disks | 1.8, 1.5 | 2.3, 2.5 | 2.5, 2.8 |

So `night` does wait for its input, though not for the client's link. We suppose that the voters' single cores set that pace, and so `validate` may gain it little there.

## The small programs
Their loss is no longer at the start. These are on the same kind of VM, with eight new nodes and no caches. The bytes were the same in all runs.

| | accepted at `bc2a405` | accepted now | `seconds` at `bc2a405` | `seconds` now |
| --- | --- | --- | --- | --- |
| `tree` | 1.5, 1.4, 1.4 | 1.6, 1.7, 1.7 | 3.3, 2.7, 2.5 | 4.0, 4.3, 4.3 |
| `stencil` | 1.8, 1.7, 1.6 | 1.9, 1.9, 1.8 | 4.3, 4.1, 3.7 | 6.3, 6.4, 5.8 |
| `fanout` | 2.2, 2.0, 1.9 | 2.1, 2.0, 1.8 | 2.4, 2.1, 2.1 | 3.2, 3.1, 3.0 |

`tree`'s path of 3.1 s waits 1.9 s for cores. `stencil`'s 5 s have 1.5 of objects running and 1.7 of hops. In one local run a stored result of `fanout` was reported 0.45 s late, while its shard took a checkpoint.
We did not find what has made these slower.

## The end
A run is over after three whole epochs in a row that show the same counts, and any change of owners begins that count again. Then the outcome is gathered.
On 200 machines that took 1.5 to 2.7 s after the last result. On 499 it took 6.4 s with no fault injected, and 11 and 13 s under faults. `million` took 26 s under faults.
So the client that was stopped 8 s after its last result had probably not hung. Its faults went on, and each began the count again.

The placer did so too. It took an idle run for one that waits for the network, and moved shards between two of those epochs if they were slow enough. It no longer does (`EndingTest`).
That may be why a `transpose` had not ended after 50 s, but we could not repeat that: a smaller one ended in 1.9 s.

Finding the end without storing checkpoints would take most of this away. It was not built.

## What gained nothing
| option | result |
| --- | --- |
| Raising the class versions of picocli and ASM, which are too old for the cache | 0.06 s, which does not repay altering libraries. |
| Huge pages for the client | Slower: 1.57 s against 1.28. |
| A full heap from the start, or the parallel collector, for `million`'s client | Pauses of 1.1 and 1.7 s, against 0.9 to 1.1. |
| A warm-up whose kernel has a counted inner loop | A real kernel still took 0.2 s to compile, on a core that it shares. |
| On one core, waiting for the kernel instead of running the scalar loop | It was ready after 0.13 s, not 0.2. But the first result came after 0.78, 0.72 and 0.74 s, against 0.73, 0.57 and 0.75. |
| No warm-up, or voters that begin theirs at once | `tree` took 4.2, 4.4 and 3.8 s, and 4.5, 4.1 and 4.0, against 4.3, 3.8 and 3.7. |

Sending the checked classes to all nodes during the wiring was not built. Loading them and compiling the kernels would be about 0.3 s sooner.

## Under faults
Three clients made 33 submissions, of which six were racy or had bad input. Meanwhile the checking process was killed 14 times and stopped twice, and the leader was killed twice.
Every exit code, byte and receipt was the reference's. The slowest submission took 20 s.
