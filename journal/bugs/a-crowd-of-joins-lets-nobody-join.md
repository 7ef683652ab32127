# A crowd of joins let nobody join

**Found by** a power cut on 499 one-core machines, and repeated by a tester with 125 real nodes and throttled voters.

**How it showed.** The leader admitted all 499 nodes in 10 s, but their answers took 200 s to get through. No result was saved for 270 s, and `status` failed for four minutes.

**Cause.** A node gave up on its answer after 2 s, and asked again. The leader queued every request without a bound, proposed each repeat, and answered each with all the records of the cluster. Every node also opened a connection with TLS to every voter.

**Fix.** [The leader's queue is bounded, and a crowd joins through all the voters](../a-leader-under-overload.md). An answer counts however late it comes.

**Test.** `BusyLeaderTest.repeatsOfAJoinAreOneEntry`, `JoinerTest`, `RequestQueueTest` and `NewLeaderTest.aNodeGetsItsShardsBackOnlyOnceItIsReady`. `bench/overload power-cut` stages it with real processes.

**Cost.** A node of a large cluster joins by one hop more, and every node sends one more request, to say that it is ready. If the voter that it drew is silent, it loses up to 5 s, unless a neighbour names the leader first.
