# A large value that came before a host's first view threw

**Found by** an independent review, by reading.

**How it showed.** Only in a test. A host that has just replaced another can be sent a value that the old one subscribed to.

**Cause.** `Relay` asked whether the value's home is on this node, which needs the program and the owners.

**Fix.** It asks only if a shard here wants the value. The answer is not used otherwise.

**Test.** `RelayTest.aHostThatKnowsNoOwnersYetTakesALargeValueThatNobodyWants`.

**Cost.** None.
