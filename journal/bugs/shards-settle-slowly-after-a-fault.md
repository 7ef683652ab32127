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

**Test.** That one, which is unchanged. [A fix of another bug](node-cut-from-its-judges-is-suspected.md) dealt its schedule anew once more, and it now passes, with 1.68 s. That is chance, and a later change of timing may fail it again.
