# Independent checkpoints or loose epochs

**Problem.** Every message must be in its receiver's checkpoint or in its sender's, unless a replay makes it again. If
shards checkpoint when they like, nobody waits for anybody, but a sender must write all that its receivers don't yet
have durably. If all checkpoint at one call, only what is in flight is written, but a commit needs every shard.

**We kept epochs.** On a quiet machine, the best independent design took 1.8 to 2.5 times as long on `flood`, with and
without faults, and wrote over three times the bytes. On `evening`, in single runs, it took 5% longer without faults and 9%
longer with them. Commit `22ec786` has both designs, and the next one removes the other. To repeat a run there:

    bench/run flood --nodes 8 --seed 1 --heap 4g --counters --node-jvm=-Didem.checkpointing=patient

Leave out the last option for epochs, and add `--faults standard --usual-wait 0` for the faults. Allow 70 GiB of disk.

## What was built

- `independent`: each shard checkpoints every 2 s, staggered, with its logs. It is committed alone (the coordinator puts
  all that are waiting in one entry), and durable acks then trim its senders' logs. A node short of memory asks its
  receivers to checkpoint. Large logs go in a blob of their own, which a restore fetches only for the newest checkpoint.
- `eager`: a receiver also checkpoints early, once it has taken twice as many bytes as it last wrote.
- `patient`: a sender takes its image, and then waits up to 4 s for durable acks to shrink the log that it must write.
  A slow shard can delay its senders' commits by that much. This was the best of the three, so it got most of the runs.

Children are collected at their own shard's commit. Futures, the end, placement and deletion from disks still need a
global round, which closes once every shard has committed since the call. It takes no extra checkpoint unless the node
is idle, and no commit waits for it.

## `flood` and `evening`

8 node processes with 4 GiB each, at `22ec786`, on a 32-core VM with one disk and nothing else to do. The designs were run
in turn, and each cell lists the runs in order, so compare the first with the first. Every run in this entry's tables gave
the right bytes. Faults are the standard ones, but kills keep unsynced writes. They come every 10 s, so a slower run meets
more of them. Images and logs are counted before replication to three disks, and miss some of what killed nodes wrote.
The backlog is the worst node's peak, and counts kept futures and unsaved results as well as logs. The disk's peak is for
all nodes together.

| work | design | seconds | core-seconds | images, MiB | logs written, MiB | peak backlog, MiB | peak disk, GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `flood` | epochs | 40.7 / 42.5 | 953 / 1002 | 6053 / 6329 | 27 / 29 | 796 / 667 | 13 / 13 |
| `flood` | patient | 74.9 / 84.9 | 1516 / 1454 | 6896 / 6019 | 14514 / 16183 | 914 / 915 | 56 / 54 |
| `flood`, faults | epochs | 60.3 / 59.2 | 1240 / 1186 | 9972 / 9189 | 261 / 229 | 864 / 844 | 15 / 14 |
| `flood`, faults | patient | 149.2 / 113.6 | 1843 / 1802 | 13675 / 12495 | 18623 / 16212 | 916 / 915 | 55 / 65 |
| `evening` | epochs | 137.9 | 3881 | 17655 | 1 | 22 | 12 |
| `evening` | patient | 144.5 | 4051 | 18860 | 2864 | 34 | 27 |
| `evening`, faults | epochs | 174.9 | 4316 | 20516 | 4 | 37 | 9 |
| `evening`, faults | patient | 190.4 | 4821 | 23836 | 2509 | 23 | 24 |

The seconds stop at the last result, and the core-seconds at the run's end. With epochs the end came 1 to 3.5 s later. With
`patient` on `flood` it came 21 and 24 s later without faults, and 4 and 59 s later with them.

The longest wait for a result after each of the first six faults, and after any, in seconds, with nothing subtracted.
Without faults, the usual wait was 0.7 to 1.9 s on `flood`, and 4.0 to 4.7 s on `evening`.

