# Sharing writes: a packet lingers for a part of the time that it would wait anyway

**Problem.** On one-core VMs a small write costs as much as some 20 KB, by a rough fit to our runs, and a ninth of `night` on 64 of them sent 179
packets a node and period. `Pace` held back every batch of a shard that had more to do, for a time that grew with the cluster.
That delayed claims, which the run waits for, as much as assessments, which it doesn't.

**Options.** Only the last was built.

1. *Call a batch bulk if it names an unfilled future.* Marks name none, and `fanout` passes an unfilled future along its critical path.
2. *Hold outboxes at their shard.* That makes segments longer too, but does nothing for the second hop, where a corner would still
   write each packet as it came.
3. *Hand slack upstream,* so that a region's senders know that its policies have a long queue. It needs a rule for cycles. The
   catalogue now sends in bursts instead, which gives most of the gain.
4. *Measure the wait at the receiver.* An inbox estimates how long its words wait (`QueueDelay`), the link tells its sender a quarter of
   the least (`Slack`), and each hop holds a frame until the next multiple of that time (`Linger`). Any urgent frame takes the others
   along. It knows nothing of the program, and a wrong guess costs one late batch and makes the next guess twice as cautious.

**Measured** on 64 one-core VMs with the standard delay, one run each, on different VMs. Other changes came between the rows, and
lingering was never turned off to compare, so the table shows the sum of all of them.

| ninth of `night`, no faults | seconds | packets a node and period | KB |
| --- | --- | --- | --- |
| `bc2a405`, cold, from an earlier sitting | 129, 134 | 179 | 800 |
| lingering, policies with their books, the catalogue 32 periods ahead | 133.6 | 91 | 930 |
| the same with 4 samples, and so one period ahead | 54.0 | 117 | 668 |
| with tasks, packed runs and queues that are stored once | 111.5 | 75 | 793 |

The targets were 60 packets and 450 KB, and 20 s for the loop alone. All are missed. In the last row we counted each write by the
most urgent frame in it, as the mean node's rate:

| | writes a second | frames a second | KB a second |
| --- | --- | --- | --- |
| batches that may not linger | 49 | 71 | 471 |
| batches that may linger for 4 ms | 7 | 13 | 65 |
| batches that may linger for 17 to 537 ms | 12 | 229 | 515 |
| links' probes and acks, for each epoch | 26 | 78 | 10 |
| the overlay's receipts | 19 | 61 | 5 |
| checkpoints and other blobs | 23 | 10 | 2,287 |
| all else | 32 | | |

So what can wait does share its writes, 19 frames to one. Checkpoints are two thirds of the bytes.

**Wrong guesses.** We expected halving the packets to shorten the run. It did not: the slowest node set the pace, and was 0.8 to 0.95
busy while the mean was under 0.5. And letting the claims of a shard with tasks linger for 4 ms only changed their row in the table, to
57 writes for 124 frames, in a run under faults whose moves had scattered each book's policies.

**What would be needed.** Claims should wait until all of a node's shards have made theirs, rather than for a fixed time. An epoch
should cost one probe for each pair of nodes, not of shards, and that could serve as the overlay's receipt too. Books' arrays of years
are stored two to four times over.

[Since then](one-write-a-round.md) the first has been built, and most probes have gone.
