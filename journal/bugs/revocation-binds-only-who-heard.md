# A revocation bound only those who had heard of it

**Found by** the design of [the roles](../roles.md), which listed it as a limit.

**How it showed.** There were three ways.

1. A node that was away during a revocation served the revoked client its blobs and logs, until it reached another node.
2. A restore of every node's folders undid a revocation, though the operator's folder still listed it.
3. A client that could not write to its folder trusted a revoked node anew in each command.

**Cause.** A node took the lack of news for the lack of a revocation. Only nodes passed revocations on. A failed write was ignored.

**Fix.**

1. A node serves a reader, submitter or operator only under a lease of one second, which it gets by asking the leader for the revocations (`RevocationLease`). The leader confirms a revocation only after that second.
2. A client that may revoke compares its list with each leader's, and revokes again what is missing (`RevocationRepeater`). That is in the log of changes, like any revocation.
3. A process that can't write to the cluster's folder keeps its list in its user's home, as it does the nodes that it knows of.

**Test.** Both cases of `MissedRevocationTest`, and `CertificatesTest.norDoesOneThatCannotWriteToItsFolder`. All failed without the fix.

**Cost.** `revoke` takes a second longer for each certificate. A node that is serving such clients asks the leader once a second, and their requests wait for that round trip. Without a leader they get no blobs, so a download pauses in an election, and [can fail](readers-download-fails-without-a-leader.md) in an outage of over a minute.
The owner's folder, and so any cluster without TLS, is not affected. The protocol has one more request.

**Left,** as the open bug `revoked-node-deceives-who-has-not-heard`. A certificate with the role `node` can't be held to the lease, since nodes must talk before there is a leader, and a recovery must work without one.
By reasoning, a process that reaches only the holder of such a certificate sees the same bytes whether or not it has been revoked, and that holder may claim to lead. Only certificates that expire within moments, and so an authority that is always up, would tell the two apart.

By reading, the second part of the fix widens that bug. An operator's client repeats every revocation that it has heard of, so such a holder could tell it false ones, which it would then make true. That was not tried. Repeating only what the same folder had revoked would end it.
