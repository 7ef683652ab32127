# A restored shard sent all of a publisher's patterns with each result

**Found by** a tester of the engine's fixes. It came with [the numbering of results](replay-saves-a-renamed-result.md).

**How it showed.** An object had a publisher of 20,000 exact names. After a restart each report of results took about 60 MB, nodes of 256 MiB ran out of memory, and the run stalled.

**Cause.** Each of a report's 64 results carried its object's patterns.

**Fix.** A shard sends an object's patterns once, and again only in a report that it repeats for lack of an answer. The coordinator keeps them, and ignores a report for which it lacks them.

**Test.** `SavedNamesTest.patternsNeedComeOnlyOnce`, of the coordinator's side. Only the tester's script shows the full heap.

**Cost.** After a change of leader, a restored shard's next result may wait 0.3 s more.
