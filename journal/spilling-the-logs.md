# Spilling the logs, and what sets the length of an epoch

**Problem.** [At a million objects](million-profile.md), checkpoints cost 120 of 368 ns a request, and 43% of the critical path waited for a commit to free the logs.
A checkpoint's size hardly depends on how long its epoch was, and the logs' room in the heap set that length.

**Decision.** Full pages of the logs could go to unsynced files on the node's own disk, but that [lost](#with-and-without-spills), and was [removed](#removed). Merging shards take their checkpoints when their queues are short. The cadence follows what checkpoints cost and how often nodes are lost.

## Options

| option | for it | against it |
| --- | --- | --- |
| **Files, written in the background** | `dd` wrote new files to the kernel's cache at 0.22 ns a byte. The kernel knows how much memory is spare, and can take it back. | `flood` logs 10.6 bytes a request, so this costs it 3 to 5 ns. |
| One file, written over | 0.07 ns a byte | Dead pages stay dirty, so the kernel would write them out. The disk is scarcer than the cores. |
| Pages outside the heap | no copy | Nothing says how many are safe, and every reader of a batch takes an array. |
| Dropping logs, and rolling their senders back at a loss | free | It breaks the promise that only what failed rolls back. |
| Keeping no log between shards of one node | free, since they fail together | Only 27 to 32% of the bytes, and no shard could move until the next commit. |

Only the first was built.

## What else the heap's limit had bounded
The limit on logs had three more jobs, and each needed a rule of its own.

- **A replay arrives all at once,** whatever the credit. We looked for a way to pace it, and found none that is safe: a book that waits for replaying policies can't tell which of the survivors' claims it needs.
  So each shard counts what it has been sent (`Inflow`), and its node asks for a commit before a survivor's share would be a quarter of a heap, which is what the logs have left free. If a replay fills a node all the same, the run is dealt out again, as before.
- **A checkpoint holds what is in flight,** and after a loss that can be a whole log. Such a checkpoint is declined. By then the receiver is taking the log in, so a later one is small.
- **Large values overrun any credit,** so only the limit held their senders back. With spills, the fullest node of a simulated `transpose` held 45.8 MB where 37.7 are safe. Stopping when queues were deep left 40.2,
  since the first burst comes before any queue does. So large batches stay in the heap.

A file that can't be read back is a log that is lost, so its node restarts, and is replayed like any other.

## The cadence
We first priced a checkpoint by the time from its call to its commit, times the busiest node's load. Slow links and disks then made cheap checkpoints look dear, and two simulated runs showed it.
The price is now four times the snapshots' time, which is about the ratio in the profiles of `million-short` (120 to 31) and `flood`. It is capped at 50 ns a byte, since a first snapshot runs cold code.