| work | design | kill and wipe | pause | kill the leader | cut off | kill the group | reset | worst of all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `flood` | epochs | 1.9 / 1.7 | 3.3 / 3.3 | 1.5 / 1.1 | 2.6 / 2.6 | 2.5 / 3.6 | 1.0 / 1.2 | 3.3 / 3.6 |
| `flood` | patient | 1.0 / 1.2 | 2.6 / 2.5 | 10.0 / 1.2 | 10.0 / 5.4 | 4.9 / 12.2 | 4.8 / 1.4 | 28.6 / 12.2 |
| `evening` | epochs | 4.1 | 4.5 | 5.3 | 9.6 | 8.1 | 6.2 | 10.4 |
| `evening` | patient | 4.4 | 9.5 | 10.0 | 5.7 | 6.1 | 10.0 | 10.0 |

In `patient`'s second `flood`, 11 faults were due before the last result, and only 7 were recorded before it. We did not find
out why. That run may have had an easier time than it should, and a longer wait than 12.2 s.

## Smaller jobs, on a busy machine

These came first. Other work kept the load average between 35 and 380, so **seconds are weak evidence**; bytes and
core-seconds are better. `medium` is a tenth of `flood`, and "cut `evening`" has 1,000 samples in place of 10,000. In 12 pairs of
runs, epochs wrote 24% to 59% of `patient`'s bytes, and took less CPU in 11. They were faster in all 6 pairs without faults;
with faults, neither was clearly faster.

| work | design | seconds | core-seconds | checkpoints | images, MiB | logs written, MiB | peak backlog, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `medium` | epochs | 20.0 / 9.1 / 7.7 | 283 / 226 / 220 | 3250 / 2000 / 1500 | 983 / 701 / 635 | 2 / 2 / 4 | 285 / 435 / 506 |
| `medium` | patient | 27.9 / 13.2 / 10.4 | 356 / 258 / 232 | 3920 / 2634 / 2165 | 2630 / 1551 / 1263 | 1463 / 866 / 746 | 139 / 213 / 201 |
| `medium` | independent | 41.3 | 487 | 4587 | 2972 | 5261 | 245 |
| `medium`, faults | epochs | 31.5 / 13.0 / 9.4 | 321 / 240 / 238 | 2750 / 2500 / 1750 | 1550 / 1020 / 610 | 12 / 8 / 19 | 357 / 499 / 567 |
| `medium`, faults | patient | 38.4 / 10.7 / 9.4 | 429 / 297 / 271 | 5339 / 2663 / 1991 | 3327 / 1308 / 1089 | 2098 / 757 / 652 | 195 / 348 / 360 |
| `medium`, faults | independent | 54.7 | 553 | 5381 | 3376 | 6566 | 238 |
| cut `evening` | epochs | 40.9 / 25.9 / 22.1 | 534 / 531 / 509 | 3750 / 2750 / 4250 | 2925 / 2496 / 1998 | 1 / 1 / 1 | 100 / 134 / 149 |
| cut `evening` | patient | 41.5 / 28.9 / 26.9 | 618 / 608 / 572 | 5473 / 4204 / 4334 | 5233 / 3951 / 3853 | 2100 / 1690 / 1731 | 101 / 55 / 104 |
| cut `evening` | independent | 47.9 | 709 | 6839 | 5895 | 3963 | 106 |
| cut `evening`, faults | epochs | 58.6 / 24.6 / 50.5 | 720 / 534 / 798 | 4374 / 4250 / 4136 | 3775 / 2451 / 3833 | 25 / 8 / 13 | 155 / 176 / 151 |
| cut `evening`, faults | patient | 57.1 / 26.6 / 34.5 | 841 / 660 / 680 | 8719 / 4097 / 6288 | 7360 / 3199 / 4618 | 2440 / 1589 / 1887 | 49 / 82 / 63 |

