# Whole nodes, simulated

**Problem.** [The simulator](simulated-schedules.md) ran the engine on models of everything beneath it. Most bugs that the
audits found were in what it modelled, and what happens among 600 nodes could be seen only on 600 machines.

**Choice.** Every protocol is a state machine on a `Loop`, which gives it time, timers and chance. Sockets, files and Ratis are
behind ports, and the simulator has a model of each. These were weighed by reasoning:

| option | against it |
| --- | --- |
| Keep the store's blocking code, and schedule its virtual threads from the simulator | Java has no public way to do so, nor to give their sleeps and locks another clock. |
| Run Ratis itself | It has threads and clocks of its own throughout. |
| Replace the engine's simulator | That one loses, repeats and reorders packets as the engine's ports allow and TCP seldom does, and its recorded seeds would all change. |

**A wrong first model.** All of a node's packets waited in one queue, so under overload a vote waited behind all data. A
real network thread goes round its sockets, and reads all that each has. The model now does too.

## What it found

| found by | what happened | now |
| --- | --- | --- |
| 4 of the first 2,000 schedules, of which we read three | A group grew from one seat to two, the new one was sent nothing, and both restarted. The founder needed its vote, and its empty log named nobody to survey. | A seat also surveys those that ask it (`SeatsTest`). |
| 11 of the next 10,100, of which we read six | Four were the model's fault: a leader that could not commit its first entry never stepped down, which an idle Ratis does. In one, only seats that were current knew of the empty one, and they asked nobody. In one, a disk was wiped while another of three voters had been sent nothing. | The model steps down. A current seat without a leader makes itself known. For the last, [an empty log now counts as a witness](a-seat-that-logged-nothing.md#an-empty-log-is-a-witness). |
| counting peers | Nodes that had just joined knew themselves, but not those before them, and all took the same place in the grid. One node had 174 peers of 200, for good. | A node has no place until a view gives it one, and idle connections that leave the grid are closed. |
| an overload | [Healthy nodes were suspected](judged-by-neighbours.md#an-overload). | |

After those changes, the same 10,100 seeds passed, 100 of them on 64 nodes, and each left the same trace twice. That took eleven minutes on
six threads, and held 34,262 elections and 23,535 verdicts.

## Old bugs, planted again

| bug | caught by |
| --- | --- |
| A busy leader stays when its followers restart | a random schedule, among the first 4 |
| A leader waits for ever for a new seat that died | the first 40 |
| A voter is sent nothing | the first 2 |
| A deposed leader answers reads, as Ratis would | the first 20 |
| A drain trusts the recorded holders | a schedule written for it |
| Repair waits for a commit after each copy | the same |
| Repairs all share a narrow window | the same |
| Each pair finds its way round a broken link alone | the same |
| A sole spare costs leader after leader its term | the same |

The last four cost only time, which random schedules don't judge. The bugs inside Ratis can't be planted, since it is a model here.

## Limits

Fifteen classes of a node still touch real time, threads or chance, where we had aimed at ten: four for Ratis and its folders'
identity, four for sockets, ports, secrets and loops, one for blobs' files, and six for the process and its workers. The client and the
operator's tools are not simulated. The models' costs are rounded from [small VMs](small-machines.md), and were not fitted to a run.

## A disk from before the cluster grew
One of 12,200 schedules at `f4e7a2f4` began a second history (`tangle --set seed=10`, seed 352971422050276). A cluster of one had grown to three, and its founder's disk was put back
to a copy from when it voted alone. It heard from nobody, so it went on by itself. [That limit](../docs/failures.md#not-covered) was known. Such a node sees exactly what a cluster of one sees after an
ordinary restart, so no rule can let the second go on and stop the first. The simulator demands both, and now wipes such a disk instead. The remedy that we know is to have a lone voter wait
for an operator after every restart, which we have not built. A cluster that is founded with three nodes or more never has such a disk, unless it shrinks to one.

An independent review agreed that the simulator demanded too much, but the change also dropped what is promised: such a node follows a leader that it does find. `SeatsTest` now has that case.

## The sweep at `eed5d2f2`
The same seeds ran on 200 one-core VMs before and after the last fixes: 12,200 schedules of whole nodes, each twice and 200 of them with 64 nodes, and 100,800 of the engine alone.
At `f4e7a2f4` four failed: the one above, [two that were too slow](the-price-of-a-loop.md), and one in which a deadlock's report lacked the name of a request after a replay (`FutureTableTest`).
At `eed5d2f2` none broke a promise. Three of the engine's 200 shares fell a few short of the count of interim recoveries that `SchedulesTest` expects of its default seeds.

A standard fault cost `Pipeline` 1.69 s on 150 simulated nodes, and `Periods` 1.20 s on 600. On those, health took 13.5 packets a second at the median, which is over the
limit of 10 that the test holds 64 nodes to. An overload of 200 evicted nobody.
