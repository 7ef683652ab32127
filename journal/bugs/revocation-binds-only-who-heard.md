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

## The second part of the fix made false revocations true

**Found by** an independent review, by reading.

**How it showed.** A node that had no part in the cluster told an operator's client that a sound certificate was revoked. That client's next command had the real cluster revoke it, for good.
A second way was older: `idem cluster issue` copied all that the owner's folder had heard into a new node's folder, and a node tells everyone.

**Fix.** A folder notes what was revoked with it in `revoked-here`, once the cluster has confirmed that. Only those serials are repeated, or copied to a node's folder. A client's folder still gets all.

**Test.** `MissedRevocationTest.butNotOneThatItHasOnlyHeardOf` and `norDoesTheOwnerPassThatOnToANewNode`. Both failed without the fix.

**Cost.** What an earlier build revoked is not repeated after a restore, until its serial is revoked once more. A new node learns of other folders' revocations only from the first node that it meets.

## Why the rest can't be closed

This is reasoning. Take a process P that was away, and a node B. In one history B is revoked meanwhile, and in the other it is not, and all other nodes are lost. P has the same files in both, and B sends it the same bytes.
In the second P must trust B, since a recovery from one surviving disk is promised. So it does in the first. A wait for other nodes only delays that, and an expiry short enough to matter needs the owner's key to be always in reach.

Nor can a node sort B's false revocations out afterwards. B may revoke, and its revocations from before its own must stand, or revoking an operator would revive all whom that one had revoked. P may be the last disk that knows of one of those.
What P was told before B's revocation and after it differs only in the time, which P has from no source that the others trust. So if a node's key has leaked, the remedy stays a new owner's key.
