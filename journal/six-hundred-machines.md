# 600 machines: `night` finishes, but not under faults

**The target** is `night` in 120 s under the standard faults, and it is missed. Without injected faults, `night` saved all
its results in 280 and 312 s, with the right bytes. Under the standard faults it saved 76 of 402 in 293 s, and we stopped it.
There were two sittings of under half an hour each. All runs used seed 1, whose answer is known; a fresh seed would have
needed hours of the plain loop.

## The first sitting: no run finished

On 64 VMs, an input that gives each node the same work had taken 100 s under the faults. No wrong result was seen.

| attempt | what had changed | what happened |
| --- | --- | --- |
| 1 | | All 600 joined in under a minute. At submission the leader changed four times in 8 s. The first epoch took two minutes to commit, and the first results came after 129 s. A moved shard then couldn't fetch its checkpoint, and the run started again. We stopped it at 200 s. |
| 2 | nothing, by mistake | The leader changed at submission, nine nodes were suspected, and no result came in 50 s. |
| 3 | the first two remedies below | 599 joined, and the one node that we looked at had 591 connections before submission. No result came in 130 s. We did not keep this attempt's logs. |

**What we knew.** These VMs talk through tunnels that run on their one core, and above 256 machines those are set up on demand.
During each attempt, the VMs' own monitoring listed 15 to 50 machines as having missing links, and most others could not
reach a few of them. Largely the same machines recurred. Some stayed listed after our processes had been stopped. Most of
them still reached the leader, so they counted as alive, and a run needs every shard. We did not establish whether our
traffic broke those tunnels or their hosts were overloaded anyway.

**Remedies.**

1. *A storm of our own making.* A host that had no view yet reported every 50 ms, and each report was answered with the
   owners of all 4,369 shards. That is up to 12,000 large answers a second from one core. We found it by reading, and it would explain the changes
   of leader. Such a host now reports twice a second, and gets at most one reminder in 400 ms.
2. *Opening connections early.* A run has hundreds of nodes dial the same few holders in one instant. `Acquaintance` opens
   five a second after joining, and keeps them in use. It did what it should, and was not enough.
3. *Working around nodes that can't reach each other.* Until then, such a pair stalled a run for as long as the fault lasted.
   Hosts now knock on a silent peer, and report it after 6 s. `Quarantine` moves shards off the fewest nodes it can find
   that cover the complaints, for a minute, and twice as long each time after. It is tested with a lasting cut between two
   of four nodes.

## The second sitting

Nodes now talked only to [their row and column of a grid](grid-of-neighbours.md), and had run as
[1,000 processes on one machine](a-thousand-processes.md). [The rehearsals on 64 VMs](small-machines.md) did not predict the
target. We went ahead to learn whether the job finishes at all. A four-core VM was the client, and links had the standard delay.

| attempt | commit | nodes | faults | first result | last result | what happened |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | about `a07fc75` | 599 | none | 61 s | 279.9 s | The bytes were right, but the run never ended, and was cancelled. After 139 s we stopped one node by hand, whose tunnels stayed down. |
| 5 | the same | 598 | standard | 130 s | 76 of 402 after 293 s | Attempt 4 jammed the control group for the first 165 s. After that, 0.6 results a second. All 76 were right. |
| 6 | about `de013f2` | 598 | none | 40 s | 311.8 s | It ended properly, with the right bytes. |

In 5 and 6 the catalogue ran two periods ahead, not one. The faults of 5 began 12 s after submission, its kills kept unsynced
writes, and its nodes were warm. [The plot](figures/night.svg) shows every result.

**The grid helped.** The VMs' monitoring listed at most four machines with missing links, where it had listed 15 to 50.

**Where the time went.**

