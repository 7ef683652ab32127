# Placement for locality, or for balance

**Problem.** Shards that are neighbours in the graph talk most, so putting them on one node saves messages. But neighbours
are also busy together: an event strikes adjacent regions. Scattering them costs messages and evens out the work.

**We kept balance.** It was faster in every comparison, by about a fifth without faults. Commit `1e3f275` has both designs,
and `b3966fe` removes the other. To run that one there, start each node with

    IDEM_JAVA_OPTS="-Didem.placement.locality=true -Didem.placement.fixed=true"

- *Balance*: shards are dealt out over all nodes, and then [moved by measured load](balancing-by-measurement.md).
- *Locality*: each node gets one stretch of neighbouring shards, and keeps it. A lost node's shards are dealt out.

## Measurements

`evening`, seed 1, at `90a15a0`, on one-core VMs with TLS and a 2.8 GB heap, freshly started for each run. Times are from
launching `idem submit` to the last result on the client's disk. The VMs are shared, differ in speed by up to a factor of
two, and pass their traffic through tunnels that use the same core. Every run gave the right bytes.

| nodes | faults | balance, seconds | locality, seconds |
| --- | --- | --- | --- |
| 64 | none | 65.4, 72.0 | 82.1, 85.2 |
| 8 | none | 418.7, 422.4, 429.9 | 527.9 |
| 8 | the standard ones, by killing | 888.4 | 1,027.3 |
| 8 | the standard order, with power losses and a destroyed machine | 813.1 | 874.8 |

The 64-node runs alternated on the same machines. The 8-node runs went side by side, each on its own eight machines, so
they also compare machines. Their submissions shared three cores, and their first results came after 22 to 38 s, against
8 to 9 s on 64 nodes.

**Scaling.** From the middle 8-node run to the mean of the 64-node ones is a factor of **6.1**, and between single runs
5.8 to 6.6. The target is 6.5, so it is missed.

**Locality and standing still were measured together**, so these runs don't say which of the two costs the time. One
earlier pair of single runs points at standing still. On 64 one-core VMs, on 400 periods with a ninth of `night`'s
policies and events, scattered shards took 112.4 s when they were never moved, and 82.3 s when they were moved by load.
Locality as the starting point for the balancer was not tried, and neither design was run on `flood`.

## Under faults

[faults-8.csv](../docs/data/faults-8.csv) has the time of every result and fault. Each node delayed what it sent by 1 ms
plus up to 1.5 ms. Faults began 29 to 35 s after the launch, which is within seconds of the first result.

| run | faults | recoveries | longest wait for a result |
| --- | --- | --- | --- |
| `kills-balance` | 90 | 74 | 60 s |
| `kills-locality` | 107 | 91 | 85 s |
| `power-balance` | 72 | 59 | 64 s |
| `power-locality` | 75 | 56 | 61 s |

Without faults, results come in pairs about 20 s apart, so a single fault's stall can't be read from these runs.

They differ from the standard faults in these ways:

- In the `kills` runs each node decided for itself whether it was the victim, by clocks up to a second apart. So the node
  that had just taken over the book, the group or the lead was often struck a second later too. Unsynced writes survived.
- In the `power` runs a machine lost power, and its unsynced writes, wherever the standard kills. Those victims were
  chosen blindly; nearly half held the lead, the busiest book or the group. The third lost disk was a machine destroyed for
  good, so seven finished the run.
- Cuts and power losses fell behind their timetable by up to 4 s a minute, and so came to overlap with other faults.
  A pause or reset that drew a dead node did nothing. `kills-locality` had no cuts in its last 150 s.

**Weak.** On eight nodes, faults double the time under either design. One or two nodes are away at most moments, and they
come back with a cold JIT; we did not measure how the rest divides between replay and moves. A design that never moves a
shard gives nothing to a node that returns, until another fails: once, four of eight live nodes held all the shards.
