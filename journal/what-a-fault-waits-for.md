# What a fault waits for

**Problem.** A fault may cost 2.5 s on average. On 600 one-core VMs `night` took 204 s with a fault every 10 s, and single waits reached 8 s.
We laid each fault beside the run's trace and all the nodes' logs, removed the longest waits, ran again, and did so once more.

**Result.** At `a016afc3`, after the first round, three runs on 600 VMs took 82.3, 85.7 and 75.9 s with 23 faults in all, and one without
faults took 68.4 s. That is **1.7 s a fault,** and 2.2 s in the worst run. Much else had changed too, so only the waits below can be put down to
these remedies. [Successors in memory, and starting them early](successors.md) have their own page.

## The first round: 19 faults in 204 s

| wait | seconds | what it was | remedy | afterwards, on 600 |
| --- | --- | --- | --- | --- |
| A restarted node joined | 1.0 to 2.8, at least six times | The trace said only "network" or "sending", up to 24 s after the fault, so nobody had counted it; we matched the times with the leader's log. The node at once became a corner of the grid, with no connections and no compiled code. | It is spared others' frames for 20 s. | Twice in three runs: see below |
| The busiest book was lost | 7.3, 2.6 and 1.1; in another run, 16.5 | It replayed all since the last commit. It had taken no interim, since a shard that had moved took commits to be quick. And it went to the emptiest node, which was the one that had just restarted. | Lost shards avoid nodes that have run none, and a hub goes to a fast node. | 0.8 s, where the book was on the path |
| A tenth was reset | 2.2 to 2.8 | A victim's network thread needed 0.36 s more of its core, and the compilers 0.3 s. Both ends dialled, so it made two handshakes with each of 48 neighbours. | One end dials (`overlay/Hops`): 26 connections in place of 40, among 100 simulated nodes. | 0.95 s in all three runs |
| The same | 2 and 13 healthy nodes were suspected | They were silent for over a second. | A judge excuses a node for 2.5 s once its connection has been reset. Neither a pause nor a cut resets one. | None |
| The verdict on a cut | 1.7 to 2.9 | A busy leader's roll calls were slow, and the accused had eight times as long. | What the judges have already waited counts towards that. | 1.2 and 1.6; with the leader among the victims, 2.2 |
| No epoch committed | 16 to 23 | Rounds of moves went before a checkpoint that was due, and faults abandoned the rest. | A round waits for a checkpoint that is due, and until the last round's shards have run. | 15 s at most |
| A cut left no leader | 8 | The harness cut two of the first five hosts, and so could take three voters with its random victims. | It takes two of the present voters. It also cuts both ways now. | None, but see "Weak" |

## The second round: 23 faults in three runs

None of these remedies had been timed on VMs when this was written.

| wait | seconds | what it was | remedy |
| --- | --- | --- | --- |
| A busy region or peril was moved | 2.5 to 5.4, four times | Its logs were too large for an interim, so it replayed. The placer knew nothing of that. | Hosts report what a move would stall, and the placer pays that price. |
| A batch lingered after a stall | 0.5 to 1.1, eight times | Claims had queued for seconds during the stall, so their link believed that it had time. | A link lingers for over 67 ms only once it has had the room for 16 times as long. |
| A node returned | 4.0 and 2.6 | We infer that both of a pair's corners had just returned, which a cut makes likely, and it then took one of them. | It goes round them. |
| A fetch | 3.9 | We infer that it had ranked its holders before the verdict, and each of its blobs then waited for the dead ones. Starting early had caused this. | Holders are ranked when a piece's turn comes. In a test, dead ones had been asked 19 times for 24 blobs. |
| A restored shard did its tasks again | 0.9 to 3.3, five times | Other nodes heard of that work a report and a round later. | It is reported at once, and rounds come eight times as often for 2 s. On 20 simulated nodes help came within 0.41 s, not 1.12, and the run ended 0.39 s sooner (eight trials). |

With all of these, `Pipeline` on 600 simulated nodes lost 2.01 s to a fault, in one run, measured against its best ten seconds. It had lost 2.44 s to the first five; now those are 2.40.

| wiped | paused | leader | cut off | publisher | reset |
| --- | --- | --- | --- | --- | --- |
| 3.26 | 2.39 | 0.58 | 4.78 | 1.01 | 0.00 |

So the simulator shows next to no gain: it has no cold nodes, and its first faults strike before the placer has found that pace. The cut got two verdicts, and no healthy node was suspected.

A search of schedules then found a run stuck. Seven moved shards had nothing to replay, so they kept a replay's favour with the scheduler, and
on very slow workers their idle turns starved an eighth. The favour now lapses after 5 s.

## A wrong guess
We expected the simulator to show a cold node's return. It has no compiler and cheap handshakes, and our first test of that passed without the remedy.

## Weak
- **A dead voter is replaced in 3 to 7 s on 600 VMs, and once took over 12 s on 200.** The standard cut comes 10 s after the leader is killed. If it then takes two of the four that are left,
  there is no leader until it ends. The new seat shares its core with the run: on an idle cluster it took 0.9 s.
- A pause or a cut still costs the second that it takes to be sure of it.
- The group's loss costs 1.1 to 1.7 s of replay on 600 VMs. The logs did not say whether it had an interim.
- The placer may still give a hub to a node that has just restarted. That cost 3.8 s once, on 200 VMs.
