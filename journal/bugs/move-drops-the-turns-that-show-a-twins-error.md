# A later move of a shard hid the object that differed from its twin

**Found by** the simulation `TwinTest.anObjectThatWasOnlySentTheDifferenceIsNotBlamed`, at seed 7, once other changes had shifted its schedule.

**How it showed.** The run failed, as it should, but named `group`, which was only sent the difference, instead of `book`.

**Cause.** Only the logs of turns show what an object sent, and a log was dropped with its shard. The twin published the result at 8 s and ran on, and the run did not publish it until 14 s. In between, the twin moved the book's shard. So the twin had no turn of the book to compare.

**Fix.** A node keeps the logs of the last 16 shards that have left it. When it is polled, it adds the turns of those that left after the result was published. Their new logs begin too late to be asked for, so the counts of two incarnations aren't mixed.

The log is still missed if the shard moved between the error and the publishing, or if its old node is lost or has no shard left.

**Test.** The same, unchanged. Seed 7 fails without the fix.

**Cost.** In a confirmed run, a node holds up to about 1 MB for each such log. No format changes.
