# What the fixes cost

An independent review of `1aa4a72` reproduced 124 bugs. Their fixes were made for correctness alone, and kept whatever they cost.
Each bug's entry gives its own cost. This is the sum.

## Speed

The first fixes showed no loss on the main job. `1aa4a72` and `1b136d4` were run in turn, three times each, on one otherwise idle VM of 32 cores, with
`bench/run WORK --nodes 8 --heap 2g --seed 1`. Every byte was right.

| work | | `1aa4a72` | `1b136d4` |
| --- | --- | --- | --- |
| `flood` | seconds | 36.4, 30.3, 29.9 | 30.6, 29.8, 28.0 |
| | core-seconds | 793, 708, 707 | 709, 699, 668 |
| | most MiB on a node | 1,635 | 1,703 |
| `medium` | seconds | 8.0, 8.1, 7.9 | 8.1, 8.2, 7.5 |
| | core-seconds | 194, 190, 188 | 193, 190, 176 |
| | most MiB on a node | 858 | 901 |

The host took less and less time away from the VM as the runs went on, so the differences show nothing.

The later fixes, of memory, replays and elections, did cost time. These are `5b89789` and `848b3c41`, timed in the same way. About 0.7 s of each difference is the leader's own check.

| work | | `5b89789` | `848b3c41` |
| --- | --- | --- | --- |
| `flood` | seconds | 29.1, 28.2, 28.1 | 30.6, 29.9, 31.3 |
| | core-seconds | 677, 669, 679 | 699, 714, 739 |
| | most MiB on a node | 1,838 | 1,792 |
| `medium` | seconds | 8.0, 7.4, 7.4 | 8.6, 8.6, 8.6 |
| | core-seconds | 186, 175, 173 | 183, 189, 187 |
| | most MiB on a node | 887 | 897 |

The fixes after those, with the lease, the wait for replays and more bounds on memory, showed no loss without faults. These are `1293f960` and `8e634fe2`. The host took
time from the VM, most of all in the first run.

| work | | `1293f960` | `8e634fe2` |
| --- | --- | --- | --- |
| `flood` | seconds | 43.2, 35.3, 34.8 | 35.6, 34.5, 32.5 |
| | core-seconds | 869, 790, 798 | 793, 791, 754 |
| | most MiB on a node | 1,828 | 1,762 |
| `medium` | seconds | 9.3, 9.1, 9.6 | 9.6, 9.4, 9.1 |
| | core-seconds | 202, 192, 208 | 210, 207, 195 |
| | most MiB on a node | 851 | 895 |

All the fixes together cost `flood` about 9% of its time, and `medium` about 7%, by the medians. These are `1aa4a72` and `e9113150`, which has the compiler's last settings, timed in the same way.
Every byte was right, and the worst runs are in the table.

| work | | `1aa4a72` | `e9113150` |
| --- | --- | --- | --- |
| `flood` | seconds | 28.0, 27.2, 27.2 | 31.6, 29.4, 29.6 |
| | core-seconds | 679, 650, 656 | 729, 691, 691 |
| | most MiB on a node | 1,722 | 1,757 |
| `medium` | seconds | 8.3, 7.8, 7.0 | 8.6, 8.3, 8.2 |
| | core-seconds | 190, 181, 167 | 179, 173, 174 |
| | most MiB on a node | 922 | 927 |

At `8e634fe2`, `bench/run transpose --nodes 4 --heap 2300m` gave the right bytes in 156 s, on a busy machine.

With the first fixes, one program did get slower, by about 14%. It has 64 objects with large maps, which share tables by futures, and is the one that showed
[a bug of moves](bugs/moved-object-waits-for-a-dropped-array.md). On three nodes, 100 rounds took 37.6, 45.8 and 40.8 s before, and 46.2, 46.6 and 46.9 s at `9eab601`.
Other programs, faults and separate machines were not timed.

