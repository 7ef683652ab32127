# Earlier figures

This is the page on performance as it stood at `0fc815ae`, when it had figures of many builds side by side. [The manual](../docs/performance.md) has the current ones.
The plots were drawn by that commit's `bench/plot`.

How fast Idem runs [the main job](../docs/catloss.md), with the check, checkpoints and replication on. **The main target, of 30 s, is missed:** `night` takes
54 s at worst on 499 one-core machines under the standard faults.

From [On separate machines](#on-separate-machines) on, every figure that names no later commit is from before the fixes that followed the review of `1aa4a72`.
They [cost some speed](costs-of-the-fixes.md), which has been measured only on one machine. The figures are also from before results went to five machines,
and before nodes ran [the sampling in vectors](../docs/vectors.md), which [is faster](../docs/vectors.md#speed).

## On 499 machines

These runs are of `98ac80df`, on new one-core VMs with TLS and the standard delay, timed by [the harness](../bench/machines/README.md) from a client with eight cores. The targets are for 600 machines.
Kills keep unsynced writes, and the first fault came 4.5 s after the launch, which was 1.0 to 1.6 s before the first result. Every byte was right.

| work | target | seconds |
| --- | --- | --- |
| **`night`, standard faults** | 30 | **34.0, 54.2,** and **48.9** on a fresh seed |
| its first result | 3 | 5.8, 5.5, 6.1 |
| its longest wait after a lost disk, a pause or a killed leader | 2 | 1.5, 1.6, 1.7 |
| `flood`, no faults | 20 | 40.7 |

A run that lasts over 34.5 s meets the cut of a tenth of the machines, which cost the two slower runs over 10 s each. [The journal](night-on-600.md) has their critical paths.

## A million policies

Each ran once, with the right bytes.

| work | where | target | seconds |
| --- | --- | --- | --- |
| [`million`](million-on-64.md#second-run), standard faults, seed 1 | 64 VMs of eight cores, at `922f11e4`, which still spilled its logs to disk | 180 | 267: **missed** |
| [`million-short`](spilling-the-logs.md#with-and-without-spills), no faults | four nodes of 16 GiB on a quiet VM with 32 virtual cores, at `867aa89e` | | 124, and 2,750 core-seconds |

## Light requests on 32 cores

These are runs of `flood` with seed 1 at `f90ed3fa`, on a quiet VM with 32 virtual cores of an AMD EPYC (family 25). Idem and the yardsticks took turns, and every byte was checked.
A verdict goes by the worst of the three rounds.

| figure | target | Idem | yardstick | verdict |
| --- | --- | --- | --- | --- |
| seconds on 4 nodes of 16 GiB | half of Flink's on 4 workers | 23.6, 24.1, 22.7 | 27.5, 27.0, 26.3 | **missed**: 0.89 |
| | two thirds of Pekko's in one JVM | the same runs | 20.7, 20.0, 21.0 | **missed**: 1.21 |
| core-seconds on 8 nodes of 2 GiB | 0.45 of `b6d3a6d5`'s | 555, 569, 524 | 699, 681, 686 | **missed**: 0.84 |
| seconds of those runs | | 23.8, 24.6, 22.2 | 30.0, 28.8, 29.2 | |
| their resident GiB a node, at most | 2 | 1.4 | 1.7 | **met** |

    bench/run flood --nodes 4 --seed 1
    bench/run flood --nodes 8 --heap 2g --seed 1
    bench/peers/run flink flood --workers 4 --slots 8 --heap 8g
    HEAP_GB=32 bench/peers/run pekko flood

## On separate machines

All these runs are of `a016afc3`, on one-core VMs with TLS and the standard delay, timed by [the harness](../bench/machines/README.md). The client had
eight cores. Each run began on new nodes, which had only [warmed themselves up](a-quick-start.md). The sampling loop is the scalar one.
Kills keep unsynced writes, and the first fault came 7 or 8 s after the launch, within 1.3 s of the first result. Every byte was the plain loop's.

| work | VMs | target | seconds | `bc2a405` | verdict |
| --- | --- | --- | --- | --- | --- |
| **`night`, standard faults** | **600** | 120 | **82.3, 85.7,** and **75.9** on a fresh seed | about 392† | **met** |
| its first result | 600 | 10 | 9.3, 8.1, 7.0 | 14† | **met** |
| time lost to a fault | 600 | 2.5 on average | 1.7 and 2.2 | about 6† | **met** |
| `night`, no faults | 600 | twice the arithmetic's 32 | 68.4 | 184† | **missed**: 2.1 times |
| a third of `night`, standard faults | 200 | 100 | 71.3 | | **met** |
| a ninth, no faults | 64 | 1.1 times a C program of its shape | 73.6, 72.3; that program 82.4, 80.2 | 162.3 | **met** |
| the same: packets and KB, a node and period | 64 | 60 and 450 | 50, 51 and 707, 685 | 216 and 832 | **missed** for bytes |
| the same with 4 samples | 64 | 20 | 36.7 | 44† | **missed** |
| `flood`, no faults | 16 | 75 | 198.8 | 194.6 | **missed** |

† On other VMs. The other figures of a row are from the same ones, in turn.

![Results saved against time, in the slowest of the three runs](figures/night-faults.svg)

The time lost is the difference from the run without faults, shared among the eight faults of each run with seed 1. It is less than the stalls,
since nodes sample ahead meanwhile. These are the longest waits for a result in the ten seconds after each fault, and all the waits of over half a second there:

| run | lost disk | pause | leader killed | cut | group killed | reset | lost disk | pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 82.3 s | 1.4; 7.3 | 3.9; 7.4 | 2.8; 4.2 | 6.0; 6.8 | 2.6; 3.4 | 1.7; 1.7 | 0.9; 0.9 | 2.0; 2.0 |
| 85.7 s | 1.5; 6.1 | 2.4; 8.6 | 0.8; 1.9 | 2.9; 9.1 | 2.0; 3.9 | 1.1; 1.6 | 2.2; 2.2 | 1.3; 1.3 |
| 75.9 s | 1.4; 7.4 | 1.7; 2.3 | 0.8; 2.1 | 5.8; 7.2 | 3.1; 3.9 | 1.8; 3.1 | 1.9; 1.9 | |

**Other ways to write the job.** These ran once each at `42c76084`, on a third of `night` on the same 200 VMs, under the standard faults and with the same bytes:

| the model | seconds |
| --- | --- |
| as above: tasks, and the scalar loop | 69.5 |
| without tasks, as users write it first (`--eager`) | 133.1 |
| with tasks, and one vector lane for each assessment (`--lanes`) | 56.4 |

In the first 20 s results come slowly without faults too, while the sampling gets ahead. [The journal](six-hundred-machines.md) has the traces, those of the misses included.

## On one machine

These are on a quiet VM with 32 virtual cores and 8 nodes of 2 GiB, in turn with `bc2a405`, with every byte checked. Times are in seconds.
[The journal](one-log-for-each-pair.md) has the profiles, and what would be needed.

| work | target | now | `bc2a405` | verdict |
| --- | --- | --- | --- | --- |
| a filled future of 16 MiB to 200 holders, or of 1 MiB to 50,000 (on a busy VM, with one core a node) | 1.5 times an unfilled one's time and bytes | at worst 1.21 and 1.00; with its caller killed, 1.26 and 1.00 | out of memory | **met** |
| `tenfold` | ahead of both peers | 49 of 402 results after 100, unchecked, on nodes of 6 GiB | | **missed** |
| `tally` | no slower | 10.9, 12.3, 11.3 | 13.3, 12.1, 12.4 | **met** |
| `tree` | no slower | 3.5, 3.5, 3.2 | 2.7, 2.6, 2.7 | **missed** |
| `stencil` | no slower | 5.5, 5.7, 5.7 | 4.3, 3.7, 3.9 | **missed** |
| `fanout` | no slower | 2.9, 3.0, 2.9 | 2.4, 2.4, 2.3 | **missed** |

In traces of `fanout` on six busy cores, about half of the time from the fill
to the last result is a checkpoint, called because the run wrongly seems idle. That is the likely cause of its miss, but on those cores it was level with `bc2a405`.

    bench/run filled --nodes 8 --heap 2g --cores 1 --kill
    bench/run tally --nodes 8 --heap 2g

## Other shapes of program

Three runs of each on the quiet VM, with the check, checkpoints and replication on. Times are in seconds, in the order run. A verdict goes by the worst
run, and a ratio is to the yardstick's run beside it. Every run that finished gave the reference's bytes, Pekko's included.

| shape and commit | target | Idem | yardstick | verdict |
| --- | --- | --- | --- | --- |
| **Large state,** `88dfb7f7`: `turnover` on 5 nodes | checkpoints take at most 20% | 22%, 23%, 27% of 41.5, 33.0, 33.4 | | **missed** |
| | it ends within 2 s of its last result | 0.5, 1.7, 0.5; after a loss 0.7, 0.6, 0.4 | | met |
| | losing its node costs at most 4 s | longest waits of 2.8, 2.6, 4.8 | | **missed** |
| **Large values,** `f7cffac2`: `scenarios` on 4 nodes of 2,100 MiB | a third of the plain loop's time | 16.4, 15.0, 14.9 | 24.8, 24.7, 24.7 | **missed**: 0.66 |
| `transpose` on 4 nodes of 2,300 MiB | the same, in 2 GiB a node beyond the state | **no run finished**: it runs out of memory | 17.8, 17.2, 17.1 | **missed** |
| the same with 4 GiB, at `88dfb7f7` | | 24.8, 24.7, 22.0 | the same runs | **missed**: 1.4 |
| `scenarios` on the reference, `f7cffac2` | 3 times the plain loop's core-seconds | 51.8, 52.0, 51.3 | 25.0, 24.9, 24.9 | met: 2.1 |
| `transpose` on the reference | the same | 101.4, 114.8, 99.5 | 20.4, 19.4, 19.3 | **missed**: 5.9 |
| **Short rounds,** `558484af`: `auction` on 8 nodes, one merge | no slower than the reference | 6.4, 7.1, 6.6 | 7.6, 7.3, 8.3 | met: 0.97 |
| the same with 32 merges | the same | 14.6, 11.7, 12.7 | 6.9, 7.1, 6.9 | **missed**: 2.1 |
| **Taking turns,** `558484af`: `rally` on 8 cores | no slower than on one core | 3.02, 3.29, 2.98 | 3.05, 2.91, 2.95 | **missed**: 1.13 |
| `ring` | the same | 2.26, 2.46, 2.18 | 1.90, 2.14, 1.89 | **missed**: 1.19 |
| `arbiter` | the same | 3.73, 3.97, 3.41 | 2.98, 3.21, 2.94 | **missed**: 1.25 |
| `rally` on 3 nodes | 1.5 times one node's time | 2.81, 3.30, 3.31 | the runs on one core | met: 1.13 |
| `ring` | the same | 2.41, 2.48, 2.42 | the same | met: 1.28 |
| `arbiter` | the same | 3.89, 4.30, 3.48 | the same | met: 1.34 |
| `rally` on any of the three | twice Pekko's time | as above | 5.6, 5.8, 6.8 | met: 0.57 |
| `ring` | the same | as above | 6.4, 6.7, 6.4 | met: 0.38 |
| `arbiter` | the same | as above | 6.5, 5.9, 6.2 | met: 0.74 |

    bench/run turnover --nodes 5 --counters
    bench/run turnover --nodes 5 --lose office --after progress-000034000000.txt
    bench/run scenarios --nodes 4 --heap 2100m        # transpose: 2300m, or 4g
    bench/run plain scenarios                         # or reference; or transpose
    bench/run auction --nodes 8                       # one merge: --set markets=1 --set rounds=5000
    bench/run rally --set rounds=1000000 --nodes 1 --cores 8      # ring: 200000; arbiter: 120000
    bench/run input rally DIR --set rounds=1000000 && HEAP_GB=4 bench/peers/pekko/run DIR/input OUT rally

The share of checkpoints is the office's node's `checkpoint_snapshot_ms` over the run's time. No run without a fault had a recovery, and each loss
rolled back 43 shards, in one recovery. The journal says what the misses would need, for [state](large-state.md),
[values](large-values.md), and [rounds and turns](taking-turns.md).

## Tables and large files

There are three nodes with heaps of 1 GiB, and a client with 512 MiB, on one disk. Times are those of whole commands, in seconds.
The two rows against DuckDB 1.5.1 are of `4c2afe1d`, on a quiet VM with 32 virtual cores, where the two took turns and gave the same sums. In the other rows everything shared three cores of a busy AMD EPYC.

| work | target | measured | verdict |
| --- | --- | --- | --- |
| 6 GiB in and a result of 3 GiB, through a kill | those heaps, and 512 MiB in the reference | One object folded 6.1 GiB, with a file of 4.4 GiB, into a result of 3.0 GiB, while its node was killed once. The run took 57, and `verify --fast` found it identical. [A script](../docs/results.md#speed) repeats the writing half. | **met** |
| the upload, until the run is accepted | 1.5 times what hashing and writing three copies take | 6.1 GiB: 56 against 39. 1.6 GiB: 15.5 against 8.2. 0.6 GiB: 7.2 against 1.8. | **met** for 6 GiB, and missed for less |
| submitting again after a change | only that file is sent | Only its changed chunks are, as the command reports. | **met** |
| summing a column of 1.5 GiB of CSV that the cluster has | twice DuckDB's time, on 32 cores | 3.4, 3.4, 3.3 against 1.3, 1.4, 1.3 | **missed**: 2.6 times |
| the same for 1.6 GiB of Parquet | the same | 2.6, 2.3, 2.0 against 0.2, 0.3, 0.2 | **missed**: about 8 to 13 times |
| a tenth of the data | the same memory, and a tenth of the time beyond the start | With a heap of 64 MiB, `reference --fast` sums 0.6 GiB of CSV in 1.8 s and 125 MiB of memory, and ten times as much in 11.7 s and 137 MiB. | **met** |

    bench/tables/generate parquet/t.parquet 75000000    # or csv/t.csv 25000000
    bench/tables/submit parquet                         # hashing, copying, the upload, and the sums

[The journal](knowing-unchanged-input.md#what-is-left) says where the sums' time goes.

## Earlier figures

All that follows was measured at `bc2a405` or before, with an earlier data path and cluster layer.
From 8 machines to 63 `evening` gains a factor of about 5.
On one quiet machine Idem is 13% slower than Flink on `flood`, but faster when a node is killed. On `night` it was level with Pekko, in one run each.

Times are in seconds, and every run is listed. The input is seed 1, unless a command below names another. Every byte was checked, unless the
text says otherwise. `baseline` is [the first commit that did the job](baseline.md).

| work | target | Idem | `baseline` | peers | plain loop | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `night`, standard faults, 600 machines | 120 s | 76 of 402 results after 293 s; without faults, 279.9 and 311.8. Since then, on 600 emulated machines: 176.9 | on 600 emulated machines, without faults: 67 of 402 results after 40†. On real ones a later build did not finish even so | their harnesses use one machine. On 32 cores, without faults: Pekko 622.8, Flink 782.9, where Idem took 614.2 | one core: about 25,000, at ten times `evening` | **missed** |
| `evening`, 8 and 64 machines | 6.5 times as fast | 343.3, 353.7, 368.3 on 8, and 68.3, 75.1 on 63: 4.9 times; without the grid 62.9, 64.9: 5.5 times | on 8: 28 of 42 results after 711†. On 64 emulated ones: 9 of 42 after 40, where Idem had 14. All unchecked | their harnesses use one machine; the next row has them on 32 cores | one core: about 2,540† | **missed** |
| `flood`, the same | ahead of Flink on 4 workers | 28.0, 27.2, 27.5; on the shared VM 32.7, 33.6, 35.3 | 55.1, 45.0, 48.9† | Flink 31.2, 24.4, 23.8; on the shared VM 58.0, 35.3, 44.4. Pekko 22.8, 23.5, 23.7† | one core: 65.6 | **missed** on the quiet VM |
| `flood`, with a kill | the same | 28.3, 29.0, 29.6; on the shared VM 34.4, 36.1, 33.0 | 60.8, 49.3, 48.3†, where Idem took 34.6, 29.6, 32.7 | Flink 30.6, 30.2, 32.1; on the shared VM 45.9, 48.1, 37.1. Pekko can't survive one | can't survive one | **met** |
| `flood`, memory | 4 GiB a node | at most 1.9 GiB resident; 2.3† with a kill | 4.1† | Flink 4.6 to 9.4† | 2.1 GiB | **met** |
| `flood`, checkpoints | 15% of the time | 8%, 12% and 9% of the time, and 9%, 14% and 10% of the CPU | 13% of a profile† | Flink: lost in the noise, with 50.3, 52.2, 30.0 for a run without them; Pekko has none | has none | **met** |
| stall per fault | 3 s for a kill or reset, 5 s for a pause or cut | waits of at most 1.5 and 3.8 on 63 machines, and 4.0 and 7.1 on 600 emulated ones, where a cut that took the leader cost 9 s or more in all; tens of seconds on 600 real ones, at an older commit | a kill on one machine: waits of 0.8, 1.7, 1.1, where Idem's were 0.4, 0.4, 0.6 | a kill adds 6 to Flink's run; Pekko can't survive one | can't survive one | **met** on 63, **missed** on 600 |
| `medium`, 1,000 processes | identical; 100 MiB a node; the leader under one core | 176, identical; 103 MiB on average, 183 at most. At `e987893`: 125; 87 and 175 MiB; the leader 0.30 cores | no result: after 211 s its leader had been silent for 60 | on 4 processes: Flink 6.3, 6.3, 6.8†; Pekko 47.4, 49.6, 49.7† | one core: 7.2 | **missed** for memory, by 3% on average |
| `tenfold` | identical; 1.5 times `flood`'s cost a request | 309.7, identical; 0.92 times. At `eb3084d`: 402†, identical | filled 65 GB of disk after 66 s†, with 36 of 402 results | Flink 172.2†; Pekko 243.0† | one core: 758 | **met** in one run, but slower than both peers |
| `tree` | no slower than `baseline` | 3.3, 3.4, 3.2 | 4.7, 4.1, 3.7 | have no such program | none | **met** |
| `stencil` | the same | 6.9, 7.0, 6.1 | 6.7, 6.8, 6.7 | the same | none | level: 3% slower in two rounds of three |
| `tally` | the same | 13.1, 12.8, 12.3 | 16.0, 13.9, 12.8 | the same | none | **met** |
| `fanout` | the same | 2.3, 2.1, 2.1 | 2.9, 3.0, 2.8 | the same | none | **met** |

† From another sitting, and perhaps another processor. Pekko's `evening` took 70 s in [one sitting](../bench/peers/README.md),
about 115 s in another and 92 s in this one, so such figures are only a rough guide.

## Where it was measured

- **The quiet VM**: 32 virtual cores of an AMD EPYC (family 25), running nothing else. Used unless another is named.
- **The shared VM**: 32 virtual cores of a newer EPYC (family 26), with other work on it.
- **One-core VMs**, which differ in speed by up to a factor of two, and pass their traffic through tunnels on that core.

`flood` without a kill and the four other programs were measured on the runtime of `eb3084d`. `flood`'s first kills and its checkpoints were measured at `42831eb`,
the runs on 8 and 63 one-core VMs at `9bc02bd`, and the rest at the commits that their sections or journal entries name.

## `flood`

    bench/run flood --nodes 8 --heap 4g --seed 771203
    bench/run flood --nodes 8 --heap 4g --seed 658301 --lose group --after period-00200.csv
    SEED=771203 bench/peers/run flink flood --workers 4 --slots 8 --heap 8g
    SEED=658301 bench/peers/run flink flood --workers 4 --slots 8 --heap 8g --kill-after 15
    bench/run plain flood --seed 771203        # run this first: the others then reuse its answer

Idem and Flink alternated. Flink went first, while this VM's memory was still slow from being touched for the first time. Idem used 683, 674 and 684 core-seconds, ten times the plain loop's,
and Flink 885, 772 and 741, with its start and its check. But Flink is [told each period's index beforehand](../bench/peers/flink/README.md),
and so never waits for a period to end, while Idem keeps only 25 cores busy. Flink also takes 3 or 4 checkpoints to Idem's 15 to 18, and keeps one copy, not three.

The kill costs Idem 1 s, and Flink 6. It also wipes Idem's node, which stays away, while Flink has a spare worker waiting. The
longest wait for a result after it was 0.6 s. The kills beside `baseline` were of the last node of an `./idem run`, with seed 1, after the same result. [The journal](data-path-speed.md) has the profile and the
remedies, most of which failed.

The figures from the shared VM are of `aa975df` and seed 884211, with the two systems in turn. Idem was ahead in every pair there, but we don't count that: Flink's times varied by a factor of two, and we did not find out why. Its runs with
`-Dexecution.checkpointing.interval=1h`, which still reported two checkpoints, varied as much. The longest waits after Idem's kills were 0.8, 2.4 and 0.6 s.

**Checkpoints** can't be turned off, so each run was followed by one of an altered build, whose epochs write no objects, queues or futures, and
which moves no shard. It took 24.6, 24.8 and 25.4 s, and 608, 602 and 626 core-seconds. It still logs what it sends and stores the batches in flight, so those
are not in the share. Earlier, noisier sittings gave 6% to 17%; [the journal](what-checkpoints-cost.md) has the remedies.

## `evening` on one machine

    bench/run evening --nodes 8 --heap 4g --seed 1
    HEAP_GB=32 bench/peers/run pekko evening --lanes

Idem runs the model's plain loop, which its nodes [put into vectors](../docs/vectors.md). Pekko runs one that was rewritten with the Vector API, in one JVM and with no fault tolerance.
They took turns on a quiet VM with 32 virtual cores, and every byte was checked.

| seconds | Idem | Pekko |
| --- | --- | --- |
| AMD Zen 3, AVX2, at `c3d9a8f8` | 51.1, 54.0, 50.5 | 76.1, 71.4, 68.8 |
| AMD Zen 5, AVX-512, at `afab6ecf` | 25.8; on one node of 30 GiB, 33.6, 34.1, 32.6 | 18.8, 19.4, 18.9; with the plain loop, 67.9 |

**With AVX-512 both targets are missed:** to be ahead of Pekko's vectors, and to take a third of its time on the plain loop. The lead with AVX2 is all in the sampling, and Idem spends more than Pekko on the rest.

In a node on a busy Zen 5, a sample takes 0.23 ns with AVX-512 and 0.61 with AVX2, where the best C that we have takes 0.22 and 0.84. In `eagercatloss` it takes 0.62 with AVX-512.
Each is the difference in core-seconds between one run of `bench/run small --nodes 1 --seed 1` with `--set samples=10000` and one with 50,000, over the 49.8 billion samples between them.
In a profile of all of `evening` on one such node, of three cores and 4 GiB, a request took 405 ns outside its sampling.

## `night` on one machine

    ./idem generate night 1 IN && ./idem run catloss --input IN --nodes 8 --heap 4g --out OUT
    bench/run check night OUT --seed 1
    HEAP_GB=32 bench/peers/run pekko night
    bench/peers/run flink night --workers 4 --slots 8 --heap 8g --spread

Each ran once on the shared VM, in that order, within two hours, and without faults. Idem was at `723411e`. They are too few and too far apart to rank Idem and Pekko: an earlier try of Pekko, which we
stopped after 230 results, had gone half as fast again.

## Many machines

![Speed against the number of machines](figures/scaling.svg)

These runs of `evening` had seed 90417, new nodes each time, and no added delay. The 8-node runs went side by side, and shared a
client. The two faster runs on 63 had `--direct-up-to 100`, and the other two the grid. Other sittings gave factors of 6.1 and 4.7, mostly because eight VMs
took about 422 s in one and 295 in the other. Here they took 354, and we did not separate the machines from the more frequent checkpoints.

![Results saved against time, in three runs of night](figures/night.svg)

`night` ran on 598 and 599 one-core VMs, with seed 1. Without injected faults it took 280 and 312 s, of which 160 is its steady pace,
and the rest its start and its recoveries from false suspicions. The first of those runs saved every result but never ended; that
is fixed. Under the standard faults it saved 0.6 results a second, which would have meant over ten minutes.
[The journal](six-hundred-machines.md) has each attempt, and what would be needed.

![Results saved against time, through eight faults](figures/faults.svg)

This job has `night`'s 400 periods and a ninth of its work, so 63 VMs each do what one of 600 would. With the standard delay and faults it took
88.1 and 91.6 s through the grid, and 94.1 s without. The plot shows the second. These are the longest waits for a result, where 0.17 s is usual:

| run | lost disk | pause | leader killed | cut | group's node killed | reset |
| --- | --- | --- | --- | --- | --- | --- |
| 88.1 s | 0.8, 1.3 | 2.1, 2.4 | 1.2, 0.8 | 2.8 | 0.4 | 0.6 |
| 91.6 s | 0.7, 1.1 | 2.5, 2.4 | 1.5, 1.3 | 3.3 | did not strike | 0.4 |
| 94.1 s | 1.0, 1.1 | 2.4, 2.8 | 1.4, 0.9 | 3.8 | 0.8 | 1.5 |

The faults began 6 s after the launch, the kills kept unsynced writes, and a cut dropped what its victims sent. All three had seed 7 and the same
victims for pauses, and no pause struck the leader. `bench/plot` draws the plots from [data](figures).

![Results saved against time, on 600 emulated machines](figures/faults-600.svg)

This is `night` on 600 processes [in slow motion](../bench/README.md#hundreds-of-machines-on-one), so that each seems to have a core. At `eb3084d` it took 176.9 s, through 17 faults, and every byte was right. `flood` took 88.4 s.
It is one run, on loopback, with other work beside its first half, and no measure of real machines: [the journal](slow-motion.md) says why, and has the command's factor and the unfinished runs.

`baseline` has no harness for faults, so it ran without them, under `bench/dilation/run` with a factor of 13 for 600 nodes and 3 for 64:

    ./idem cluster up --foreground --nodes 600 --cores 1 --heap 640m --delay 1 --jitter 1.5 &
    ./idem submit catloss --input IN --out OUT

Both runs were stopped after 40 s. On 600 nodes its 67 results were right, and came at about 0.42 s a period. **That is about Idem's own early pace there,** though Idem's was under faults. The emulation has no tunnels and no TLS,
so it does not show what the grid and the other remedies are worth on real machines.

## Many processes on one machine

    ./idem generate medium 4711 DIR
    ./idem cluster up --foreground --nodes 1000 --cores 1 --heap 112m &
    ./idem submit catloss --input DIR --out OUT

Once each, on the shared VM, at about `e987893`. All four gave the plain loop's bytes, and kept their first leader.

| nodes | start | `submit` | first result | peak resident MiB: mean, most | proportional MiB, mean | the leader's cores | false suspicions | a pause, a kill found in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 4.8 | 36.5 | 8.5 | 113, 154 | 79 | 0.25 | 0 | 2.2, 0.06 |
| 250 | 10.4 | 33.5 | 10.4 | 95, 160 | 61 | 0.27 | 0 | 2.0, 0.06 |
| 600 | 14.4 | 63.5 | 23.3 | 87, 165 | 54 | 0.27 | 0 | 2.3, 0.06 |
| 1,000 | 25.0 | 125.4 | 55.2 | 87, 175 | 54 | 0.30 | 1 | 2.0, 0.12 |

Other work left the nodes 12 cores in the first run, and 19 to 28 in the others. A resident size counts 33 MiB of pages that
all nodes share; the proportional size, sampled on 40 to 50 nodes at the end, does not. The voters and the busiest nodes exceed
100 MiB. The pause and the kill came after the run. [The journal](a-thousand-processes.md) has the three earlier
attempts at 1,000, two of which failed, and [four later ones](a-thousand-processes.md#slower-since), which were slower. The 176 s of the first table was [run alone, at `62459cce`](a-thousand-processes.md#after-the-redesign); the leader's load was not measured.

## `tenfold`

    bench/run tenfold --nodes 8 --heap 6g --seed 1

One run, on the shared VM at `e987893`, took 309.7 s and 5,225 core-seconds, and every byte was right. That is 237 ns a
request, where the same build spent 257 on `flood`, which spreads its warm-up over a tenth as many. A node's peak was 5.9 GiB.
Its 69 checkpoints stored 79 GiB, three times over. The disks held at most 30 GiB in all, near the end: their use follows the
books' state, which grows to 6 GiB. An earlier build had filled 56 GiB after 160 s.

At `eb3084d`, on a day when `flood` took 35 s on that VM, the last result came after 402 s, with the right bytes. A time limit then cut the harness off, so its cost is not known. Pekko, with `HEAP_GB=64`, ran next.
Flink (`--workers 4 --slots 8 --heap 20g`) and `baseline` ran on a later day. `baseline`'s 36 results were right.

## The other programs

    ./idem run stencil --input DIR --nodes 8 --out OUT

`tree` had `below` 20,000,000 and `leaf` 200, `stencil` 30 by 30 cells and 4,000 steps, and the other two the sizes that `bench/run` uses. The times
are those that `run` prints, with `--heap 4g`. `baseline` and Idem alternated, and gave the same bytes. `tally` had been slower than `baseline`, until we found that its
checkpoints made the collector touch ever more fresh memory. [The journal](the-other-programs.md) has that, and the other causes and remedies.

| work | target | seconds | verdict |
| --- | --- | --- | --- |
| checking `medium`, 40,000 objects | 5 s | 1.5, 1.4, 1.6, with the JVM's start | **met** |
| `fanout`, 10 ms links, 100 forwarders: from the fill to the last of 50,000 holders | 0.6 s | 0.41, 0.46, 0.42, 0.37, 0.45 | **met** |
| the same with 10,000 forwarders | 0.6 s | 0.47, 0.37, 0.32, 0.32, 0.39 | **met** |

    ./idem generate medium 1 DIR && ./idem check catloss --input DIR
    bench/run fanout --set work=1500000000 --set forwarders=100 --nodes 8 --delay 10 --counters --keep \
        --node-jvm=-Djava.util.logging.config.file=FILE

Every byte of these `fanout` runs was the reference's. They ran at loads of 35 to 58.

**`fanout`.** The figure is the time between the publication of `filled.txt` and of `fanout.csv`, which nodes log if `FILE` sets
the level of `idem` and of its handler to `FINE`. It is an upper bound, since it includes one more hop and a collector's merge of
all the holders. In every run, `future_values_received` was 1 on each of the eight nodes.

## What turns and merges cost

| what | about | so |
| --- | --- | --- |
| A request that its sender waits for, to another shard of the node | 0.6 µs, or a few if it carries a future | Objects that take turns use one core between them, however many there are. |
| The same to another node | a trip over the network | A few such objects start on one node, and so does a ring with up to three tokens. Others are gathered there after 2 s or more. |
| A mark that travels alone | 0.25 µs of CPU | A round costs its senders times the merges that each must mark, even if none of them has a request. Give each sender few merges. |

    bench/run rally --nodes 3      # or ring, arbiter, auction
    bench/peers/run pekko rally
    bench/run reference auction

[The measurements](#other-shapes-of-program) are above. Short rounds in which hundreds of senders each mark dozens of merges take about 1.5 times as long on eight nodes as on the reference.

## Recovery

    bench/run tally --nodes 5 --heap 1g --set requests=44000000 --set reports=440 --counters \
        --lose ledger --after progress-000027000000.csv --commit-age 1100

The time from losing `tally`'s aggregator, with its disk, to the next new result. The target is 5 s, with no growth as more is
served: **met**. Every run was also within the 3 s that a kill may cost. The state is 64 MiB throughout. Commits come 1.2 to 1.8 s apart, the first ones
furthest, and the worst moment is just before one.

| killed | early | later | late |
| --- | --- | --- | --- |
| after 3, 10 and 30 million requests | 1.7, 1.3, 1.1 | 1.6, 1.2, 1.3 | 1.3, 1.2, 1.8 |
| at a commit: after 4 to 5, 9 to 11, and 30 to 32 million | 2.0, 1.3, 0.9 | 1.0, 0.6, 0.6 | 1.2, 0.7, 0.8 |
| 0.6 s after one: 6 to 7, 10 to 11, and 31 to 33 million | 1.8, 1.7, 1.4 | 1.7, 1.2, 1.4 | 2.0, 1.3, 1.4 |
| 1.0 to 1.15 s after: 6 to 7, 12 to 16, and 31 to 37 million | 2.0, 1.9, 1.8, 1.5, 1.5, 1.4 | 2.2, 2.1, 1.1‡, 1.7, 1.6, 1.8 | 2.2, 2.0, 1.8, 1.9, 1.7, 1.8 |
| 1.5 s after: 6 and 15 million | 2.1 | 1.0‡ | no gap was so long |
| with the earlier cadence, 1.9 s after: 8 to 9, 17 to 19, and 35 to 38 million | 3.8, 2.7 | 3.3, 3.0 | 3.2, 0.9‡ |

‡ The next commit came in the instant before the kill.

These ran on the shared VM, two at a time, at loads from 12 to several hundred; the last ones at `74827b5`. The early and later kills had
16 and 24 million requests in all, and waited for the result of 2 and 7 million where a commit's age was set. Every byte was the
reference's. At most 5.5 million requests were replayed, and restoring took 0.1 to 0.7 s. The lost node had 36 of the 180 shards. In every
run, 36 rolled back, and all nodes' `shards_started` and `shards_restored` came to 216, so no surviving shard did.
[The journal](bounding-the-replay.md) has the design, what it costs, and where the bound gives way.

## The figures of version 0.2.0

These were on that page at `cd85a733`, and have since been taken again.

| work | seconds | target | beside | hardware's limit, calculated |
| --- | --- | --- | --- | --- |
| `night`: 2.1 billion requests, on 499 machines of one core, under faults | 46.8, 42.8, 33.6 | 30, on 600: **missed** | version 0.1.0: 92.5 | about 20, on 600 |
| `million`: 101 billion requests, on 64 machines of 8 cores, under faults | 163.5, 183.6, and over 186 | 180: **missed** | | about 55 |
| `flood`, on 32 cores | 27.4, 24.5, 24.1 | half of Flink's, and two thirds of Pekko's: **missed** | Flink 28.4, 26.7, 25.4; Pekko 20.7, 19.7, 20.7 | about 3 |
| `evening`, on 32 cores with AVX-512 | 22.8, 16.5, 16.5 | under Pekko's with vectors: **missed** in one run | Pekko 18.7, 17.3, 18.1; without vectors 69.1 | about 8 |

### `night` on 499 machines

These runs are of `5ea0324b`, on one-core VMs with TLS, the standard delay and [the standard faults](../docs/catloss.md). No more machines were to be had.
[The harness](../bench/machines/README.md) timed them from the launch of a client with eight cores to the last saved result. Each had new nodes, which had warmed up.
Kills kept unsynced writes, and the first fault came after 5 s. The second run had a fresh seed. Version 0.1.0 ran once on the same machines.

![Results saved against time, in the slowest of the three runs](figures/night-at-5ea0324b.svg)

| figure | measured | target |
| --- | --- | --- |
| The first result | 4.8, 5.3, 4.0 s | 3 |
| The longest wait for a result, before the cut | 1.5, 1.6, 3.2 s | 2 |
| The same after the cut, which comes at 35 s | 7.7, 3.6 s | |
| KB that a node sends in a period, in the mean of 25 nodes | 380 in the first run, and 313 in the third | 300 |
| From the last result until the run is known to be over | 3.5, 9.7, 15.9 s | |
| `flood` on the same machines, without faults | 36.7 s | 20 |

[The journal](night-on-600.md#third-series) has the critical paths.

### Sick machines and shared clusters

These are single runs of `night` at `2d16b905`, on another 499 such VMs, with AVX-512. Their hypervisors took 8% of their time, and fleets differ too much to compare these with the runs above.

| run | seconds | target |
| --- | --- | --- |
| No faults | 56.4; `505b6631` took 67.0 | |
| The standard faults, and [sick machines](../docs/catloss.md#sick-machines) | 125.9 | 36, and 1.25 times the run without either: **missed** |
| The first result, in that run | 10.8 | 4: **missed** |
| The longest wait for a result, in that run | 15.9 | 2, and 4 for the cut: **missed** |

[The journal](night-at-full-size.md) has every run. On [64 machines](night-on-a-small-fleet.md), at `bb314d0d`, four runs of a ninth of `night` took 124.5 s at once, and one alone took 41.4.

### `million` on 64 machines

These runs are of `f2a72d08`, on VMs of eight cores, timed in the same way. The client had a heap of 4 GiB, and the first fault came after 14 s. The second run had seed 2.
Each client was stopped after 186 s. The second run had then saved everything but had not ended. The third had saved 361 of its 402 results, which were not checked, and at that pace would have taken about 205 s.

| figure | measured | target |
| --- | --- | --- |
| The first result | 15.0, 13.8, 13.7 s | 12 |
| The longest wait for a result | 4.4, 6.2, 8.8 s | |
| The whole, if a fifth of the machines get 30 s of notice in place of the faults | 133.3 s, with no recovery | no recovery |

[The journal](million-on-64.md#final-runs) has the critical paths. On [a slower fleet](night-at-full-size.md#million-beside-the-release), `1f080c98` had saved 197 results after 130 s, and `505b6631` 158. Neither ran to its end.

### Light requests on 32 cores

    bench/run flood --nodes 4 --seed 640217
    bench/run flood --nodes 8 --heap 2g --seed 640217
    SEED=640217 bench/peers/run flink flood --workers 4 --slots 8 --heap 8g
    SEED=640217 HEAP_GB=32 bench/peers/run pekko flood

These took turns at `5c7534de`, on a quiet VM with 32 virtual cores of an AMD Zen 3. The first table has the runs on four nodes. Flink keeps one copy of its checkpoints, and Pekko has [no fault tolerance](../bench/peers/README.md).

On eight nodes of 2 GiB, `flood` took 717, 628 and 645 core-seconds, where version 0.1.0 took 800, 717 and 732. That is 0.90 at worst, against a target of 0.45.
[The journal](the-whole-process.md) says where they go.

At `a31ef993`, on 32 virtual cores without AVX-512, `bench/run flood --nodes 4 --seed 1` took 21.9, 21.2 and 22.3 s on cold nodes. With `--warm-up 12` it took 21.7, 20.2 and 21.1 s, and its first result came after 3.4 s, against 4.7.

### Other shapes of program

These ran on a VM of 32 cores, each at the commit that its row names, and have not been timed there since. For `e55559ec` it had no AVX-512, and its host was busy: each series waited about 180 core-seconds for cores.

| program | seconds | beside |
| --- | --- | --- |
| `million-short` on 4 nodes, `ea37ee08` | 154, 104, 90, and 2,964, 2,480, 2,389 core-seconds | target: 1,800 core-seconds, **missed**; without AVX-512, sampling alone is [about 700](room-for-logs.md#at-full-size) |
| A million objects that are each called once: `fanout` with `holders=1000000` and `value_bytes=8` on 4 nodes, `e55559ec` | 12.3, 18.4, 13.9 to the end | target: 10 to the first result, **missed** |
| `tree` on 8 nodes, `e55559ec` | 4.8, 5.0, 4.4 | `bc2a405`, on a quiet VM: 3.3, 2.7, 2.5 |
| `stencil`, the same | 7.9, 6.2, 6.2 | 4.3, 4.1, 3.7 |
| `fanout`, the same | 4.0, 4.1, 4.2 | 2.4, 2.1, 2.1 |
| [Large state](../docs/state.md): `turnover` on 5 nodes, `88dfb7f7` | 41.5, 33.0, 33.4 | checkpoints are 22% to 27% of that |
| [Large values](../docs/values.md): `scenarios` on 4 nodes of 2,100 MiB, `f7cffac2` | 16.4, 15.0, 14.9 | one plain thread: 24.7 |
| `transpose` on 4 nodes of 4 GiB, `e55559ec` | 36.7, 45.1, 28.9 | one plain thread: 20.1 |
| Short rounds: `auction` with 32 merges on 8 nodes, `e55559ec` | 14.4, 14.9, 13.3 | the reference: 8.1 |
| Taking turns: `rally`, a million rounds on one node, `558484af` | 3.0, 3.3, 3.0 | Pekko: 5.6, 5.8, 6.8 |

    bench/run scenarios --nodes 4 --heap 2100m        # and so for the others
    bench/run plain scenarios                         # or reference
