# A thousand processes on one machine

**Problem.** `medium` ran on 100 processes at 209 MiB each, and on 250 it timed out. On 600 real machines the leader changed
four times in the 8 s after a submission. Everything here was measured on a shared 32-core VM with other work on it, from
`/proc`, with seed 4711. Single runs there vary by a third. [The final figures](earlier-figures.md#many-processes-on-one-machine)
are elsewhere.

## A small node
A node repeats neither the check, nor the transformation, nor the making of stubs: the client does those. It did turn the
plan's 40,000 names into strings, and now keeps them packed. The rest is the JVM's. For a node without a seat:

| cache of classes, with C1 only | size, MiB | core-seconds to start | idle, resident MiB | of which private |
| --- | --- | --- | --- | --- |
| none | | 1.24 | 69 | 41 |
| from one process that was client and voters | 61 | 0.73 | 105 | 53 |
| the same, not linked ahead | 48 | 0.81 | 93 | 38 |
| **from a real node without a seat** | 28 | 0.62 | 71 | 37 |

Nearly all of a cache becomes resident, used or not, so it is trained on a node alone. Training takes 13 s, which is too
much for every build. So `idem cluster train` does it, and so does the first start of 48 local nodes or more.

**We expected more from it after submission.** A one-core node's CPU from submission to the first result, on `medium` cut to ten
events, was 1.27, 1.46 and 1.35 s at the start; 1.20, 1.07 and 1.25 s with all other changes; and 0.96, 1.04 and 0.81 s with the
cache. That bounds the time to the first request, which we did not measure by itself. What remains is the JIT.

Rejected, on `medium` with 24 one-core nodes, two runs each:

| | a node's core-seconds | of which compiling |
| --- | --- | --- |
| no cache | 9.3, 9.8 | 2.5, 2.4 |
| compact object headers, where the heap is mostly arrays | 9.6, 9.6 | 2.4, 2.4 |
| the large cache | 9.2, 9.6 | 2.4, 2.4 |
| the large cache, replaying its method profiles | 10.4, 9.7 | 4.4, 4.2 |

What did help a node with a tiny heap:

- **Threads**: 40 became 25, mostly by having 3 for the disk in place of 16. Linux allowed 32,768 in all.
- **Timers**: an idle 20 ms tick cost over 1% of a core, so 14 cores for a thousand nodes. A node without a seat now has no
  control thread, and a crowded one ticks its runs every 60 ms.
- **Old garbage**: the serial collector let it grow until the heap was full. Most of 600 nodes never collected it. Collecting
  at 12 MiB of growth, with a 6 MiB young generation, took the median peak from 101 MiB to 86.
- **A higher ceiling, not a lower one.** With 64 MiB, one of 250 nodes ran out. At 600, the busiest had 47 MiB alive and
  most under 20. The default is 112 MiB, which few use.

## A calm leader
These were found by reading, and changed together, so we can't say what each is worth:

| before | now |
| --- | --- |
| Reports took the coordinator's lock on the network's thread, so Raft waited for a placement. | Coordinators have a thread. |
| 2,500 heartbeats a second from a thousand nodes. | They are held for up to 1 s, and scattered. |
| After 1.5 s without an answer a node counted as deaf, and so a slow leader suspected everybody. | It waits 8 s. A new leader interrupts that. |
| Every node asked five voters who leads, every few tens of milliseconds, during the election. | It retries its leader, and then waits its turn. |
| Each suspect was an entry, and could be a recovery. | Nodes that fall silent together are one entry. |
| Each arrival was pushed to every node. | In a large cluster it rides on the next heartbeat. |

The rest took four runs on 1,000 processes:

| run | what happened | remedy |
| --- | --- | --- |
| 1 | The leader and three other nodes ran out of memory in the first 30 s. The causes are inferred from the code. | The first view, about 36 KB for each host, was sent again while still queued, and again by each new leader; it no longer is. Nodes gave up on their parents in the plan's tree after 2 s, and all asked its holders; they now wait for a parent that is live. The plan and small packs are deflated. Reads share a confirmation. |
| 2 | Seven leaders in 80 s. With 2,700 runnable threads, the leader's collections took 1 to 3 s, though the other nodes were at nice 10. The run then failed, by a bug in giving up a shared blob. | Nice 19, and an election timeout that grows with the square of the founders. |
| 3 | Identical in 170 s, with one leader, but 20 false suspicions and 11 recoveries. Patience was three times the lateness of the 95th percentile, and the tail is longer. | Patience grows by 8 ms for each millisecond of lateness past 600. Coordinators get fewer idle updates. |
| 4 | Identical in 125 s, with one false suspicion. | |

Patience follows only heartbeats that do arrive, from nodes that were not suspected. So a pause or a cut, whose heartbeats
don't, should not make the next one slower to find.

## What would still be needed
- The first result takes 55 of the 125 s. The program's own threads get a sixth of the CPU; the network's get a third, and
  the compiler a seventh. A thousand JVMs compile the same methods, and JDK 25 caches no compiled code.
- Voters reach 175 MiB, and the nodes of the busiest objects pass 100 too.
- Only the founding voters are favoured. A spare that takes a seat stays at nice 19. Nodes that `cluster up` detaches have a
  session each, and where Linux schedules by session, nice does nothing between them. Neither case was run.
- The election timeout knows only the number of founders, not of nodes added later.
- The leader still takes a heartbeat a second from every node. Gathering them along the grid's rows would divide that by 30.
- No fault was injected during a run at this size, and none of this has been tried on 600 real machines.

## Slower since

Three later runs of `medium` on 1,000 processes followed one another on the shared VM, which by then needed 45 to 53 s to start them, not 25.

| commit | outcome | what the leader's log shows |
| --- | --- | --- |
| `42831eb` | cut off after 230 s, with 30 of 42 results; 93 MiB a node on average, 170 at most | 106 suspicions |
| the same, but idle paths are never tried | cut off after 170 s, with 22 | Epochs took 14 to 34 s, and most were called about a second after the last. |
| `11b5d4d` | all 42, right, after about 150 s; 92 and 172 MiB | Some 240 rounds of moves in 50 s, and then epochs of 3 s. |

So our first guess, that trying idle paths fed the overload, was wrong. The older commit seems to be faster by accident: its moves look like
[the spiral of `Quarantine`](slow-is-not-dead.md#quarantine-fed-itself), which heaps the shards on a few nodes, and on 32 cores that is the better placement. Now they stay on all 1,000, and each
epoch is 7,000 checkpoints by cold JVMs. Epochs probably follow so closely because a node with a collector fills its share of a 112 MiB heap.
What would be needed is placement that knows when nodes share a machine's cores, and uses no more of them than that machine can run.

**Left to finish,** it does. A link now waits twice as long before each repeat of an unanswered probe, up to 1.6 s: by reading, 40,000 links that each asked five times a second were
feeding the overload that delayed their answers. With that, one run gave all the right bytes in 238 s, with 27 suspicions and 9 recoveries. Builds ran beside it, at a higher priority, so
we can't say what the change is worth. Its first epoch took 93 s, since each of five false suspicions abandoned it, and the later ones 8 to 24 s.

## After the redesign

Two runs, each alone on a quiet machine of 32 cores, with `bench/run medium --nodes 1000 --cores 1 --heap 112m --seed 4711` and the engine's log on.

| commit | outcome | what the leader's log shows |
| --- | --- | --- |
| `c302852` | cut off about 280 s after the submission | Four suspicions. After the second recovery all 7,007 shards began again from the start, and then up to 2,000 moved in a round. |
| `62459cce` | all 42, right, in **176 s**; 103 MiB a node on average, 183 at most | Two suspicions, one leader, and at most 91 shards in a round. The first result came at 74 s, after epochs of 41 and 24 s. |

So the 125 s is still missed. The machine is simply full: the nodes used 5,590 core-seconds, which is 175 s of its cores. In 50 s shortly before the first result, about 450 went to the network's threads, 400 to the
workers, 300 to the compiler and 170 to the hosts' ticks. It would take a node that needs 4.0 core-seconds for this run, and not 5.6. By reasoning, most of that is the price of a cold JVM with 60 neighbours, so
what would be needed is still to use no more nodes of one machine than it has cores for. We have not built that, since a user who starts a thousand there wants to see a thousand at work.
