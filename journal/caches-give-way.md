# Caches give way

## The problem

A tester of reuse showed three runs that failed for memory which only a cache had taken: [the ends of tapes](bugs/plain-run-fails-for-the-memory-of-its-tapes.md),
[requests fed from tapes](bugs/reuse-fails-for-memory-where-scratch-succeeds.md), and [remembered replies](bugs/reused-tasks-all-arrive-at-once-and-fail-the-run.md).
Each bound that there was counted packed bytes, or one object, or work done. The tester listed four more places from reading.

## The design

No bound can promise that a run with reuse takes no more than one from scratch, since that depends on how fast its tasks are. So there are two layers.

1. Each user of the heap keeps to a bound that makes the usual cases fit.
2. A host that has used any of this reports it as a strain when its heap fills. [The table](one-decision-that-a-run-does-not-fit.md) then has the run go on, and that node's `CacheRoom` is withdrawn.
   A smaller plan that still fills a heap gives way to the whole one.

| what | bound |
| --- | --- |
| The ends of tapes that are being recorded | A 16th of the heap for a host. Tapes in their first piece may take three quarters of that, so that a crowd of them leaves the long ones room. The guard has all of them dropped before it stops any run. |
| Requests that are fed | A batch counts unpacked words, and is written just before its object's turn. Before, each object of a shard was fed before any served. |
| The array into which an entry is unpacked | One for a shard, where each reader had kept its own until the end. |
| Reading ahead | The same 16th, divided among the host's readers, but at least one piece each. |
| Remembered replies | They stay packed, and a window of a 256th of the heap is unpacked when the reader awaits the oldest, when the tasks crowd the shard, or every 100 ms while no object is awake. No more are fetched while a window of packed ones waits, but for those that are awaited. |
| The copies that storing a large reply takes | Only the second layer. |
| A `Selective` object that now serves in another order | Only the second layer, beyond the limit that it had. |

## Options that lost

These were weighed by reasoning, and not built.

- **Count each reply until it is read.** A future may be dropped unread, or be sent elsewhere, so the count would never fall, and a read would cost a further branch.
- **Compute the tasks whose replies find no room.** That is exactly a run from scratch, but a program that keeps all its results would lose its reuse.
- **Unpack all that waits whenever the shard is idle.** A reader that waits a moment for credit would get everything.
- **Let unread replies come at the pace at which they were once computed.** A few long tasks that nobody reads would hold up the end of the run for as long as they took on one node.
- **Start from the beginning without reuse.** A checkpoint keeps the argument of a task that nobody has awaited, where that is much smaller than its result, so the last one is enough.

## Cost

A run with very many objects on small heaps keeps fewer tapes, so a what-if on it skips fewer objects. Replies that nobody ever reads come at a 25th of the heap each second, for each shard.
A node on which a run has once filled the heap reuses nothing more for that attempt.

`bench/reuse/run deals 2 --seed 1` ran on four cores of a busy machine, once for each build, so these show only that nothing large was lost.

| core-seconds | 0.3.0 | with these bounds |
| --- | --- | --- |
| From scratch | 161 | 158, and 169 in a second cluster |
| One deal's terms, the median of five | 9.4 | 11.3 |
| One deal inserted | not measured | 22.3 and 14.5 |

The edits took 2.4 to 5.2 s before, and 3.3 to 5.3 s after. Whether the fifth more of CPU is real was not settled.