| cost | evidence | remedy |
| --- | --- | --- |
| The start: 40 to 60 s, and a slow minute after it | In 4, `Quarantine` set 13 nodes aside, one or two every 6 s. Only two were among the four that had lost links. At least five had just been given the catalogue, whose state is 37 MB: each seemed unreachable while it fetched, and the next began again. | None yet. We first blamed the search for paths. |
| False suspicions | In 6, the leader changed at submission. The new one sent the first view to 598 hosts, and then suspected 451 of them at once. Four fifths of the shards crowded onto the rest, and took 70 s to spread again. | `90e59fd` waits 12 s when hundreds fall silent together. **Not tried on 600.** |
| The end | In 4, every shard sent its findings again with every report. The group went through 26 terms in 90 s, each new leader began collecting afresh, and no new seat caught up within 3 s. | `de013f2`: hosts send in turns, and repeat seldom. Attempt 6 ended 12 s after its last result. That cluster's folder also named all its nodes, which makes elections more patient. |
| The steady pace: 0.4 s a period, or 160 s in all | 226 of 593 cores were running objects, and the busiest node 0.7 of its own. The arithmetic alone is about 0.1 s a period on these VMs. | Those in [small-machines.md](small-machines.md). We did not trace a period on 600. |
| Moving the catalogue | In 6 the balancer moved it five times, and the three longest waits, of 8, 12 and 35 s, each followed such a move. In the last, each node that took it was suspected, and handed it back. | The balancer now leaves shards of over 16 MiB where they are. **Not tried on 600.** |
| The leader's core | In 4 it was idle 17% of the time. Our process had 36%, and the tunnels and the VM's own overheads the rest. | Voters run no shards, and heartbeats are held for up to a second. |

**What would be needed.** [Some of this has since been done](slow-is-not-dead.md), but not tried on 600 machines.

- Let a node that is fetching a large shard stay in touch. We suspect that its heartbeats and answers queue behind the blob, in the
  tunnels or at the intermediates. Pace the fetch, and have `Quarantine` allow for it. This can be tried on 64 VMs, with `night`'s full
  catalogue and fewer samples: our rehearsals missed it because their catalogue was a ninth of the size.
- Take the leader out of the star: views, heartbeats and reports should travel along the grid's rows, so that it has 50 peers
  and not 600. The first view could also name the rule that dealt the shards, and not each of 4,400 owners.
- Even then, 120 s needs 0.25 s a period, which we reached only on 64 VMs, and without faults.

**Since then,** [slow-is-not-dead.md](slow-is-not-dead.md) has done the first of these, and the second in part: the first view is packed and reports are fewer, but the leader
still has every node for a peer. None of it has been tried on 600 real machines, only [on emulated ones](slow-motion.md). On 63, with the same work for each node, a period now takes 0.17 s
at the median, faults included.

## With tasks, one placer and judges among neighbours: 204 s under faults

**The target is still missed.** `night` took 204 s under the standard faults, where `bc2a405` took about 392. This was one sitting on 600
one-core VMs, with [the harness](../bench/machines/README.md), seed 1 and cold nodes. The runtime was that of `45f468b`, less some of its
last small fixes. Both runs gave the right bytes. A sample took 1.1 to 4.1 ns, so the arithmetic alone needs 38 s.

| run | first result | last result | faults | longest wait | workers | idle | packets and KB, a node and period |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1: by our mistake, the faults began before the submission | 28.9 s | 201.1 s | 20 | 17.5 s | 31% | 33% | 203, 981 |
| 2: [the faults began at 14.6 s](figures/night-600-faults.csv) | 17.4 s | 204.2 s | 19 | 7.9 s | 29% | 34% | 226, 1,201 |

On the way there, with the same work for each node and the standard faults, one run each:

| VMs | what was new | seconds | bytes |
| --- | --- | --- | --- |
| 64 | policies with their books, lingering, the new judges, moves that copy first | 397 of 402 results in 140 | not checked |
| 64 | sampling ahead in tasks | 99.2 | right |
| 200 | tasks stored once | 132.3 | not checked: we lost the client's record |
| 64, slower ones | the new placer | 107.6; before it and without faults, 111.5 | right |
| the same 64 | that placer with twice the margins, and a longer memory of speeds | 115.2, with about as many moves | right |

**What run 2 waited for,** by its trace, in seconds of 198:

| network | a core | messages | objects | failover | replay | sending | tasks | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | 37 | 18 | 16 | 15 | 14 | 10 | 8 | 30 |

Sampling has left the critical path. The run now waits for its loop, which made only about two periods a second. In the order in which we
would attack them:

