# Fewer batches

**Problem.** About 35 ns of each request of `flood` were [paid by the batch](stubs-as-cursors.md). We counted the packets of its first hundred periods or so, in 64 shards of policies.
There were two batches of claims for each link and period, and **43% of all batches held only credit**. Each of those was logged, sent and acknowledged, and woke its receiver.

## Fewer shards
A shuffle has a link for every pair of a sending and a receiving shard, so halving the shards leaves a quarter of the links. These are single runs of `flood`, seed 1, on eight nodes of 2 GiB,
on 32 cores without AVX-512, in the order given. The machine grew quieter as they went on, so compare neighbours.

| shards of policies | seconds | core-seconds | of those, under the profiler |
| --- | --- | --- | --- |
| 192, profiled | 39.4 | 835 | network 119, JIT 102, taking in 54, ending slices 48, scheduling 48 |
| 64, profiled | 33.2 | 708 | 92, 83, 38, 26, 34 |
| 64, profiled, and every packet may linger for 2 ms | 34.8 | 765 | 98, 89, 42, 30, 37 |
| 32 | 30.6 | 653 | |
| 192 | 32.4 | 750 | |
| 64 | 29.3 | 664 | |

Lingering saved a seventh of the writes and no time, since a write already averaged 50 KB.

**Decision.** A graph with ten links or more for each shard gets one shard for each core and five more for each node, or two for each core if that is more. A node of one core keeps its six, so a lost node's work spreads as before.
Other graphs keep six for each core, since their links don't multiply, and small shards balance better.

## Credit in company
Each channel came due by itself, about every twelfth period, so nearly every turn of a book sent several batches of one note each.

- *Larger windows* would loosen the bound on memory.
- *Holding credit back* until more is due needs a timer, or a proof that no sender waits for it.
- **Giving it early** needs neither. A channel that has consumed half of what makes it due joins a list for its sender's shard, and all on that list get credit when the first is due. No credit leaves later than it did.

Counted again over a whole run, credit was 8% of the batches. Its gain in time was not measured alone.
