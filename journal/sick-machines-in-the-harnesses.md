# Sick machines in the harnesses

**Problem.** On a fleet of 499 machines, two happened to be very slow, and `night` had not finished after 130 s. No harness had such machines, so a remedy could be neither developed nor timed without that luck.

**Decision.** `SickMachines` is one seeded definition. Both simulators and `bench/run` call it. The harnesses in Python read the table that `SickTimetable` prints, and share `sickness.py`. A process is made slow by stopping it for most of every 50 ms.

## What the definition had to settle
- **The sets go round a seeded order,** so each is wholly new, and the table is finite. Independent draws would often repeat a machine in a small cluster. So the least cluster has six machines.
- **The first set falls sick at the submission,** so a seed means the same however long the cluster took to start. The time to the first result includes it.
- **A larger machine gets a twentieth of its cores.** A twentieth of one core in eight would be a dead machine.
- **Voters and leaders are drawn like any other,** and nothing is healed before the run has ended.

## How to slow a process
| option | for it | against it |
| --- | --- | --- |
| A control group's quota | Exact, and needs no thread. | An idle node answers at once, and a short timed test fits in one quota, so it would look well. It needs root on one machine too, and tools that pause or kill by control group would miss the node. |
| A busy loop beside it | It is what a bad neighbour does. | The share depends on the scheduler, and on how many threads the node has. |
| **SIGSTOP and SIGCONT** | Everything is late, as when a host steals the core. | It must not end another fault's pause. The kernel's work on packets stays fast. |

Only the last was built. The thread that sends the signals measures each turn, and stops the node for longer if the turn ran over.

**A share of the time was not a share of a core.** In `bench/run`, on four shared cores, a node that ran for 5.0% of the time used 0.14 of a core, since its compilers ran beside its worker.
Shortening the turns by the recent ratio of CPU time to turns gave 0.076 and 0.061, probably because late turns met the cap of 200 ms on a stop, and the rest was forgotten. Carrying that debt on gave 0.047 to 0.062.
Separate machines have no cores to borrow, so `sickness.py` only counts time. Eight of its nodes on loopback ran for 5.1% and 10.0%. In the check of the promises, a sick node so gets more than its share.

## The simulators
With whole nodes, sickness multiplies what everything costs on a node's `Core`. There was no warm-up, so no node had a speed. In the model, a node prepares for 4 s of a usual core before it reports one, so a chronic machine is unrated
when the run comes, as one of the two real ones was. Those 4 s are a guess. The engine's simulator has no core, so there the clock's steps are multiplied, and all events wait for the machine's next turn.

## The baseline
This is the runtime of `505b6631` without spills. Every byte was right in every run. Times are in seconds.

**Simulated:** `SickClusterTest`'s `Pipeline`, with 200 periods. Well machines had speeds of 0.33 to 1, with a median of 0.5. The leader's computing is free there.

| nodes, seed | chronic machines' speeds | neither | faults | sick | **both** | over neither | first result | end after the last | longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64, 1 | 0.021, 0.022 | 15.0 | 18.5 | 65.4 | **169.0** | 11.2 | 4.3 | 0.5 | 4.6 |
| 64, 2 | 0.023, 0.029 | 15.5 | 19.9 | 59.4 | **118.7** | 7.7 | 5.8 | 0.3 | 22.4 |
| 64, 3 | 0.033, 0.040 | 14.5 | 18.1 | 53.1 | **58.0** | 4.0 | 2.5 | 0.4 | 4.7 |
| 200, 1 | 0.022, 0.046 | 17.3 | 21.2 | 370.2 | **166.7** | 9.6 | 3.2 | 0.9 | 8.9 |

The last three columns are for both troubles. With neither, the first result took 0.3 to 0.4 s, and the longest wait 0.3 to 0.6 s.
The faults alone cost a quarter, and sickness alone far more. Together they mostly cost more than their product, probably since a loss hands shards to a slow node that looks empty. On 200 nodes the faults helped instead. We traced neither.

**Processes:** eight nodes on four cores of a machine that was otherwise very busy. Half of so small a cluster is sick, and these nodes have no warm-up, so this is far harsher than 600 machines.

    bench/run small --nodes 8 --heap 400m --set samples=10000 --seed 1 --fault-seed N --faults standard --sick

| N | chronic nodes' cores | others', when sick | neither | **both** | over neither | first result | end after the last | longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, with the earlier throttle | 0.076, 0.061 | 0.08 to 0.11 | 26.3 | **124.0** | 4.7 | 18.4 | 5.8 | 79.2 |
| 1 | 0.047, 0.055 | 0.07 to 0.11 | 20.9 | **91.6** | 4.4 | 56.1 | 4.6 | 13.2 |
| 2 | 0.062, 0.050 | 0.08 to 0.09 | 22.7 | **155.2** | 6.8 | 28.2 | 2.8 | 91.0 |

With neither, the first result took 11 to 12 s, and the longest wait 1 to 2 s. The sick cluster took 45 to 80 s to start. A local cluster allows 90 s for a node to listen and as much to join, so a slower machine may fail there.

**Separate machines** have not been timed. The series of `bench/machines` ran twice, with `small` on eight addresses of loopback, where a cut does nothing. It met five of the six faults, and the bytes were right.
A try between those failed at once, since the scripts took the time of the founders' new permit for a host's address. They now read only the line of the founders.

**Promises.** 60 random schedules of the engine and 72 of whole nodes kept every one with sick machines. So did one audit of `sick_machines`, with seed 1, 12 other faults and 8 runs, in which the chronic nodes ran for 5.3% of the time.