These do more work than before:
- A checkpoint hashes its arrays with SHA-256, also those that did not change. Results, and futures' values from other shards, are hashed once more.
- The JVM no longer vectorizes loops unasked, since it got some of them wrong. More loops poll, and each poll reads one more field.
- The JVM does without escape analysis and some other passes, which [costs the main job's arithmetic up to a fifth](why-the-optimizing-compiler-stays.md).
- The leader asks a blob's holders before the ledger names it, which is one more round trip for each batch of results. A submission takes two more.
- A client syncs each result that it writes. A drain reads what the leaving disk holds on the other holders, and a recovery reads every result twice.
- The leader checks each new program again in a process of its own, which delays a submission by a second or two, and by ten or more with a large library.
- Counted loops poll once in 262,144 turns. Where queues are deep, commits come more often, and large checkpoints take turns.
- After a move or a recovery, [no shard saves a new result](bugs/replay-misleads-other-shards.md) until every replay has caught up. Faults that come faster than that stop all results meanwhile. This was not timed.
- Commits come more often where children hold much, or runs share a node. A very deep queue takes more stalls to be allowed.
- Tasks whose results have been sent on [go at the pace of the commits](bugs/task-results-fill-the-heap.md) while the backlog is full. A node repairs [large results one at a time](bugs/repair-runs-a-node-out-of-memory.md).

## Availability
- A disk whose write of a blob is over 5 s late takes its node out of the cluster until the write ends.
- After a restore from before a recovery, there is no leader until the next recovery.
- In a pair of voters, a copy of a silent one's folder takes its seat.
- A recovery that makes a new group first waits for 16 s, where it waited for 8. A voter rewrites a small file in memory for each call that it confirms.
- Starved voters stand for election up to 20 s later, and a node that dies in a deep overload is suspected up to a minute later.
- A recovery waits up to a minute more for starved voters to elect a leader. A lone voter's partner may take 10 s longer to remove.
- While nodes are away, a run for which the rest have no room waits.
- A client takes longer to give up on a leader that is still named.
- After a power cut, a group of four or five voters waits until there is a node at every voter's address, or for `idem cluster recover`.
- A cluster that meets a disk which knows more than its voters stops serving until it is recovered, and that ends its running runs.
- Voters that are all restored from before a node last joined them, or returned to them, need `idem cluster recover`.
- A lone voter grows only if it can write to the cluster's folder.
- A voter whose syncs or control thread hang for 5 s is out of the cluster until they end.
- A run whose checkpoint is on absent machines waits for them for 210 s, or for as long as it has run, where it waited 30 s.
- A drain or a removal waits while it would leave too few copies, or while a live disk knows something that the cluster has forgotten.
- Disks that are three quarters full [take no third copy](bugs/a-pause-fills-the-disks-for-good.md) in place of an absent node's until that is removed or replaced.
- While a node drains, results wait for two of the live machines that stay.
- In a cluster that has been recovered, removing a node that has not run since, or that stopped soon after it started, needs `--lost`.
- When a delay begins, seats [wait some seconds longer](bugs/overload-keeps-restarting-seats.md) before they lengthen their timeouts.
- A node keeps [an idle connection that it accepted](bugs/long-delay-keeps-the-cluster-unsettled.md) for a minute, unless the other end closes it.
- `submit` and `run` wait through an outage, and so wait for good if the cluster is gone.
- A cluster without TLS can't be reached through a tunnel.

## Formats and protocols
- Data folders have a format number. No node starts on a folder of `1aa4a72`. No saved result is lost by that: `idem results --data` reads such folders.
- Format 2 only adds to format 1, and a node takes such a folder over for good. Its unfinished runs fail, as under any other build, and keep their results.
- An index may hold records of stranded results, in the shape of format 2. An earlier build reads them as unconfirmed.
- Format 3 adds a file `histories` to format 2, and is taken over in the same way.
- Batches and checkpoints have new kinds of future and of pin, and an index may hold disputed results, all in the old shapes. Nodes have new requests for detours, histories, disputes and stalls.
- Nodes keep a memo and a lease in `/dev/shm`, and note the era and the voters in the cluster's folder.
- The ledger, its entries, images (`IMG2`), outcomes, indexes and most messages have changed. Nodes of the two builds could not work together before, either.
- A connection without TLS begins with a challenge.
- The cluster's folder holds more files, which record its known nodes and its growth. It and the data folders are for their owner only.

## What users see
- A run in which an object has halted is `failed`. `results --out` exits with 1 for a failed or cancelled run.
- So does `results --data --out` for a run whose end the folders don't show.
- While a disk knows more of a run than the cluster does, `results` exits with 1 for it.
- The dashboard's address has a secret part, which changes at each start. Only its metrics are served without it.
- A library's forbidden call halts its object, and can't be caught.
- The check refuses a few more methods of the JDK, and a shaded library must be named in the manifest's `Idem-Libraries`.
- Only the first 1,000 halts keep their messages, and only 10,000 halts and waits are listed. A run has at most 8,192 shards.
- The dashboard and `ClusterClient` refuse a run of which a disk knows better, as the commands do.
- A node exits with 1, and not 2, if its disk is full or failing as it starts.
- Children whose paths pass 512 characters have shorter names. A method very near the JVM's limit may be refused as `too-large`.
- A JVM that the launcher did not start must be able to write a temporary file.

## From 0.1.0 to `44d91aa4`
`bench/run flood --nodes 8 --heap 2g --seed 5` ran alternately on an idle AMD EPYC with 32 cores. It took 28.7, 28.6 and 26.9 s at `b6d3a6d5`, and 30.2, 30.4 and 27.5 s at `44d91aa4`.
The core-seconds were 642, 647 and 609 against 679, 667 and 618. Every byte was right. So it is 2% to 6% slower. The changes were not timed apart, and the cause was not sought:
they include the new rewrites and flag against C2, five copies of each result, and the splitting of the engine's classes.

## From 0.2.0 to `4abb8b81`
`bench/run WORKLOAD --nodes 8 --heap 2g --seed 1` ran alternately on an idle AMD EPYC with 32 cores. It showed no cost. The fixes were not timed apart, and neither workload reads CSV or deletes a run.

| Workload | Commit | Seconds | Core-seconds | Peak MiB |
| --- | --- | --- | --- | --- |
| `medium` | `0922da71` | 10.6, 7.7, 8.0 | 220, 167, 172 | 958 |
| `medium` | `4abb8b81` | 7.4, 7.5, 7.5 | 167, 166, 168 | 843 |
| `flood` | `0922da71` | 29.7, 28.9, 27.7 | 688, 675, 650 | 1,268 |
| `flood` | `4abb8b81` | 28.2, 26.7, 26.6 | 652, 633, 632 | 1,225 |

## From `12a9e77c` to `7fc1b9c1`
The same method showed no cost. The fixes were not timed apart.

| Workload | Commit | Seconds | Core-seconds |
| --- | --- | --- | --- |
| `medium` | `12a9e77c` | 9.7, 7.3, 7.2 | 205, 168, 167 |
| `medium` | `7fc1b9c1` | 7.8, 7.4, 7.6 | 180, 168, 171 |
| `flood` | `12a9e77c` | 28.7, 25.3, 26.9 | 683, 625, 656 |
| `flood` | `7fc1b9c1` | 25.9, 25.2, 26.9 | 636, 619, 660 |

## From `1bf49626` to `2d2cd0aa`
Nor did these fixes show a cost, with the owner's folder. [A submitter's](bugs/submitter-is-not-sandboxed.md) is another matter.

| Workload | Commit | Seconds | Core-seconds |
| --- | --- | --- | --- |
| `medium` | `1bf49626` | 9.9, 7.6, 7.6 | 203, 168, 168 |
| `medium` | `2d2cd0aa` | 7.8, 7.1, 7.4 | 176, 165, 169 |
| `flood` | `1bf49626` | 29.7, 26.6, 26.0 | 680, 632, 625 |
| `flood` | `2d2cd0aa` | 26.5, 25.9, 26.3 | 630, 620, 634 |
