# The estimates of shards' loads drifted without limit

**Found by** an independent review, which drove `LoadEstimator` with very noisy loads for a simulated day.

**How it showed.** A shard of 0.3 cores counted as 200 million. With log-normal noise of sigma 0.7 in what each node's steps cost, we got 10^14 on 20 nodes and 10^48 on 100. The placer would take every node of such a run to be overloaded.

**Cause.** A shard's need is its weight times the run's pace, and only the product can be seen. Each measurement charges a node's slowness to the pace in full, but to the weights only by its square root. Under noise that raised all weights a little each second, and lowered the pace, until the pace met its floor and the product rose.

**Fix.** After each measurement the weights are scaled so that their mean is 1, and the pace takes the opposite factor. That also keeps the meaning of the least weight, and of the weight of a shard that has yet to report.

**Test.** `LoadEstimatorTest`.

**Cost.** Two passes over a run's shards each second.
