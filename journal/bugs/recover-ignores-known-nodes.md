# A recovery did not ask the nodes that the cluster's folder knew

**Found by** a tester.

**How it showed.** A founder was restored from when it voted alone. A recovery did not ask a sound node that was running and listed in `known-nodes`, and three runs were missing afterwards.

**Cause.** Unlike other commands, it began only from the founders and its arguments.

**Fix.** It also begins from the known nodes. A local cluster's own list of nodes was already used.

**Test.** `RecoverKnownNodesTest`, which fails without the fix.

**Cost.** A node that was removed since this folder last saw the cluster is listed among those that did not answer.
