# One machine of three held a majority of the seats

**Found by** an independent review.

**How it showed.** With three founders on one machine and one on each of two others, losing the first machine stopped the cluster.

**Cause.** The founding seats were filled up to five from the front of the list, and a second seat on a machine was moved only to a spare machine.

**Fix.** A cluster is founded with one seat on each host, unless all share one. The leader drops a seat whose machine has another, as long as two other machines have seats, which covers `--machine`. A group that is all on one machine now gets new seats there.

**Test.** `FoundingReplicasTest`. The dropping has no test of its own, since each simulated node has its own machine.

**Cost.** Nodes on two hosts are founded with two voters, and stop when either of those does.
