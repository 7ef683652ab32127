# A leader under overload

**Problem.** On 499 one-core machines the cluster stopped twice, [after a power cut](bugs/a-crowd-of-joins-lets-nobody-join.md) and [after a cut that took two voters](bugs/a-new-leader-obeys-a-stale-verdict.md). Work that waited for the leader was repeated, which made more work, until [the leader was taken for broken](bugs/busy-voters-are-treated-as-broken.md), and a colder one took over.

## The choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| In which order are requests served? | Each class has its part of every turn, voters first. | Strict priority would let clients keep every node out. |
| When has a request expired? | Ten seconds after its last repeat. | A deadline in each frame needs clocks that agree, and callers now listen for late answers anyway. |
| What is a repeat? | An equal change from the same process shares its original's answer. An equal read shares only one that has yet to begin. | Sharing a read that is under way would show a client the past. |
| Where does a joining node get its view? | From the voter through which it joins, which tells the leader what it has. | A neighbour in the grid is not known before the view is. |
| How is a node kept from work until it is ready? | The leader remembers whom it has admitted, and shows the runs a roster without them. | Admitting it as suspected would have cost every join a challenge and a second entry, and a restarted node its shards. A new leader therefore takes the nodes that it inherits to be ready. |
| How are moves put off? | The coordinators are shown the node as it was before the entry. | Holding their updates back would let them propose from a stale state. |
| Which answers need the leader to be confirmed? | Only those that say that there is no more. A saved result is true whoever leads. | |
| Does `NetworkPriority` go? | No. It now spares the control thread too, which had 4% of the core, and lowers the coordinator's, which had escaped it. | The queue orders requests, but gives the network's thread no more of a core, and the lack of that had cost an election. |

A verdict that its own leader commits late is not checked again. A leader without a majority steps down within 3 to 8 s, so such a verdict is never much older than that.

## Staged with real processes

`bench/overload` ran 120 nodes with TLS on one machine of 32 cores, with `stencil` as the job. Other work kept that machine's load between 150 and 400, and the 113 workers ran at the lowest priority, so they were starved too.
Each figure is one run, the two builds did not meet the same load, and no change was timed alone. **The targets were not met here.** They are `status` in 30 s and results in 45 s after a power cut, and results in 8 s after a healing.

| a quarter of a core for each server | 0.3.0 | now |
| --- | --- | --- |
| Power cut, from the first election: all have joined | 72 s | 46 s |
| `status` answers | 67 s | 61 s |
| Six more results | not in 90 s | not in 90 s |
| Elections since the founding, and warnings that advise `--destroyed` | 3, and 8 | 2, and 0 |
| Cut of two voters and a tenth, from the healing: the first result | 52 s | 28 s |
| Warnings that advise `--destroyed` | 21 | 0 |

An earlier throttle stopped the servers for nine tenths of each 50 ms, and the job was larger. Version 0.3.0 then gave no `status` in 150 s after the power cut, and no result for 103 s after the healing.
The first version of this design had all nodes joined after 69 s in one run, and not in 80 s in another, and gave no `status` in either.

The tester's crowd of 125 nodes tells the builds apart best. On 0.3.0, 108 had joined after 110 s, under three leaders. Now all joined in 24 s, under one. Its throttle gave the busiest voter 0.11 of a core in the first run, and 0.20 in the second.

**The leader's queue.** Requests now wait 1 to 7 s there at a quarter of a core, and up to 18 s at a tenth. Version 0.3.0 was not made to log that, so the length of its queue is still inferred.

**Where a starved leader's core went.** Warm, and with 120 nodes, a leader took a quarter of a core: the network 29%, the compilers 18%, the coordinator 17% and the control thread 14%. Three fifths of the control thread was ticks, cold or warm.
The first queue began eight joins in a turn, and each entry brought a tick, so it admitted only a few nodes a second. `TickPace` now keeps slow reviews to a quarter of the thread, and a turn begins 32.

**The staging overstates what is cold.** A throttle also slows the loading and compiling of code, which does not grow with the cluster. With 56 nodes and 0.15 of a core, even the followers were never idle, and not all had joined in 90 s.

## One sick first voter

A first voter with a twentieth of a core, beside 119 sound nodes, gave 0.3.0 a leader after 127 s, and the others had joined 13 s later. Nearly all of that was the sick JVM's own start, which takes about 6 s of a core.
A start took about 11 s and more on the 499 machines, and twenty times that is the four minutes. The wait itself is needed: a history begins only when every first voter has said that it has none.
What was needless is that every node also shook hands with the sick voter. Now a fifth of them do, and they leave it after 5 s. That gain has not been timed.

## The other cases

These are the testers' scripts, run once each on six cores of a busy machine, after [the leader had been warmed](a-cold-leader.md).

| case | what it showed |
| --- | --- |
| 100 objects publish 1,000 small results each | No election, and 7 MiB of log, as for one publisher. |
| A deletion beside 640,000 results | No node restarted. |
| A hold and a deletion beside a million results | No node left, and there was no election. |
| `recover --destroyed` beside 3,000 kept runs | 16 s, most of which is its wait for the silent node. |
| A `--reuse` of a large graph | No leader ran out of memory. |
| Five of 104 nodes are away | The voters had none of 606 shards. |
| A confirmed run's results | 129 bytes of a voter's heap for each. |
| Five voters with 3 ms in every 50 | All joined after each of three restarts, and none was treated as broken. An earlier try shared its cores with tests, and could not tell: two had joined after 61 s. |
| 125 nodes join at once | All joined in 34 s, under one leader, which had 0.17 of a core. The script asks for twelve cores, so this was a copy with `len(CORES) < 6` in place of `< 12`. |

