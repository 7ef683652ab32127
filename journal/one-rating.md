# One rating for each node

**Problem.** On 499 machines, two very slow ones set the pace of `night`. Four detectors each looked for slow nodes, and all missed them. `Speeds` ignored a node that finished no round of its warm-up. `Bottlenecks` heard nothing during a stall.
`Stragglers` needed a shard to move first, and `LoadEstimator` took an emptied node for an idle one. The first two acted only on 32 nodes or more, and nothing that one run learnt reached the next.

**Decision.** Each node times a fixed piece of work, and the leader compares the times. A node that is far behind is *slow*, for all runs, until it passes again. Its shards are recovered elsewhere, as if it had failed, which is always safe.

- **The work** compresses some text in native code, for about 20 ms, so the JIT has no part in it. It is longer than a throttle's usual quota, since a throttled machine passes a short test whenever it is idle.
- **Busy is not slow.** The time is scaled by the share of the process's CPU time that the testing thread got.
- **Tests are rare.** Every round of `night` would wait for some node's test. So during runs a node does a 64th of the work about twenty times a second, and takes the test only if those samples keep ending late.
- **Old times only raise doubts.** A node whose time is three times the median, or that has none while nearly all others have, is tested again together with three others. It is slow if it takes four times as long as they do, twice in a row. So a cluster that slows down as a whole has no slow nodes.
- **At most** six nodes or a sixteenth of all are slow, and never over a third.
- **It comes back** after two good tests in a row, and needs twice as many each time that it relapses within a minute.
- **The verdict is a hint,** and is not in the ledger. Each node tells a new leader whether it was slow.
- **A run that fills a heap uses slow nodes again,** so that an ejection never fails a run.

## What it gains
In the simulator, `Pipeline` ran 400 periods on 16 nodes, whose speeds differ up to threefold anyway. With sick machines, two had a twentieth of their speed, and two others a tenth, a new pair every 10 s.
These are seconds to the last result, for seeds 1 to 3.

| | before | with the rating |
| --- | --- | --- |
| calm | 29.4, 28.8, 26.9 | 28.9, 27.4, 25.6 |
| the standard faults | 36.8, 32.4, 35.0 | 35.7, 36.4, 35.3 |
| sick machines | 144.5, 145.4, 130.1 | 44.2, 42.8, 37.9 |
| the longest wait for a result in those | 2.1, 3.0, 4.6 | 1.6, 2.1, 1.5 |
| all nodes eight times as slow: results after 400 s, seed 1 | 375 | 382, and no node was ejected |

The twelve well nodes alone would need about 37 s. We did not time the duties apart, so the gain of sparing frames and checkpoints is not known. All but the second row were timed before the reports took several paths.

On 128 simulated nodes, one that becomes 40 times as slow a second before the run costs it 8% and 6%, with two seeds. It had turned 13 s into 173 s.
That script reported the speeds itself, so we changed it: its `reportSpeed` is gone, and its control is a cluster in which that machine is well, where it was one that had already left the machine out. Its limits are the same.

    -            slow.slowness = SLOWNESS;
    +            slow.slowness = rated ? 1 : SLOWNESS;
    -            for (Server server : rig.world.servers) { ... rig.reportSpeed(...) }

Real processes ran on four cores of a machine whose load was about 100. **Each figure is one trial.**

- Three runs of `catloss` on three nodes took 1.17 times as long with a fourth that was stopped for 45 ms in every 50, where they had taken 5.5 times. The client shared that node's core, since the script wants five (`CORES[4:] or CORES[3:]`).
- A node that was throttled so in the middle of a run was found slow after 1.1 s, twice. It was back 0.5 s after the first spell, and 2.1 s after the second.
- Six nodes that shared those four cores with three simulations made eleven runs in 150 s, and none was ejected.

**Nothing has run on rented machines, or under a real quota of the kernel's.**

## What failed, and what stays
- **`LoadEstimator` keeps its slowness,** though we meant to delete it. It gives no verdict, and only weighs a node's load. Without it, a node that became twice as slow kept all six of its shards after 3 s, and 600 unequal nodes ran at 0.76 of their capacity after a cut, where over 0.8 is required.
  The test can't take its place, since it is not repeated for so small a change.
- **Machines that are two or three times as slow are now only balanced.** `Speeds` left out those below 85% of the median, and `Bottlenecks` relieved any that results waited for, even for its link. Neither had been timed alone, and both are at `505b6631`. Watch for that in the next large runs.
- **The net time alone would convict wrongly.** Where the kernel shares cores among threads, a busy node gets more of them than an idle one. So the time by the clock must be far behind too. That is reasoning, and a unit test.
- **The first reports were routed frames.** One that was sent as a node joined kept its pair on a direct path for five more seconds, and the leader had 49 connections where 24 are allowed. We blamed the grid's becoming large, and then a path that had left the grid, and mending either did not help.
  Datagrams then opened connections that nothing closed for a minute. The first report now takes the connection of the join, and later ones several paths.
- **The new packets changed every simulated schedule,** which showed two older faults. One was a race in `ResubmissionTest`, which one seed in twelve lost before too. The other was real: a founder's disk from the time of the founding did not count as a witness after its node had joined again,
  so a group with as many stale disks as it bears elected nobody. It now counts, as a missing replica did (`LocalVoters.joined`).

## Rejected
- **A test every second on every node.** On 500 nodes, each round of `night` would wait for dozens of them.
- **Comparing with the stored median alone.** The first node to report an overload of all would be ejected for it.
- **A flag in the ledger.** It would cost an entry and a view for each change, on a leader that may be the slow one. `idem status` can be told without that.
- **A number in place of a verdict.** [That failed before](stragglers.md).

## What is left
A slow node still passes on a new run's plan, holds the copies that it has, and may be given a result's extra copy. `idem status` does not show it. It also keeps these two duties.

### Voting and leading
This [has since been built](outages.md#slow-and-silent-voters).
`VoterReconfigurer` already replaces the replica of a draining node, and has a draining leader hand over. It should treat a node that has been slow for 15 s as draining, if a well server can take its place, and never choose a slow one as a spare or an heir.
A slow leader hands over at once, since that copies nothing. No rule for voting changes: the new replica catches up before the old one goes.
A voter behind a slow link passes this test. Its replica should count as slow too if it has been behind the leader's commits for 15 s on end.

## A test of resets that staged a pause
Once the rating's packets had shifted the schedules, `HealthTest` found a verdict among ten nodes that are reset and then stand still for 1.6 s. One of them had been busy for the millisecond between the two.
The model resets connections on the node's own core, so its judges saw no reset until the pause was over, and rightly accused it. The test now counts that millisecond from the reset itself, with the same seed and limits.
Seeds 1 to 6 then give no verdict, and seed 1 still gives one if a judge makes no allowance for a reset.

The same trace showed a lead, which we have not followed. `FailureDetector.connectionBroke` excuses a node only if it has been quiet for at most 0.2 s, but a well node that probes first may be quiet for 0.3 s.
Two of the ten were accused by one judge each for that. Two such judges of one node would cost a needless recovery.
