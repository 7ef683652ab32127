# A failed `cluster add` left its address on the roll, and killed the nodes that had started

**Found by** an independent review, by reading.

**How it showed.** One of two new nodes could not start. Both stayed in `added`, so every later `cluster up` would try that one again. The other was killed, though it may have had a seat by then, and a group of two needs both.

**Cause.** Addresses are listed before their nodes start, since a node finds its own by its place. Nothing undid that.

**Fix.** A node that never opened its port is struck off. Any other stays a member and is left running, and the error names it. An interrupted `add` still leaves its addresses, where the next `up` starts nodes.

**Test.** `LocalFolderTest.anAddThatFailsKeepsTheNodesThatStartedAndForgetsTheRest`, which fails without the fix.

**Cost.** None.
