# A fault can cost a pipelined job more than its target

**This has not been mended.** It is a target of speed that some schedules miss, and a second reader confirmed that no promise is involved.

**Found by** `StandardFaultsTest.aPipelinedJobLosesLittleToEachFault`, when fixes dealt its one schedule anew. An independent review had seen it fail for one seed in eleven.

**How it showed.** On 16 simulated nodes a fault cost 2.7 to 2.8 s on average, against a limit of 2.5.

**Cause.** Every verdict is quick. But a lost node's shards go to nodes that have two already, and the job runs at the pace of the fullest until a few rounds of moves,
some seconds apart, have evened that out. How many it takes is chance. Over twelve seeds the mean was 1.68 s before the first of those fixes, and 1.77 s after it.

**What was tried.** The search for better places began after one second instead of two, while a fault was recent. The mean of twelve seeds was then 1.70 s, so that mended nothing, and it was not kept,
although it happened to deal the test's seed a schedule that passes.

**Test.** That one, which is unchanged. [A fix of another bug](bug-node-cut-from-its-judges-is-suspected.md) dealt its schedule anew once more, and it now passes, with 1.68 s. That is chance, and a later change of timing may fail it again.
