# 600 machines in slow motion

**Problem.** The [remedies for 600 machines](slow-is-not-dead.md) had never been tried at that size, and there were no VMs left to try them on. 600 processes on 32 cores show
something else: each has a twentieth of a core but the usual timeouts, so they suspect each other, and what they do about that hides everything else.

**Options.**

- *Scale every timeout by a setting.* It would touch dozens of constants, and Ratis's and Netty's too, and what was tested would not be what ships.
- *The simulator.* It has no grid, no Ratis and no JIT, which is where the trouble on 600 was.
- *Chosen: slow the clocks.* `bench/dilation` preloads a small library that slows a process's clocks and stretches its waits, and gives each node the same fraction of a core
  through a control group. The nodes are the real ones, unchanged.

**What it can't show.** Packets cross loopback, without TLS, and not the tunnels whose failures and cost mattered on the VMs. No machine is slower than another, and disks seem many times too fast. On
the other side, twenty processes share each core's caches, so a packet costs more than it would. Heaps are 640 MiB, and the nodes start at full speed. When the machine's cores are all busy, every node has less than its core, and the times
are too high. We did not calibrate it against a run on real VMs. **So it shows that the protocols hold up at this size, and does not measure the target.**

## The first three runs

All had 600 one-core nodes, seed 1, and the standard faults and delay, but kills that keep unsynced writes. Seconds are those of the slow clocks.

| job | factor | commit | first result | outcome |
| --- | --- | --- | --- | --- |
| `night` | 12 | `c707300`'s runtime | 9.3 | Stopped, with 127 of 402 results after 82 s. Other work disturbed it. |
| `flood` | 8 | a little before `eb3084d` | 10.0 | **All 402 in 88.4 s, with the right bytes,** through eight faults. |
| `night` | 14 | `eb3084d` | 9.8 | Stopped, with 86 results after 55 s, since the rest would have taken over half an hour. |

The bytes of the two that were stopped were not checked. In none was a healthy node suspected, and the leader changed only when a fault struck it. On the VMs the first result had taken 40 s or more,
and hundreds of healthy nodes were suspected.

| fault | `flood`: longest wait | the second `night`: waits of over 1 s |
| --- | --- | --- |
| lost disk | 1.6, 1.2 | none |
| pause | 2.9, 2.6 | 2.6 |
| leader killed | 2.8 | 1.8, 1.3 |
| cut | 4.4 | 3.2, 4.0 and 1.8 in a row; it took the leader too |
| group's node killed | 2.4 | none before it was stopped |
| reset | 1.8 | |

## Where `night`'s time goes

Between faults a period took about 0.4 s, and the faults cost about 12 s a minute, so the whole would take some 220 s. That is an extrapolation.

- **Arithmetic.** In the first run the workers spent about 150 ms on each node's period, and 86% of their samples were in the sampling loop. That is over twice what the target
  assumes: these are busy virtual cores that share their hardware. Such cores need about 60 s with no overhead at all.
- **Packets.** `flood`, which has next to no arithmetic, cost each node 75 ms a period, start included. In `night` the network's thread took half as much as the worker, and after 45 s most of its code
  was still in the JIT's profiling tier. `flood`'s pace doubled after 65 s, which may be that code being optimised at last, or a faster minute of the VM.
- **Waiting.** The mean node was busy 0.55 to 0.6 of the time, and the busiest 0.85 to 0.97, as [on real VMs](small-machines.md).
- **A cut that takes the leader** costs 9 s, where one that doesn't costs 4.4. The old leader steps down after 2 s, and the new one then waits out a whole patience from its own election. In the first run that wait was
  4.7 s, results stopped for 4.4 and then 5.3, and we blamed its having to meet 600 nodes, since nodes on loopback did not greet their voters beforehand. They now do, and the cut was still slow.

**What would be needed** for 120 s: cores as fast as the target assumes; the network's code optimised within seconds, not a minute, for which [lower thresholds](balancing-by-measurement.md) were no gain on small clusters; and a new
leader that counts a silence from when it began, which needs the followers to hear heartbeats too.

## `night` to its end

Left to run for 40 minutes, at a factor of 13 and on `eb3084d`, **`night` finished under 17 faults in 176.9 s, with the right bytes.** Builds and other trials ran beside its first half.
Our extrapolation above was too gloomy, because the pace doubled half-way, as `flood`'s had: a period took about 0.45 s at first, and 0.2 s after 115 s. These are a node's CPU times, as means of 60 nodes:

| milliseconds a period | worker | network's thread | optimising JIT |
| --- | --- | --- | --- |
| the first 296 results, with the start | 147 | 63 | 16 |
| results 296 to 348 | 108 | 20 | 3 |
| results 348 to 399 | 93 | 16 | 3 |

**A remedy: the JVM's own thresholds.** Ours are ten times as high, and among 600 nodes each sees so few packets that its code took 200 periods to reach them. So we ran it again, with the same faults and
the usual thresholds, and stopped after 71 s. The network's thread was down to 33 ms a period between results 59 and 106, but the JIT took 38 ms a period there, and had used 9.9 s where the first run's used 5.2 in all.
It had 74 results after 55 s, where an undisturbed run at our thresholds had 86, and 108 at the end, where this disturbed one had 87. So the one cost replaces the other, and ours stay.

**A wrong guess** was that the worker's 147 ms were cold code too. In a profile, three quarters of its samples were in the optimised sampling loop. The same loop in C, timed beside the second run, took 2.4 to 2.8 ns a sample
while the machine was full, and 1.1 to 1.5 ns now and then, mostly during a stall. So a node's arithmetic here depends on what shares its hardware, by a factor of two, and we can't say how much of the faster second half is the JIT's doing.

At the pace of its last minute, faults included, the whole would take about 110 s. **What would be needed** is that pace from the start: code that is optimised before the run, which a cluster that stays up has for everything but the program itself, and which a
cold JDK 25 can't load. We did not measure a second run on a warm cluster.
