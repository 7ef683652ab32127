# A deadlocked run did not end while it kept losing nodes

**Found** as what was left of [the same bug in runs that succeed](faults-put-off-the-end.md).

**How it showed.** One shard waited for a future of another's that would never be filled. The run lost a node after each of twenty commits, and did not end.

**Cause.** One epoch could not tell that value from one that was on its way, so the end took three in a row.

**Fix.** Once any shard has started again, a checkpoint of a shard at rest names the futures that it lacks, and those of its own that are unsettled (`UnfilledFutures`). If every future that is lacked is unsettled at its home,
no value is on its way. Nothing can run and every channel is level, so none ever will be. A future whose request is known never to be served is not counted as lacked.

Each list has at most 1,024 names, since the leader gets those of all shards. Past that, the end takes three epochs as before. That is reasoning, and was not tried.

**Test.** `EndingTest.soDoesOneThatIsDeadlocked`, and two of the three cases of `orOneWhoseFutureIsNeverFilledForAnotherReason`, fail without the fix. `aRunDoesNotEndWhileAValueIsOnItsWay` fails if the lists are not compared.

**Cost.** Reports of checkpoints have the two lists, so the protocol changed, and no stored format did. Such a checkpoint looks through its futures once more, which was not measured.