The leader's cost for a small run beside 10,000 kept ones [was measured earlier](indexes-exchange-news.md#what-it-gained), and not again.

## A power cut on 499 machines

All the machines lost their power and their unsynced writes 22 s into a `night`, and started again 25 s later. **Both targets were missed, on both fleets.** Each column is one run, in seconds from the machines' start, and the fleets had different machines.

| | target | [the first fleet](a-cold-leader.md#regathering), `59db04dee` | the fourth fleet, `71a9da295` |
| --- | --- | --- | --- |
| A leader is elected | | 24 | 18.9 |
| The nodes have joined | | 44 | 30.6 |
| `status` answers | 30 | 48 | 34.6 |
| The shards have started | | 47 | 41.2 |
| Results go on | 45 | 73, though two came at 41 | 61.4 |
| Periods that were replayed | | 129 | 69 |

On the fourth fleet the client was stopped at 83 s, with 241 of the 402 results, so **their bytes were not checked.** This is what its logs and its samples of each core show.

| until | seconds | what happened |
| --- | --- | --- |
| 13.6 | 13.6 | The voters started. The next leader spent its first 4 s in the kernel, and machine 3 nearly 8, which we take for the touching of their heaps. Four voters were asking for each other's disks by 13.6 s, and each named machine 3 as the one that had not answered. |
| 18.9 | 5.3 | The next leader was two thirds idle, while machine 3 was still busy, mostly with compiling. We infer that the election waited for that one voter, since a [survey](../docs/internals/control-group.md#surveys) needs its answer. The logs are silent here. One election sufficed. |
| 30.6 | 11.7 | The leader admitted all 499 nodes, at 43 a second, where the first fleet's admitted 30. It had no idle time, and lost 13% to its hypervisor. Requests waited for up to 3.5 s, and 23 were shed. |
| 34.8 | 4.2 | One entry gave all 3,778 shards new owners. By reading, 2 s of this are the wait for further nodes. The leader still had no idle time, though its queue was empty at 32.0 s. `status` answered at 34.6 s, and the records don't say what held it for those 4 s. |
| 41.2 | 6.4 | Four fifths of the shards had started by 38 s. **Most of the rest, on 63 machines, started only at 41 s,** just after the fifth view. We infer that the earlier views had not reached those, and don't know why. Four more entries moved 75 shards meanwhile: 19 from two nodes that were rated slow, and 56 from six that were never suspected, which we take for wrong guesses. |
| 43.0 | 1.8 | The group computed its first period. |
| 61.2 | 18.2 | The run replayed periods 59 to 127, from checkpoints that had been called for 6.9 s before the cut. **The same periods had taken 5.9 s the first time.** A round of checkpoints at 49.7 s cost about 1.6 s, by the pace. The gate opened as the group reached its first new period. |
| 61.4 | 0.3 | That result was saved and fetched. |

**The replay was not short of cores.** They were half idle, and the workers had 18% of them, against 46% before the cut. The compilers had 2 to 5%.
We infer that a few overloaded machines set the pace, since the trace's longest waits then are mostly for single machines' cores, and the first plan of voluntary moves, at 67.7 s, expected to gain 50%. No such move was made during the replay.
The leader also rated a node slow 13 times before the next result, although no machine had been made sick.

## What the logs showed on a second reading

| what was left | cause | now |
| --- | --- | --- |
| The election waited for the slowest voter. | It had touched its heap for 7.7 s, and the others theirs for 4.3 s. | [Such voters no longer do](bugs/voters-touch-their-heaps-while-all-wait.md). |
| `status` was held back during the joins. | The roll call must hear from every server first, so that stays. The leader's repair resumed at about 31 s, which shows that the roll call had ended. We infer that the last 3 s went on the command's own questions to 499 nodes. | It should come as much sooner as the election does. |
| 63 machines started late. | They were sent a view that they could not use. | [One whole view goes to all](bugs/restarted-hosts-get-a-view-they-cannot-use.md). |
| Six sound machines lost their shards. | Their judges had warned of them. | [The run waits for the verdict](bugs/wrong-guesses-move-shards.md). |
| The replay took three times as long. | **Our guess of bad placement was wrong:** 3,676 of the 3,778 shards went back to their machines. But hypervisors now took 35 to 47% from several owners that had lost 2 to 4% before the cut, and the run waits for its slowest. | It is unchanged. No voluntary move is made while results wait for a replay. |

## Left

- **None of that has been timed on a fleet.** By arithmetic the election comes about 7 s sooner, and `status` at about 27 s, which would meet its target.
- **Results would still be late.** The first two fixes should bring them from 61 s to about 50, and to 38 only if the replay keeps its first pace.
- That run was not followed to its end, so its bytes after a power cut are unchecked at this size.

## Leads that are no bugs

| lead | why |
| --- | --- |
| A short run waited 100 s behind one that waited for memory, beside a run that waited for a restarting node. | By reading, the heaps were too full for a trial, which a program of unknown need gets only below 67%. The queue then keeps its order, or a large run would never get its turn. It was not staged. |
| A majority of full voters stops all saves, and the loss of one of two zones may need a recovery. | A result is saved only on a majority's disks. No rule can save on a minority and keep that promise. |

[A later page](a-cold-leader.md) has the causes of the staged figures, and what stands in the way there.
