# What the leader's core goes on

This was the design, of which [most is now built](#what-was-built). Its tables were measured at `505b6631`, and **the rest of it is reasoning.**

**Problem.** On 499 one-core machines the leader was out of CPU in four of the long waits for a result. The simulator charged it only for packets, and showed it 5% busy.

## Method
A throwaway patch wrapped each of the simulated leader's loops, and read the real thread's CPU time around every task. So this is the production code's own cost, on a busy 32-core host, from cold, with the JIT's work left out. It has no Ratis, TLS or Netty in it, and the readings themselves add a little.
The job had hubs and rounds, nine shards for each node, and five results a second. Each row is one run of 10 s. The cut took a tenth of the nodes for 5 s.

The last column is **computed** for a rented core: twice those times, 85 µs for each packet, and 12.5 ns for each byte. The last two are half of what such machines paid at both ends. The factor of two is a guess.

| nodes, runs | | coordinators, ms/s | control, ms/s | repair, ms/s | packets/s in and out | share of a rented core |
| --- | --- | --- | --- | --- | --- | --- |
| 125, 1 | calm | 65 | 52 | 3 | 1,140 | 0.35 |
| 500, 1 | calm | 85 | 57 | 4 | 1,170 | 0.41 |
| 1,000, 1 | calm | 85 | 61 | 6 | 1,130 | 0.42 |
| 250, 4 | calm | 112 | 50 | 5 | 2,890 | 0.60 |
| 125, 1 | cut | 48 | 41 | 4 | 1,580 | 0.33 |
| 500, 1 | cut | 63 | 47 | 15 | 2,370 | 0.47 |
| 1,000, 1 | cut | 107 | 59 | 27 | 3,560 | 0.73 |

- **A calm leader's work is flat, but only because hosts report ever more seldom.** `Views` allows each run 1,000 reports a second, so on 1,000 nodes any news waits up to a second. That is what slows [the gate](a-local-gate.md), and the finding of the end.
- **Each run costs about a quarter of a rented core** on 1,000 nodes: 0.17 for its coordinator, and the rest for its packets. Four runs and a cut would need about 1.6 cores. A report takes 15 to 50 µs to handle, so its packet costs more than it does.
- **For each node and run,** that is 0.25 ms a second. One core would so serve about 3,000 pairs of a node and a run, with nothing to spare.
- **Half of a coordinator's time is `update`,** which copies the members and searches for moves. Its longest task was 77 ms on 125 nodes and 260 ms on 1,000, for the first placement, and up to 95 ms later. A result waits behind each.
- **The control loop takes 20 ms a second with no run at all,** and 50 to 60 with one, on any number of nodes. We did not look into why. Its tick calls a dozen handlers every 20 ms.
- **A cut costs 2.2 times as much on 1,000 nodes as on 125.** The leader then takes in 1,940 frames a second about health, against 300, and repair takes seven times as long.
- **At a run's start the leader sends 30 MB** of blobs on 1,000 nodes, and 2 MB on 125, since it holds the plan and the shards' first states, as all voters do. On a rented core that is 0.4 s.

We then charged the simulated core four times the measured CPU time. One run on 500 nodes kept the leader 54% busy, and a kill's gap went from 0.56 s to 0.65. Four runs on 250 nodes kept it 70 to 80% busy, and a cut's gap went from 0.9 s to 2.5.
**So this explains a leader that is near its limit, and not the stalls of 12 s.** Those also had Ratis, the JIT and results at 13 a second on the same core.

## Decision
**The coordinators stay on the leader, and what they hear is cut.** The budget is half of a rented core for 1,000 nodes and any number of runs, in the second after a cut.

| change | what it should give |
| --- | --- |
| 1. Routine reports linger for 0.27 s at each hop, so that a corner passes on its whole row's in one write. Agreements, checkpoints, results and troubles go at once. | Measured alone on 500 nodes: 407 packets a second in, not 879, and 1,307 in a cut, not 1,761. The coordinator's time did not change. |
| 2. `Coordinators` has three queues: changes of members and of the ledger; then results and agreements; then routine reports, of which only each host's latest is kept. A status's loads are added to those of the one that it replaces. | A backlog is at most one report for each host, and a loss or a result waits for one task. |
| 3. `update` does nothing unless the state, the members or a timer has changed. The members are one shared, numbered list. The search for moves is cut into tasks of 5 ms, and gets a twentieth of the time. | About 35 of its 45 ms a second, and no long task. |
| 4. A routine report goes every 2 s on any cluster of over 100 nodes, and has only the loads that have changed by a fifth. A stored checkpoint is reported once, and again only if the coordinator asks. | A third of the bytes. The reports grow with the nodes, but at 20 µs each. |
| 5. The part of a view that all hosts share goes along the leader's row and column, and from there to all, as `Gossip` does. Only hosts that start shards get a packet of their own, and each is told what its disk must keep in answer to its next report. | 62 frames for each view, not 1,000. |
| 6. A judge names all its silent nodes in one accusation, which lingers for 30 ms, and repeats it only if no challenge or verdict has followed. | Most of the 1,940 frames. |
| 7. For 15 s after a node falls silent, nothing of its is repaired and its replica is not replaced, unless it refuses connections, or one more loss would leave a result short of a majority, a layer with no copy, or the group without a quorum. | The repair of a cut that heals, and the change of voters that made results be stored again. |
| 8. Concurrent runs get [disjoint nodes](one-scheduler.md), and have hosts only there. | The pairs of a node and a run are at most the nodes, however many runs there are. |

With 1 to 6, a run on 1,000 nodes should cost about 0.1 of a rented core, and the leader 0.3 in all, which is within 1.5 times its cost on 125 nodes. What is left grows with the shards, once in each epoch: the commit's entry, and the lists of what disks must keep.

**Charging in the simulator** must not read a real clock, or no seed would replay. So give `Loop` a method by which code declares its work, which does nothing on a real loop, and charge these measured prices:
20 µs for a report and 1 µs for each shard in it, 2.5 µs for each member in an update, 25 µs for each shard in a placement and 5 µs in a search or a commit, and 200 µs for a tick of the control loop.
All but the first are our division of the totals above. Keep the wrapped loops as a benchmark, so that the prices can be checked. Charge only in tests that ask for it, so that other seeds stay as they are.

## When to take the coordinators off the leader
Do it if a real leader of 1,000 nodes is still over half busy after these changes. A coordinator needs only a network, the store, a way to propose, and the run's state, so it could run on a spare node.
The ledger would name that node with a number that each proposal carries, and that number would take the term's place in the gate's promises. The price is a further hop for each result, a second kind of failover, and sending each run's state to its coordinator.

## Rejected
- **Corners that add reports up.** The placer needs each shard's load, and the commit each shard's layers, so little could be summed. A corner would also keep state, and its loss would lose reports. Sharing a write takes the larger cost away without that.
- **Fewer reports still.** That is today's remedy, and it delays everything that a report carries.
- **Charging the measured CPU time.** It was good enough for this entry, but two runs of one seed then differ.

## What was built
The probe was the same, with 4.5 results a second on either size, and one run for each row. It counted the leader's frames by kind, which showed three things that the design had missed.

| found | change | alone |
| --- | --- | --- |
| On 125 nodes, hosts said in every round that they were idle, and then that they were not. | A host waits for longer than its recent lulls (`Lulls`). | 635 statuses a second became 278. |
| Every reset of a connection to any host prompted a report, as did each node that came back. | Only a reset towards the leader does. | not measured alone |
| After a cut, each copy of each stale challenge was answered by up to seven paths: 125 answers from each victim. | Copies within 100 ms get one answer. | In ten seconds with a cut of 100 nodes, 25,600 frames about health became 13,700. |
| Each answer to a watching client listed the owner of every shard. | It lists none. | 210 KB a second became 94, on 1,000 nodes. |
| Design, 1 and 4 | Routine reports come half as often, and linger. | On 1,000 nodes, 934 packets a second in became 495. |
| Design, 2 | `ReportQueue` has two lanes, and yields after 32 reports. Keeping only each host's latest would save nothing at 250 a second. | not measured |
| Design, 3 | A search comes as often as the reports. A shard with a successor is housed without a search. | not measured |

Views along the grid were not built. They are 11 of the 401 samples that a profile took in the leader's loops, and a deputy that failed would leave its row without a view until its next report.

With the gate's one round as well, and the leader paying for its computing, these are milliseconds of its core in each second, and the longest waits for a result in seconds. The target for each ratio is 1.5.

| | 125 nodes | 1,000 nodes | ratio | waits |
| --- | --- | --- | --- | --- |
| calm, 13 s | 65 | 100 | 1.53 | 0.23, 0.26 |
| 7 s with a kill | 65 | 114 | 1.75 | 0.23, 0.27 |
| 10 s with a cut of a tenth and its end | 73 | 198 | 2.7 | 1.28, 1.25 |

**So a fault costs the run no more on 1,000 nodes, but the leader's CPU misses the target.** The prices are low too: they come to 37 and 64 ms a second when calm, where the same loops took 80 and 110 of real CPU on a crowded machine, and more on a still busier one.
Packets alone had been 48 and 49 when calm, and 66 and 160 in the cut. They are now 28 and 35, and 35 and 122. `LeaderLoadTest` flatters the ratio, since its program saves fewer results on more nodes.

What is left, by size:
- **The end of a cut.** The victims' stale accusations arrive after they have been revived, and each opens a case that is challenged by seven paths. An accusation could carry the version of its judge's record. Their stale scouts are each answered too.
- **`Coordinators.update` builds the members anew** for every result, which is about 10 ms a second on 1,000 nodes. They could be kept until the roster, the voters or the ratings change.
- **Each epoch's reports and views** are 1,000 of each.

**The end** took four epochs and 2.1 s on 500 nodes, and takes one and 0.8 s. One epoch was already enough after a loss, by an argument that does not need the loss. The findings of 48 hosts were asked for at each update, and now as soon as half have come.
One case each of `TasksTest` and `LargeValuesTest` asks for some number of epochs, to show that its run was checkpointed often. Two of those were the empty ones at its end, so their runs are now longer, with the same limits.

**A wrong step.** News was first allowed at once after any report that had none. A host then called itself idle just after its checkpoint, a busy run seemed at rest, and `PartialCommitTest` got three partial commits where it needs four. News now waits a tick after any report, as it always had on small clusters.

## When a move repays
A round's price counted each shard's stall alone, and one under half a second was free. So dozens of small shards could go to one node, whose replays the whole run then waited for. A round must now repay the sum on its busiest target.
An eighth of `million-short` ran twice with each rule, on four nodes of one core, before shards were handed over whole. It had 10 and 8 rounds of moves with the old rule, and 7 and 4 with the new.
A request took 582 and 480 ns, and then 661 and 451, on a machine whose load was over 120. **So we could show no gain in time.** Waiting twice as long after a round that did not help is not built, and `BALANCING_GAP_NS` stays.

On 64 machines a lost group began from an interim checkpoint in one of six recoveries. Interims were weighed against its computing alone, which is a tenth of a core. Being sent its input again now counts too, which has not been timed there.

## Views by deputies, and the end of a cut
On 499 rented machines the leader took 0.7 to 1.3 s to tell all hosts of a run's first owners, and twice lost its term just then, while it also served a fifth of the shards' first states. Later it was about 60% busy.
We counted its frames in the simulator again. These are single runs of `LeaderLoadTest`, whose program now saves ten results a second, in milliseconds of the leader's core in each second.

| | 125 nodes, before | 1,000, before | 125 | 1,000 | ratio |
| --- | --- | --- | --- | --- | --- |
| calm | 89 | 136 | 87 | 101 | 1.16 |
| with a kill | 86 | 121 | 86 | 99 | 1.16 |
| with a cut of a tenth and its end | 94 | not finished | 93 | 192 | **2.06** |

| change | alone, on 1,000 nodes unless it says otherwise |
| --- | --- |
| A view goes to the leader's neighbours, which pass it on. | 1,249 frames a second became 31, and their receipts fell from 675 to 81. |
| Reports of stored checkpoints linger for up to 67 ms. | All statuses came in 153 packets a second, where they took 679. News of being idle lingered too then, and no longer does, since a doubt must not. |
| A judge is not believed for 2.5 s after its return. | After a cut of 20 nodes in 200, the leader wrote 314 packets about health, not 453. |
| Blobs are fetched from the leader last. | not measured |

**The cut still misses the target of 1.5.** Its accusations, challenges and answers are 1,200 packets a second, and its scouts 400. Each takes three to seven paths, and they are too spread out in time to share writes unless they wait for 0.1 s, which would delay the verdict by more than the leader's work does.

**What failed.** Scouts to the leader that lingered for 33 ms (`d5d6d52b`) saved a third of their packets on 400 nodes. That was 2% of the leader's work in those ten seconds, so they were taken out again. With the leader last among the holders of *new* blobs too, every result lay on the same four voters, so we left that as it was.