An earlier round on `medium` gave 17.7 s, 278 core-seconds and 702 + 0 MiB for epochs; 21.2, 431 and 2,045 + 5,351 for
`independent`; and 26.1, 453 and 1,653 + 5,403 for `eager`, which we then dropped. A first run of `patient` (47.3, 446 and
3,446 + 2,146) met a load of 326 and two unprovoked recoveries, and is left out of the table.

The longest wait for a result after each fault, in seconds, with nothing subtracted. Without faults, the usual wait was
0.6 to 2.5 s. A dash means that the run was over. The 16 s is one wait that spans both faults.

| work | design | kill and wipe | pause | kill the leader | cut off |
| --- | --- | --- | --- | --- | --- |
| `medium` | epochs | 2.7 / 1.3 / 1.6 | 4.1 / - / - | 1.3 / - / - | - / - / - |
| `medium` | patient | 5.6 / 0.9 / 1.2 | 3.1 / - / - | 2.1 / - / - | 0.7 / - / - |
| `medium` | independent | 16.0 | 16.0 | 2.8 | 5.7 |
| cut `evening` | epochs | 3.8 / 1.9 / 3.2 | 5.1 / 2.5 / 4.3 | 3.1 / - / 3.7 | 7.5 / - / 6.7 |
| cut `evening` | patient | 3.4 / 1.8 / 1.6 | 3.3 / 3.2 / 3.1 | 3.1 / 1.6 / 2.9 | 5.7 / - / - |

`flood` was run once there with epochs: 79.5 s, 1,128 core-seconds, 7,489 MiB of images, 49 MiB of logs and a peak
backlog of 502 MiB. `independent` was stopped twice, unfinished, because it was filling the disk: with 57 GiB after about
70 s, and with 35 GiB after about 90 s once logs were deleted sooner than images. That is partly this implementation's
fault, since disks delete by round, and rounds were slow.

## What each is better at

- **Epochs write almost no messages.** On the smaller jobs `independent` wrote 4 to 6.5 GiB of them, `patient` 0.6 to 2.4 GiB,
  and epochs under 30 MiB. On `flood`, `patient` wrote 14 to 18 GiB, and epochs at most 261 MiB. Each byte then goes to three disks.
- **Independent checkpoints held less in memory only on the smaller jobs**, where `patient` peaked lower in 11 of the 12
  pairs, often at half. On the full jobs it peaked higher in 5 of 6.
- **`patient` stalls a little less at first, and much more later.** On the smaller jobs its wait was shorter after 5 of 6 wipes
  and 3 of 4 pauses, by 0.1 to 1.8 s, and 2.9 s longer after the other wipe. On `flood` it was shorter after the first two
  faults, by under a second, but its worst waits were 12 and 29 s, against under 4. On `evening` the worst were level.
- By reasoning only: a node that is slow but never suspected holds up every commit of an epoch, and so everyone's memory
  and the length of replays. With independent checkpoints it holds up only its senders.

**Wrong guesses.** We expected staggering to halve the logs written. It didn't, probably because a commit took about as
long as the interval once the disk was busy. We also expected equal images, but on the smaller jobs the independent ones
came to more, and not only because there were more of them. We didn't find out why; longer queues are one guess.

**A bug on the way.** The simulator's check that no layer in use is deleted failed for one schedule in 100. Images were
filed under a later epoch than the control group recorded for them. `22ec786` records the right one, and `independent`
and `patient` then pass those 100 schedules of `tangle`. The busy machine's runs predate that correction, which changes the
record but not what is written or deleted. Its earlier round and its `flood` ran on older versions still.

## Not measured

A second run of `evening`, whose differences are small enough to be chance; `independent` and `eager` to the end of either
full job; either design with the data path's later gains; a disk for each node, which would favour the design that writes
more; more than 8 nodes, where the slowest of many sets an epoch's pace; a slow node or disk; intervals other than 2 s; and
programs with many futures or children. If epochs on hundreds of machines turn out to wait for stragglers until nodes stop
for memory, this choice should be tried again.
