# A light run on a busy machine

**Problem.** A program that passes one request after another round a ring does next to no work, and so should hardly notice what else is running. But
[three audits](auditing-the-promises.md#a-seventh-review) failed because such rings took 6 to 25 ms a hop, on a machine with a load of 150. A hop waits twice: for Linux to give
each of its threads a core, and for the node's worker to finish another run's slice.

All figures are from the shared VM, with one-core nodes and the audit's `Carousel` and `Granaries`.

## Failed: short time slices from Linux

Since 6.12, any thread may ask for a slice of 0.1 ms in place of 2.8, and is then run sooner after it wakes. It looked certain. Twelve processes that pass a byte round
and work for 0.1 ms at each hop, beside 120 busy loops, took 0.66 and 0.82 ms a hop as usual, and 0.18 and 0.26 with short slices. A first trial with Idem, beside an emulated cluster whose load
kept changing, seemed to agree, so we built it (`b886da8`).

Then we set the slices of a running cluster from outside, beside 120 busy loops, and took them in this order:

| slice | `Carousel`, seconds | `Granaries` |
| --- | --- | --- |
| usual | 11.6 | 11.4 |
| 0.1 ms | 7.2 | 4.6 |
| 0.1 ms | 7.7 | 3.6 |
| usual | 7.6 | 3.8 |
| 0.5 ms | 4.5 | 2.8 |

The times follow the order, not the slice. So what we had taken for a gain was most likely the JIT, whose threads are starved too. Nor did the main job gain: 80 periods of a ninth of `night`, on 30 nodes that were
each held to a core, took 32.4 and 33.1 s as usual, 30.6 and 33.6 with 0.1 ms, and 33.4 and 33.5 with 0.5 ms. A native call is too much to keep for nothing, and `38afe46` removed it.

## Chosen: cut the other run's slice short

`FairPool` already put a light run first in the queue, but it still waited for the slice in progress, which is up to 4 ms. Now a shard gives its worker back, after a twentieth of its
slice, if a task of a run with credit is waiting. A run that presses too often loses its credit, and a run that is alone never has any.

Four clusters of five nodes ran side by side, two of each build. Each was warmed up, given `catloss` to run, and then three rings in turn.

| seconds | `Carousel` alone | `Granaries` alone | `Carousel` beside `catloss` | then `Granaries` | then `Carousel` | `catloss`'s periods a second |
| --- | --- | --- | --- | --- | --- | --- |
| before | 3.8, 3.7 | 3.1, 3.0 | 10.9, 10.9 | 10.7, 11.2 | 7.3, 7.3 | 0.51, 0.49 |
| `1fbad2b` | 3.8, 3.8 | 3.0, 2.9 | 6.5, 6.3 | 6.2, 6.6 | 5.4, 5.4 | 0.54, 0.58 |

The last column rests on 14 to 19 periods, so it shows only that the heavy run lost nothing large.

**What is left.** On a machine with five threads for each core, every thread gets a fifth of one, and so does the JIT. Nothing here changes that.
