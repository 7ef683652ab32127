# What a period costs on one-core machines

**Problem.** The arithmetic of one of `night`'s periods is 65 to 80 ms on each node, yet a period took 170 to 240 ms. We gave 16
and 63 one-core VMs the work that each would have on 600, for 160 periods, with the standard delay. An altered build logged when
each node had each index, and when its regions, policies and books ended each period.

**How far to trust this.** Each figure is one run. The VMs changed under us: on one set the workers used 80 ms a period, and on
the next, with nearly the same code, 115 ms. Only figures in one table share their machines. Many runs were cut off at 42 s,
before their last results, and their bytes were not checked.

## The profile

On 16 VMs, of 28 s a node was busy for 21: 12.7 in its worker, 1.7 in its network thread, 1.4 compiling, and about 4 in the
kernel and the tunnel. It sent 880 packets a second. We estimate that a packet and its acknowledgement cost 0.35 ms, both ends
together. Some VMs were 1.8 times as slow as the rest for tens of seconds, and paid three times as much for a packet.

On 63, the last node ended a period 350 to 400 ms after the median one. From there to the next index on every node was about
100 ms. So the run waits for stragglers, and a different one every few periods.

## Kept

| remedy | why | measured |
| --- | --- | --- |
| A policy samples a whole period before it waits for the index (`3f28e83`) | It can then be two periods ahead of the slowest, not one. This is a change to the model, with the same requests and bytes. The peers' policies are as they were. | 338 ms a period before, and 265 after |
| A young generation of 40 MiB, touched beforehand | Pauses of 100 to 250 ms struck some node twice a second. | 67 pauses of over 40 ms in a run, and 1 to 5 after; no clear gain in time |
| A turn ends where requests start to carry another future, and `Rota` forgets debts when idle | A node began the next period before it had finished one. The shard that ended last also began last. | From an index to the median node's last claim: 115 ms before the second change, and 41 after. No clear gain in time |
| `Cadence` rests for 20 times as long as the checkpoints took | A checkpoint of 330 KB a node stalled the run for 350 ms. We had estimated 100 ms, from its size. | Rests of 5 to 9 s, not 2 to 3; not timed alone |
| Batches of a shard that has more to do wait for company at each hop | Packets are dear. | With a wait of 56 ms, 14% fewer packets, and 45 ms more on the way to the books; no gain in time on 63. It is meant for 48 neighbours, where it was never turned off to compare. |
| Moves come at least 7 s apart, and a node takes few at once | A round of moves stalls the run for up to a second. A restarted node was handed all of a lost node's shards while its code was still cold. | Under faults, 362 results in 155 s before, and 328 in 140 s after: no gain |

## Wrong guesses

- **A node can time its own core.** Each timed a short loop of integer arithmetic, so that its speed would be known before it had
  work. The loop saw a slowness of 1.0 to 1.2 on nodes whose shards cost 1.8 times as much. Presumably it doesn't compete for
  the same part of a shared core. It was not committed.
- **Balance more often while the load is uneven** (`ca2f8fd`, removed in `dcb3a0c`): 273 to 285 ms a period, against 265 to 272.
- **Let any rest wipe out a shard's debt** (`9078b9c`). Shards that woke often then starved the rest. The simulator caught it.
- **The catalogue should run further ahead.** Two periods and one were level, at 273 to 285 ms. One queues less, so it stayed.
- **The sampling loop should be vectorised.** In blocks it is 1.4 times as fast with AVX-512, but takes 1.8 times as long with
  AVX2.
- **The compiler should yield to the worker.** A lower priority made no difference that we could see.

## Under faults

With all 400 periods and the standard faults, the last two rehearsals saved 362 results in 155 s and 328 in 140 s before they were
cut off. An earlier commit had finished in 100 s, on other VMs and without the grid. **We did not run both on the same machines,
so we don't know how much of that loss is ours.** The last rehearsal, at `4c8629d`, had these longest waits, in seconds:

| lost disk | pause | leader killed | cut | group's node killed | reset |
| --- | --- | --- | --- | --- | --- |
| 1.0, 1.4, 1.2 | 3.3, 2.5, 2.6 | 2.4, 2.2 | 2.8, 9.7 | 1.8, 1.4 | under 0.9, 1.2 |

The second cut took the leader, and probably most of the voters, since seats had moved. The third pause happened to strike the
leader. Its successor wrongly suspected 19 nodes and heaped their shards on a few others, and no result came for the last 11 s.
`a07fc75` addresses both, and was not rehearsed.

**The grid was not the cause.** At `9bc02bd`, on one set of 63 VMs, the same job under faults took 94.1 s with every node connected to
every other, and 88.1 and 91.6 s through the grid. [Much else had changed](earlier-phases-first.md#on-63-one-core-vms) by then.

One rehearsal failed altogether. A class cache that had been copied from another machine made every node look for its jars in the
wrong place, so that no two could greet each other.
