# Placement for locality, or for balance

**Problem.** Shards that are neighbours in the graph talk most, so putting them on one node saves messages. But neighbours
are also busy together: an event strikes adjacent regions. Scattering them costs messages and evens out the work.

**We kept balance, for `evening`'s sake.** On one-core VMs it was faster in every comparison, by about a fifth without faults.
**On `flood`, on one machine, it gains nothing.** The two were level without faults. With them, locality had the better mean
and the better worst run, though by less than balance's two runs differ. Locality also sent about a sixth fewer bytes.

Commit `1e3f275` has both designs, and `b3966fe` removes the other. To run that one there, start each node with

    IDEM_JAVA_OPTS="-Didem.placement.locality=true -Didem.placement.fixed=true"

- *Balance*: shards are dealt out over all nodes, and then [moved by measured load](balancing-by-measurement.md).
- *Locality*: each node gets one stretch of neighbouring shards, and keeps it. A lost node's shards are dealt out.

## `evening`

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

## `evening` under faults

[faults-8.csv](figures/faults-8.csv) has the time of every result and fault. Each node delayed what it sent by 1 ms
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

## `flood`

    bench/run flood --nodes 8 --seed 1 --heap 4g --counters --faults standard --usual-wait 0 \
        --node-jvm=-Didem.placement.locality=true --node-jvm=-Didem.placement.fixed=true

8 node processes at `1e3f275`, on a 32-core VM with nothing else to do. The designs were run in turn, and each cell lists the
runs in order. *Both* starts from locality and lets the balancer move shards: it leaves out `fixed`. Every run gave the right
bytes. Each run with faults met five, whose kills kept unsynced writes. Bytes sent include the copies of checkpoints, and
miss some of what killed nodes sent.

| faults | design | seconds | core-seconds | the idlest node's core-seconds | sent, GiB | longest wait after a fault |
| --- | --- | --- | --- | --- | --- | --- |
| none | balance | 33.4 / 32.1 | 802 / 805 | 90 / 94 | 42.5 / 45.0 | |
| none | locality | 34.0 / 32.6 | 829 / 796 | 91 / 88 | 36.1 / 37.2 | |
| none | both | 31.7 / 34.2 | 776 / 842 | 90 / 98 | 35.7 / 36.8 | |
| standard | balance | 52.6 / 44.8 | 1,035 / 911 | 92 / 75 | 54.3 / 49.8 | 3.9 / 2.6 |
| standard | locality | 46.0 / 46.6 | 943 / 929 | 49 / 42 | 45.2 / 42.8 | 2.6 / 3.5 |
| standard | both | 46.5 | 907 | 70 | 44.3 | 4.6 |

**Without faults the balancer moved nothing**, from either start: each run started its 250 shards once. So *both* repeats
locality there, and those four runs show the noise, 31.7 to 34.2 s. Balance lies inside it.

**With faults, locality left its idlest node with about half the work that balance gave it, and was no slower.** By
reasoning only, one machine hides both designs' costs. Its nodes share the cores, so what one leaves idle the others can
partly use, and bytes over loopback are cheap. On separate machines with a slow network, locality's fewer bytes could win
on `flood`.

**Both** kept locality's saving in bytes, and gave more work to the idlest node. It was not faster here, but it is the
design to try next on separate machines.

## Not measured

`flood` on separate machines; `evening` on one machine, or starting from locality with the balancer on; more than 8 nodes
under faults; and a second run of *both* under faults. Two runs a cell can't show a difference of a few percent.