Young's formula alone would give a calm run intervals of a minute, and its first loss a wait as long. So it only shortens the interval, once losses have been seen.
The 6 s of a run with dedicated hubs [were measured](what-a-hop-waits-for.md#second-series) on nodes of one core, and stay for those.

## Measured
`bench/run flood --seed 1 --nodes 4` ran in turn on a quiet machine of 32 cores without AVX-512, with heaps of 8 GiB. Every byte was right.

| | seconds | core-seconds | checkpoints' GB | GB written to the disk | GB spilled |
| --- | --- | --- | --- | --- | --- |
| `f288aed0` | 32.0 on a fresh machine, 25.3 | 676, 581 | 2.1, 1.8 | 6.6, 5.6 | |
| `cc31e5dd` | 26.2, 25.0 | 600, 582 | 1.1, 1.1 | 3.6, 3.4 | 17.4, 16.4 |

**That is no gain in time or CPU.** With heaps so large, spilling cost `flood` about what the checkpoints saved. The spills did stay off the disk.

## At a million objects
**The first version failed there.** At `cc31e5dd`, `million-short` on four nodes of 8 GiB had not ended after 200 s on the quiet machine, and had written 106 GB.
We then watched an eighth of its books, with their policies, on four nodes of 1 GiB. Each of these was a cause, or likely to be one:

- A shard spilled only after 16 MiB, and a node had 60 shards. That alone filled the room that deep queues leave. It is now 4 MiB.
- A node stopped spilling when it asked for a commit. It then stopped its objects, its books' queues grew, those took its room, and it asked again at once.
- The books share a few nodes, so an eighth of a heap was two periods of their inflow. Claims take as much room queued as logged, so the bound became a quarter.
  Local nodes also get their whole share of the machine's memory, where they had 8 GiB at most.
- Half of the room was kept for the wait for a commit, which the disk can now take.

**Checkpoints at a trough.** A book's queue rises until its slowest policy's mark comes, and then falls at once. [The stagger](staggered-checkpoints.md#what-was-tried) could wait only a second, since logs filled the heap meanwhile.
`QueueCycle` waits for up to two of the cycles that it has seen. A first version took any halving for a trough, but that is often one period served of two.
These are single runs of 16 periods of that eighth, on five cores of a busy machine, all with the same bytes:

| | checkpoints' MB | a checkpoint's MB for the books, in mid-run | sampled core-seconds |
| --- | --- | --- | --- |
| halvings, and an eighth of a heap for a replay | 2,375 | 136, 221, 298, 197 | 256 |
| all the remedies above, and no waiting | 1,703 | 218, 165, 257 | 213 |
| **those, and troughs** | 1,153 | 91, 141 | 199 |

What is left is mostly the policies, at 300 MB. Those that wait for an index hold a period's assessments in their own fields, where no count of queues shows them.
A period's data is always somewhere, so only a wave of checkpoints that follows it from regions to policies to books would store none of it.

## With and without spills
`867aa89e` is `ff78e098` without spills. They ran in turn on the quiet machine, on four nodes of 16 GiB. The first run was on a fresh machine. Each that ended had the right bytes.

| | spills | seconds | core-seconds | checkpoints' GB | GB written to the disk |
| --- | --- | --- | --- | --- | --- |
| `flood` | no | 30.8, 22.9 | 587, 504 | 1.3, 1.2 | 4.0, 3.7 |
| | yes | 23.8, 23.0 | 529, 511 | 1.1, 1.1 | 3.4, 3.5 |
| `million-short` | **no** | **124** | 2,750 | 16.3 | 49 |
| | yes | stopped at 175; 32 of 42 results at 160 | | | 98 |

**So spills are off.** Our guess was that unsynced files would stay in the kernel's cache. That holds about 10 GB, and this job logs over ten times as much.
What spills while a commit is under way is written out beside its checkpoints, and probably delays the very commit that would free it. Meanwhile checkpoints had shrunk from 4 GB to 0.9, by troughs and by
a policy that keeps no tasks, so three copies of one are now less than the logs of its epoch. We have not timed spills against none on real nodes with small heaps, or with disks of their own.

## Under faults, on 64 machines
`million` on 64 machines of 8 cores collapsed under the standard faults, with books' replays of 3 to 10 s. We had only its trace and one status, so the causes below are read from those.

- **Hardly any epoch committed.** The group, lost after 45 s, replayed from the period that had ended after 19. A fault came every 10 s, and stopped the run for about 5.
  The rest of 6 s began anew at each partial commit and with each leader, so calls came just before the next fault. That rest is now divided by a node's cores.
- **A replay's queues were stored.** The group's state is 2 MB, but it took 2.5 s to checkpoint and 5.5 s to fetch: its senders' logs had come at once, and 1.4 GB were queued.
  The next loss then cost more still. A restored shard with deep queues now waits, for up to 10 s, while they move.
- **The hubs could take no interims,** since their size was guessed from the last image, queues and all. A sink's guess now follows its queues, so it takes one at a trough.
- **Uploads were paced for machines of one core,** down to 256 KiB a round trip. We suspect that made commits slow. The least window now grows with the holder's cores.

None of these four remedies has been timed by itself.

## Removed
**`505b6631` is the last commit that has spills,** with their tests and the scenario `spoilt_spills`. They were off, had lost their only benchmark at scale, and put branches into the log, the seal and the throttle, all of which the work on speed must edit.
We never did time them with small heaps and a disk for each node, where they might win. Whoever tries again should start from [the limit's other jobs](#what-else-the-heaps-limit-had-bounded).

- `Log` is again the file that it was before `94811889`. `BatchIndex` went too, since an object for each batch costs less than the header that the batch is already charged for.
- `Inflow` stays, for the price of a move and the call after a loss. A checkpoint is still declined when the disks are full.
- A node that starts deletes `spill/` (`OldSpills`), as the old build did. That does not wait for an import, so one that is cut off leaves nothing behind.
- D66 is retired. Only `spoilt_spills` had checked D67, that no checkpoint outlasts its run, so it stays as `leftovers`, with its full, dead and hung disks twice each. It passed once, with seed 1.

**The default seeds mean what they did.** `Conditions.draw` drew for spills even where it dropped the result, and several callers go on with the same dice. So it still makes those draws.
We compared the hash of all events and packets before and after, for 420 schedules of twelve programs, on both simulators, with and without rented machines. All were equal.

**The three seeds in `TasksTest`** guard against requests for loans that starve a task. With both guards of `StarvedTaskTest` patched out, only the first of them still hung, and only with spills: the others had long been blunt.
So we searched 800 schedules without spills under those patches, and five hung. Three of those are now cases, beside the old seeds without their spills. They pass with the guards.
