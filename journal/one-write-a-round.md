# One write a round, and nothing that nobody waits for

**Problem.** With [lingering](sharing-writes.md), a ninth of `night` on 64 one-core VMs sent 75 packets and 793 KB a node and period.
On 600 under faults it was 226 and 1,200, and the network was the largest wait on the critical path, 50 s of 198. A fit to those
runs puts a packet at 0.3 ms of a node's core, and a byte at 35 ns.

**What the writes were for.** We ran the real model on simulated whole nodes, with each worker charged the real time of its code and a fixed time
for each sample, and counted each write under the most urgent frame in it. On 600 nodes it had a tenth of the events, which leaves
every link in use, but makes credit rare. One run each, without faults, for a node and period:

| writes | 600, before | 600, at `4d5e8eb6` | 64, before | 64, at `4d5e8eb6` |
| --- | --- | --- | --- | --- |
| claims | 3.0 | 3.0 | 3.9 | 4.1 |
| the index | 1.2 | 0.7 | 1.1 | 1.0 |
| assessments | 4.1 | 6.2 | 2.2 | 2.5 |
| probes and acks | 9.1 | 4.9 | 4.2 | 2.6 |
| the overlay's receipts | 10.4 | 3.2 | 2.8 | 0.7 |
| credit and pins | 1.3 | 1.4 | 2.9 | 1.3 |
| all else | 5.1 | 4.3 | 7.3 | 8.4 |
| **all** | **34.2** | **23.7** | **24.4** | **20.6** |
| a period took, in ms | 157 | 141 | 125 | 137 |

So at 600, bookkeeping was three fifths of all writes. The runs' moves and epochs differ, so a row's change of under one write means little,
and the second run's window held a call for checkpoints but no commit. The last column was taken just before receipts for calls were made prompt again.

## Epochs without probes
A checkpoint asked each of its receivers what had arrived: four writes a link, over two hops, and then a receipt.

1. *One probe for each pair of nodes.* This was the plan, and it was a **wrong guess**. At 600 a region's 65 links go to some 60 different nodes.
2. *The receiver acks at its own checkpoint.* That halves the frames, by reasoning, but an epoch would still wait for the slowest of 40,000.
3. *Don't ask.* **Chosen.** Receivers ack unasked, in writes that are made anyway, and a checkpoint stores what is not acked yet if that
   is under 24 KiB for the link. Once the simulated ninth was under way, all stored batches came to between 1% and 9% of an epoch's bytes.

Two things had leant on the probes. A pin must reach its home before the commit, so its link still asks. And the end of a run is found from
checkpoints with nothing in flight, so one that stored an unacked batch counts as busy, and the next one asks.

A node now sends each pin once, and not once for each shard. That, and waking a shard only for links that need it, also cured a weakness that had been hidden by
a test's seed: `fanout` at the simulator's slowest pace got stuck for 3 of 8 seeds at `8451c7b`, and now for none of 12.

## What is waited for
- **Claims** lingered for 4 ms at each hop. They now wait for the node's other woken shards that send to the same node, one turn each, and then not at all.
  The count did not fall: the old linger had gathered as much. The gain, by reasoning, is 4 ms of each loop. We rejected waiting until the whole
  node is idle, which would hold the group's reply behind its neighbours' claims.
- **The index** went down a tree of two levels, each of two hops. The tree now follows the overlay's own first hops.
- **Credit** was as urgent as the requests that it invited, although a policy that gets it has 17 periods' worth left. It now lingers by that measure.
- **A queue's wait** was sampled by following one word, and fell to nothing when a burst came in two parts. It is now length over rate.
- **Checkpoints** left all at once, 6 MB three times over from each node. The network's share of the critical path was 0.41 and 0.54 in the two seconds before
  a commit on 200 VMs, against 0.25 at other times. They are now paced.

**What failed.** With every receipt lazy, a chain of calls across broken links missed its limit of 10 s, so a call's receipt is prompt. A lost last frame then took
2.1 s to be missed, so a scout now follows it after one. A silently broken path is still left a second later than it was. And with less traffic
to stand for signs of life, judges probed more, so two that judge each other no longer take turns.

## On VMs
Under the standard faults. Lending tasks and other changes came between the rows of a pair, so the times are not this work's alone.

| VMs | | seconds | packets | KB | `network` on the critical path, s |
| --- | --- | --- | --- | --- | --- |
| 64 | before | 80.4 | 68 | 737 | 13.7 |
| 64 | after, three runs | 68.4 to 73.6 | 50 to 56 | 685 to 791 | 6.0 in the first |
| 200 | before | 100.4 | 93 | 724 | 30.2 |
| 200 | after | 80.4 and 76.9 | 67 and 79 | 631 and 711 | 17.9 and 15.0 |
| 600 | before | 204.2 | 226 | 1,201 | 49.6 |
| 600 | after, three runs | 75.9 to 85.7 | 83 to 101 | 650 to 736 | 22.5 to 28.7 |

The target of 60 packets is met on 64, and that of 450 KB is missed. So is that of 20 s for the loop alone, which took 36.7 s in one run without faults, where it had
taken 54. It sent 77 packets and 431 KB a period. Of 33.9 s on its critical path, 18.3 were hops, most of them of 20 to 100 ms where the wire takes 2, and 5.6 were waits for a
core. Only 2.7 s of the hops ended at the group's node. We did not find out what a hop waits for. The cores were 41% idle, and tunnels and the kernel took 23%.

**A stall that we could not explain.** On 600, some 20 to 35 hops of a run took 0.2 to 0.4 s, which is 7 to 11 s of the path. Most carried claims, and the same few connections
recur. They were there before this work, and they look like one of TCP's timers: a lost segment, or a window smaller than the VMs' segments of 60 KB. Some 700,000 messages through a local
tunnel with that MTU never stalled so unless it dropped packets. Then a least timeout of 50 ms (`TCP_RTO_MIN_US`) halved the worst delay, for 15% more retransmissions. It has not been tried on VMs, so
it is not built in. The harness now records the kernel's counters, which will tell the two causes apart.

**What 450 KB would need.** In the simulated ninth, requests alone are 280 KB over their two hops: 110 of assessments, 55 of claims, and the rest the books' totals
and the strikes, which a ninth does not shrink. That leaves 57 KB for each of three copies, which is one period's assessments, packed. Checkpoints hold each of them up to three times:
queued, as a task's argument, and as its result. They would have to hold each once, and nothing else.

Fewer copies would save a third of that, and we did not try it. By reasoning, with two copies a cut of 60 nodes in 600 takes some node together with both of its
holders 45% of the time, against 6% with three, and the run must then wait for the cut to heal. A code of two parts and two checks gives 20%.