1. **The placer churns.** It made 12,911 moves of 4,459 shards, mostly 300 to 600 every 3 s. Each move is a checkpoint, a fetch and a restore,
   parts policies from their book, and has every node subscribe again. When the sampling was done it took
   the idle nodes for a run that should gather, and moved 2,599 shards at once. Moves also seem to put epochs off: in run 1 none
   committed for 23 s, and a lost book then replayed for 11 s. The cost function prices a move far too low, and reads noise as load. By
   reasoning, this is behind much of the first three columns.
2. **Packets.** A node sends three times as many as on 64 VMs without faults. [What would be needed](sharing-writes.md) is known.
3. **The biggest book is serial.** It ran, took messages in, waited for a core, took checkpoints and replayed for 27 s of the path.
4. **The start** takes 17 s: 7 in the client, and most of the rest in one region's shard on a cold node.
5. **Resets cause false verdicts:** 2 and 13 healthy nodes were suspected just after two of the three.
6. **Compiling** takes 6% of every core, and the VMs' hosts take another 7%.

In run 1 one cut left the group without a leader for 8 s. The harness draws victims without knowing who votes by then, so it may have
taken a majority, which the standard does not.

**Not measured:** 600 VMs without faults, on a fresh seed, or with the model as it was (`eagercatloss`); `flood` on 16.

## With tasks lent, and the waits of that trace removed: 76 to 86 s

**The target is met.** This was one sitting of 20 minutes on 600 one-core VMs, at `a016afc3`; [the figures](earlier-figures.md#on-separate-machines) are there. Against the list above:
[tasks are lent](lending-tasks.md), so a run moves 120 to 430 shards; [a round is one write](one-write-a-round.md); [a book's merge](runs-and-sorting.md) is cheaper; [the start](a-quick-start.md) is shorter;
and [faults cost less](what-a-fault-waits-for.md). A sample took 1.2 to 2.7 ns, so the arithmetic needs 32 s. These VMs were a sixth faster than the last ones.

Seconds of the critical path:

| run | network | tasks | a core | messages | objects | replay | sending | failover | the rest | workers | idle | packets and KB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| faults, seed 1 | 28 | 11 | 8 | 8 | 5 | 6 | 0 | 3 | 9 | 54% | 15% | 90, 651 |
| again, other victims | 29 | 10 | 8 | 7 | 7 | 2 | 5 | 4 | 10 | 52% | 15% | 101, 736 |
| faults, seed 400395181 | 23 | 13 | 10 | 6 | 7 | 2 | 3 | 3 | 6 | 56% | 12% | 83, 650 |
| no faults | 18 | 13 | 8 | 9 | 5 | 3 | 5 | 0 | 4 | 63% | 4% | 80, 551 |

**Why the run without faults takes 2.1 times the arithmetic.** Its machines are full, so the trace matters little. The kernel, the tunnels and the VMs' hosts take 21% of each
core, the network's thread 5%, and compiling 5%. Fitted to three runs, a packet costs a node about 0.3 ms and a byte 35 ns. And 9 s pass before the first result, with little else done.
**For 60 s** under faults it would take fewer bytes in checkpoints, sampling that starts during the first periods, and a cut that costs no more than a kill.

The later remedies of [what a fault waits for](what-a-fault-waits-for.md) were timed only on 200 VMs: 69.5 s against 71.3, once each, which is within the noise.

### `flood` on 16 is missed
It took 198.8 s where `bc2a405` took 194.6 on the same VMs. A node sent 7.2 MB a period, which by that fit is 100 s of its CPU: about a third are claims, and the rest checkpoints and moves.
Of 196 s, the path waited 102 for a core, ran objects for 26, and spent 31 on moves, of which there were 376. The mean node was idle a third of the time, since `flood` has no work to do ahead.

Three variants of `9fea1413` then ran side by side, once each, on three other sets of 16:

| | seconds | KB a node and period |
| --- | --- | --- |
| as it is, with a move paying for its replay | 141.2 | 5,670 |
| with no moves | 132.5 | 5,115 |
| with no moves, and policies beside their books | 235.3 | 7,107 |

So keeping an object with its only receiver is right only where each pair of nodes has few references between them, as the partition has it. For 75 s the claims would have to be
most of the bytes. That means checkpoints that leave queued requests to their senders' logs, which is only reasoning.

**The loop alone** (a ninth, 4 samples, 64 VMs) took 36.7 s, of which 5.5 are the start. Its path is 18 s of network and 6 of waiting for a core: about 30 ms for each of the three legs of a round.
