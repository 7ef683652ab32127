# Slow is not dead

**Problem.** On [600 VMs](six-hundred-machines.md), healthy nodes were taken for dead or unreachable, and each move of their
shards added to the load. **Nothing here was tried on 600 machines.** It was reproduced on one shared 32-core VM, with other
work running. Each figure is one run, and all used seed 1.

## A large shard on a narrow link

Sixteen nodes shared eight cores. Each had a network namespace of its own, TLS, the grid, TCP Reno, and a link limited each way
by `tc`, with a queue of 4 s. No delay was added. The input had `night`'s catalogue of 37 MB, a two-hundredth of its policies,
and 20 samples. No fault was injected, and the runs were cut off. Their first 20 results agreed with each other.

| link | | false suspicions | leaders | first result | results |
| --- | --- | --- | --- | --- | --- |
| 50 Mbit/s | before | 2 | 1 | 30.6 s | 31 in 60 s |
| | after | 0 | 1 | 15.8 s | 99 in 60 s |
| 25 Mbit/s | before | 19 | 4 | none | none in 70 s |
| | after | 0 | 1 | 29.3 s | 40 in 70 s |

In two more runs at 50 Mbit/s, we killed the catalogue's node after the first commit. Results stopped for 13.0 s before, and 8.7 s
after; the link needs 6 s for that state. The old code had by then suspected healthy nodes three times and changed its leader, and the new one had not.

With BBR on twelve nodes at 50 Mbit/s, the old code suspected nobody. So it takes a queue that fills, as a tunnel's may.

**The cause,** by reading: the catalogue is 16 packs, all fetched at once. A piece of 1 MiB that took over 250 ms was asked of the next
holder too, and then the third. That is 48 MiB on the way to one node, or 8 s at 50 Mbit/s. Heartbeats have a connection of their
own, but not a link. The remedies were measured only together:

- `FetchWindow` lets 1 to 16 MiB be on the way, by how quickly pieces come, and waits longer to hedge while they are slow.
- Senders that replay their logs can fill a link too. So a node whose heartbeat is unanswered while much else arrives tells the
  leader, and is excused until that heartbeat times out. `Quarantine` makes a like allowance.
- A checkpoint used to be given up after 30 s, plus its size at 5 MB/s, which restarts the whole run. Now any piece renews the 30 s.

An independent review then found two ways in which these remedies could stall, and each has a test that failed:

- With holders that answer after 300 ms, the window is one piece wide, and 32 repairs took turns in it until all had timed out.
  Fewer than four were done in 30 s. Now only as many begin as the window has room for, and the rest are asked for again.
- The 30 s were renewed by other runs' pieces too, and by a corrupt copy that was fetched over and over. `Headway` counts a run's
  own, and others' only while it waits behind them.

Rejected by reasoning: counting any bytes *from* a node as a heartbeat, since one that can't hear would then never be suspected.
Uploads have no window, so a node's checkpoints can still fill its link the other way.

## Quarantine fed itself

We ran 600 processes with `night`'s 40,000 objects and 30 short periods, while other work happened to starve them. In under a
minute `Quarantine` set **532 nodes** aside, and the shards were moved 115 times. That build already had the remedies above, which
don't apply, since the starved nodes received little. Such a spiral may be what crawled on the VMs; we have no log that says so.

A broken pair's complaint lasts, while those of overload come and go. So a complaint must now last 10 ms for each host, and 2 s
for each other node that is or would be set aside. In a second starved run, not starved in just the same way, 2 were set aside.
**That run gave no result in 80 s either:** the failure detector suspected 94 nodes, some of which stayed silent for 25 s. A cap on
the number set aside was rejected, since a cluster that is split in two needs half of its nodes set aside.

## The leader's load

The same 600 processes, not starved, with the leader on a core that it shared with a busy loop. Both runs gave the same bytes.
The machine was busier during the first, so trust the packets more than the seconds.

| | before | after | how |
| --- | --- | --- | --- |
| bytes sent in the first 4 s | 28 MB | 4 MB | The 4,369 owners are packed once, as deflated differences (`NewOwners`). The old view was also sent twice. |
| packets received a second, between epochs | 1,300 to 1,600 | 700 to 900 | Reports without news come every 3 s, not 0.6, and a node that rests between periods is no longer called idle. Some 550 are heartbeats. |
| bytes received a second, while an epoch waits for a straggler | 750 KB | 300 KB | The same: each report repeats the host's checkpoints. |
| the leader's share of a core | 0.20 | 0.11 | |
| submission to the last result | 70 s | 63 s | |

An epoch still costs the leader two packets to each host, and about 0.7 MB. The coordinator now asks 48 hosts at a time for
the findings that it lacks, in place of their sending in turns. Views and heartbeats still don't travel along the grid's rows. The
cost of fewer reports is that `Cadence` may hear of one node's replay up to 3 s late, in a cluster of 600.

## A leader that is paused or cut off

On 28 such nodes at 200 Mbit/s, we paused the leader for 9 s, then cut it off with two nodes that had no seat, and did both again.
These are the seconds, to within a half, from each fault until the client had results steadily again.

| | pause | cut | pause | cut |
| --- | --- | --- | --- | --- |
| before | 5 | 5.5 | 2.5 | 6.5 |
| after | 4 | 4.5 | 2 | 4 |

The election itself took 1.0 to 1.8 s throughout. Another run of the new code went on to the end, with the reference's bytes. In an
earlier run of the old code, beside 600 other processes, one pause cost 17 s, and **we did not find out why**.

- A new leader gave every node up to 3 s extra, so those that were cut off with the old one were found late: 2.9 s after it began here,
  and now 2.2 s. By the rule, it was 4.6 s on 64 nodes. An answer to its announcement now counts as a sign of life.
- In three runs, a new leader suspected healthy nodes that had been cut off earlier. Presumably its one announcement had
  gone down a connection that broke in that cut. It now repeats one that fails, and two runs had no such suspicion.
- A client waited out its request to a silent leader. It now looks for a successor meanwhile.
- Election timeouts follow the nodes that have joined, not only those named at the start. Ratis has no call for that, so
  `RatisSettings` overwrites two of its fields. Holding back a seat's bids would not have kept an idle leader from stepping down.

A cut that takes most of the voters still stops results for as long as it lasts, which is probably what the 9.7 s on 64 VMs was.

## One rule for patience

Two thresholds for silent crowds and an allowance for new leaders became one term in `Patience`: 25 ms for each overdue node
beyond an eighth of all. That gives 450 silent nodes of 600 about the 12 s that they had, and a tenth of them nothing extra.
