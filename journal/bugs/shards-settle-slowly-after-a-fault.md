# A fault can cost a pipelined job more than its target

**This has not been mended.** It is a target of speed that some schedules miss, and a second reader confirmed that no promise is involved.

**Found by** `StandardFaultsTest.aPipelinedJobLosesLittleToEachFault`, when fixes dealt its one schedule anew. An independent review had seen it fail for one seed in eleven.

**How it showed.** On 16 simulated nodes a fault cost 2.7 to 2.8 s on average, against a limit of 2.5.

**Cause.** Every verdict is quick. But a lost node's shards go to nodes that have two already, and the job runs at the pace of the fullest until a few rounds of moves,
some seconds apart, have evened that out. How many it takes is chance. Over twelve seeds the mean was 1.68 s before the first of those fixes, and 1.77 s after it.

On `1293f960` the test fails for 13 of the seeds 1 to 24. Four of those cost 2.57 to 2.72 s, and the mean of all is about 2. **The other nine fail because the job is quick:** it ends before its sixth fault has been timed, and the test demands six.
The cost is also measured against the best ten seconds of the run, so a placement that turns out well makes every fault seem dearer.

**What was tried.** The search for better places began after one second instead of two, while a fault was recent. The mean of twelve seeds was then 1.70 s, so that mended nothing, and it was not kept,
although it happened to deal the test's seed a schedule that passes.

**The test contradicted itself.** Six faults are timed only if the job lasts over 60 s, so it demanded that 800 periods and six faults take longer than that, and that a fault cost under 2.5 s. No run with a result every 56 ms can do both,
and one with 63 ms must lose between 1.6 and 2.5 s. Every gain in the system made it fail more often. At `1bf49626` it failed for 8 of the seeds 1 to 12, and seven of those ended too soon.

**The test now** gives that job 1,200 periods, and times the first six faults. The nodes, the seed, the faults, their timing and both limits are the same. It passes for 15 of the seeds 1 to 16, with a mean of 2.0 s. Seed 5 costs 2.87 s.
At `bd3aa9c0`, with no change aimed at this, seed 5 cost 1.79 s. The seeds 2 to 11 and 14 all passed, with 1.56 to 2.28 s. So the miss moves with the deal, and another seed may still have it.

**What is left is mostly not the faults' cost.** The simulated machines differ threefold in speed, and the placer learns that only by moving shards. In one schedule of seed 5 the job saved 8 results a second at first, and 19 after a minute.
The first fault strikes at the first result, and all are measured against the best ten seconds, so that climb is charged to them. No fault stalled that run for over 1.6 s.

We made the estimator forget a shard's past when it moves, so that it would learn sooner. The mean of eight seeds went from 2.16 to 2.20 s, and three of them failed instead of one, so that was not kept. The first deal would have to know the nodes' speeds.

**The packets of health** were 8.2, 8.9 and 9.0 a second for the seeds 1 to 3, against the limit of 10. Nothing was changed for them.
