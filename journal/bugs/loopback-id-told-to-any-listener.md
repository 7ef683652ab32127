# A local cluster's only secret was sent to whoever listened on one of its ports

**Found by.** An independent review.

**How it showed.** A listener on a stopped node's port was sent the id, which then admitted a client.

**Cause.** Without TLS, the dialler sent the id first, in the clear.

**Fix.** The id is never sent without TLS. Each end sends a number that it has just drawn, and then a hash of the id with both
numbers, its role and both sockets' addresses (`Challenge`). So a proof can't be replayed, reflected or relayed, and a listener
must prove itself too. This was chosen over TLS for every cluster since it also protects the folders that exist, and the warm-up's
own network, and costs no throughput. What follows the greeting is in the clear, which on loopback only root can read.

**Test.** `AdmissionTest.whoeverListensOnANodesPortLearnsNothingThatAdmitsThem`. The tests that greet a node by hand now answer
its challenge first.

**Cost.** One more round trip for each connection without TLS, and a change of protocol. Such a cluster can't be reached through a
tunnel; make it with `--tls` for that.
