# A shard that could get no worker stopped all of a run's saves

**Found** as what was left of [a node that seemed idle](long-call-makes-its-node-seem-idle.md).

**How it showed.** In the simulator, a shard was given to a node whose only worker was in a call that can't be suspended. No result was saved in the next 30 s. The same followed any change of owners if a shard was on that node already.

**Cause.** No result is saved until every shard has agreed with the replays, and these shards got no turn.

**Fix.** A host whose workers are all in its shards' long calls says so, and names the shards that have been unable to start for 2 s. The coordinator moves those to a node that has not said so, which loses no work.
For a shard that has started, the host answers as it does [for the one in the call](long-call-stops-all-saves-after-a-kill.md), on the same conditions.

A spare thread for each long call was not built. By reasoning, calls that now follow each other would then hold their memory together, which could fail a run.

The host does not see a worker that another run or a lent task holds. A shard that has started and has words to compare still waits for a worker.

**Test.** `LongCallTest.aShardThatIsGivenToItsNodeStartsElsewhere` and `oneThatAlreadyWaitsForItsCoreHoldsUpNoResult`. Both saved nothing without the fix.

**Cost.** A new report, so the protocol changed, and no stored format did. Such a move abandons the checkpoints that are under way, which the long call holds up anyway.
