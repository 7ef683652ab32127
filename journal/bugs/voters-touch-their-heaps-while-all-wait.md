# After a power cut, the election waited for the voters to touch their heaps

**Found by** a power cut on 499 one-core machines.

**How it showed.** The election came after 18.9 s. Four voters had spent their first 4.3 s in the kernel, and the fifth 7.7 s.

**Cause.** A node touches 1.75 GiB of its heap before it starts, to keep a run's pauses short. After a power cut the survey [needs every voter's answer](a-majority-waits-for-one-dead-voter.md), so all waited for the slowest. Those voters run no shards.

**Fix.** The launcher leaves the touching out for a node whose data folder has a replica, in a cluster that was founded large. Answering the survey before the replica has opened would have gained at most 1 s more, by the samples, and was not built.

**Test.** `NodeLaunchTest`.

**Cost.** The launcher of a node with a replica parses its options once more. A voter that restarts alone is replaced, and then runs shards on an untouched heap. By arithmetic, its collections then take those 4 s in parts of up to 0.1 s.
A cluster that has only grown large gains nothing.
