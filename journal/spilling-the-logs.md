# Spilling the logs, and what sets the length of an epoch

**Problem.** [At a million objects](million-profile.md), checkpoints cost 120 of 368 ns a request, and 43% of the critical path waited for a commit to free the logs.
A checkpoint's size hardly depends on how long its epoch was, and the logs' room in the heap set that length.

**Decision.** Full pages of the logs go to unsynced files on the node's own disk. The cadence follows what checkpoints cost and how often nodes are lost.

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
  So each shard counts what it has been sent (`Inflow`), and its node asks for a commit before a survivor's share would be an eighth of a heap. If a replay fills a node all the same, the run is dealt out again, as before.
- **A checkpoint holds what is in flight,** and after a loss that can be a whole log. Such a checkpoint is declined. By then the receiver is taking the log in, so a later one is small.
- **Large values overrun any credit,** so only the limit held their senders back. With spills, the fullest node of a simulated `transpose` held 45.8 MB where 37.7 are safe. Stopping when queues were deep left 40.2,
  since the first burst comes before any queue does. So large batches stay in the heap.

A file that can't be read back is a log that is lost, so its node restarts, and is replayed like any other.

## The cadence
We first priced a checkpoint by the time from its call to its commit, times the busiest node's load. Slow links and disks then made cheap checkpoints look dear, and two simulated runs showed it.
The price is now four times the snapshots' time, which is about the ratio in the profiles of `million-short` (120 to 31) and `flood`. It is capped at 50 ns a byte, since a first snapshot runs cold code.

Young's formula alone would give a calm run intervals of a minute, and its first loss a wait as long. So it only shortens the interval, once losses have been seen.
The 6 s of a run with dedicated hubs [were measured](what-a-hop-waits-for.md#second-series), and stay.

## Measured
`bench/run flood --seed 1 --nodes 4` ran in turn on a quiet machine of 32 cores without AVX-512, with heaps of 8 GiB. Every byte was right.

| | seconds | core-seconds | checkpoints' GB | GB written to the disk | GB spilled |
| --- | --- | --- | --- | --- | --- |
| `f288aed0` | 32.0 on a fresh machine, 25.3 | 676, 581 | 2.1, 1.8 | 6.6, 5.6 | |
| `cc31e5dd` | 26.2, 25.0 | 600, 582 | 1.1, 1.1 | 3.6, 3.4 | 17.4, 16.4 |

**That is no gain in time or CPU.** With heaps so large, spilling cost `flood` about what the checkpoints saved. The spills did stay off the disk.
