# A warm-up could take a node's port

**Found by** an independent review, by reading. No collision was seen.

**Cause.** A warm-up drew its nine ports from the range in which nodes listen. A port of a node that was down, or had yet to start, looked free once the process that had chosen it was gone. That node would then have failed to start.

**Fix.** The warm-up takes ephemeral ports, which any outgoing connection might take as well.

**Test.** `WarmUpTest.itListensOnlyOnEphemeralPorts`.

**Cost.** If another socket takes such a port in the moment before the warm-up binds it, the node goes without a warm-up.
