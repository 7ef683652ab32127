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

## Voting and leading
`VoterReconfigurer` already replaces the replica of a draining node, and has a draining leader hand over. It should treat a node that has been slow for 15 s as draining, if a well server can take its place, and never choose a slow one as a spare or an heir.
A slow leader hands over at once, since that copies nothing. No rule for voting changes: the new replica catches up before the old one goes.
A voter behind a slow link passes this test. Its replica should count as slow too if it has been behind the leader's commits for 15 s on end.
