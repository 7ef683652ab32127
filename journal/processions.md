# A ring that can't huddle

**Problem.** [Three audits](auditing-the-promises.md#an-eighth-review) had twice failed on time, on an overloaded machine. Each had a ring that [`Huddle`](huddles.md) left alone: two because their
clusters had only 7 and 12 nodes, and one because its 48 stops hold 576 MB. They needed to be between 1.3 and 4 times as fast.

All figures are from the shared VM, with one-core nodes and TLS, and are single runs unless two are given.

## Where a hop's time goes

`Granaries` passes one request round its ring. On 20 nodes of a quiet machine, each hop cost 0.75 to 1.2 ms of CPU on the network's threads, and 0.6 to 1.1 ms on the workers, for three wakings in all.
In a profile, about three fifths of that was Java code, and no function outside it stood out but the waking itself. Each node runs that code once in 20 hops, so we take it to be cold caches.

## Failed: compiling differently

These four ran side by side, for 14,400 hops.

| the JIT | seconds | the JIT's own CPU seconds |
| --- | --- | --- |
| as usual | 21.0 | 15.2 |
| only the quick compiler | 17.2 | 8.5 |
| the optimising one after 600 calls, not 50,000 | 18.4 | 74.2 |
| the quick one after 30 calls, not 200 | 18.2 | 17.7 |

None gains a fifth. So there had to be fewer hops between nodes.

## Rejected on paper: fewer, larger shards

`Grain` could give a ring one shard for each node. But whoever took over a lost node's shard would then have twice the state and twice the work, a ring that computes could not be balanced, and the graph does not say which kind of ring it is.

## Chosen: trade places

Each checkpoint now names the shard that gets most of its batches, if one does. When a run is light, `Procession` follows those names, and gives the line the same places in a better order. It is a permutation, so no node gets more shards,
and the shards stay small. Once faults have scattered a third of the line, it is made again.

| `Granaries`, 19,200 hops on 20 nodes | before | lined up |
| --- | --- | --- |
| a quiet machine, side by side: a first run, and a second | 20.1, 16.2 | 13.3, 10.4 |
| wakings of the network's threads in the second | 54,500 | 33,400 |

A lap crosses 20 times, not 48. The gain is less than that, because the first seconds come before the move, and a hop within a node is not free.

**What an independent review found** in `723411e`, mostly by driving it with made-up loads:

- It stacked a pipeline's busy stages on one node, and then fought the balancer. Now no node may end up busy enough to be balanced, and each lining up doubles the wait for the next.
- Chains that had long been idle counted as a gain, so that one working shard could have 5,989 moved. Only working shards count now.
- A run on a lone node whose cluster grew to three was taken for a huddle, and all its shards were restarted. A huddle is now known by its shards' having come together.
- Neighbours that grow at once do so on one node, where dealing had kept them apart, and can fail the run. **We first left that, and only documented it,** since any recovery can put two neighbours together too. That was wrong: the audit of `a03fe60` then wrote such a ring,
  which failed where `1fbad2b` finished. Now the node withdraws, as from a huddle, and all shards are dealt out in turn. Recording the lining up in the ledger would have made older ledgers unreadable, so a new leader assumes it.
- The audit of that fix, `57fca26`, found two more. An object that fits nowhere filled all twelve nodes in turn. And our rule for ending that, to fail once every live node had withdrawn, also failed a sound run whose other nodes were only down. Now the fourth withdrawal fails the run, whoever is live.
- The audit of `aa975df` showed what that costs: neighbours that fill four nodes at once fail a run that might have had room. That is not mended. Counting the deals, and not the nodes, is untried.

Neighbours that turn busy and grow past 16 MiB can't be parted by balancing. That is left, and costs only time.

## Huddles from seven nodes

By reasoning, lining up does little for `Carousel`, most of whose packets are for its children. We had guessed that a small cluster has little to gain from a huddle. It has:

| `Carousel` at scale 20, side by side | 1 node | 3 | 7 | 12 |
| --- | --- | --- | --- | --- |
| seconds: a first run, and a second | 5.0, 3.3 | 9.7, 4.3 | 13.1, 6.5 | 14.2, 7.5 |

So a run may now huddle from seven nodes, which leaves two without a seat in the control group. Two first attempts were too timid. At a load of about 120:

- **We asked for an eighth of a core a node**, and at most a quarter on any one. But loads are measured by the clock, and a worker that is kept waiting in mid-slice seems busy. The rings hovered about those limits, and took 20 to 40 s to be moved. With a quarter and a half, that was 8 to 17 s.
- **One huddle was given up after two seconds**, as slower than before, when its node had barely restored it. The pace is now judged only after three.

**Weak.** The usual audit has seven nodes, so some of its runs now huddle, and test links and recoveries less. `--nodes 6` keeps every run spread.
