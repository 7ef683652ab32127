# A worker that had been forgotten returned, and never computed again

**Found by** a tester of the core.

**How it showed.** Four workers were cut off until they were forgotten. On their return all were listed as live, but one or two never had a shard again, and a confirmed run that needed one of them hung. Version 0.3.0 does the same.

**Cause.** Such a node gets a new number. If the view that showed it came before the leader's answer, the node took itself for a member, stopped seeking, and dropped the answer. So it hosted runs under its old number for good.

**Fix.** A node is a member only under the number that it was told in an answer. Otherwise it goes on asking.

**Test.** `ReturningWorkersTest`.

**Cost.** None.
