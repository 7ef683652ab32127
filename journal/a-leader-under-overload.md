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
Each figure is one run, the two builds did not meet the same load, and no change was timed alone. **The targets are not met here, and nothing has been timed on separate machines.** They are `status` in 30 s and results in 45 s after a power cut, and results in 8 s after a healing.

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

## Left

- **After the healing, a leader was elected in 3 s, and the first result came 25 s later.** Twenty came at once, just as a dead voter's replacement was added, at its second try. Whether saves waited for that change, or both waited for routed calls that had been lost, is not known. A run with the engine's debugging log should tell.
- After a power cut, each batch of returning owners begins a new epoch: eleven recoveries in one run.
- Followers of a slow leader still start their replicas again for longer timeouts, and a cold leader is still sometimes replaced.
- No spare voter is kept filled, and a new leader's code is cold.
