# `cluster up` started a removed node again, if its folder had been lost

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** After `remove`, `down` and `up`, a node at that address was a voter.

**Cause.** `LocalRoll.remove` noted a removal only if the node's log existed.

**Fix.** It also notes it in any folder that has been up.

**Test.** `LocalFolderTest.aNodeWhoseFolderIsLostStaysRemoved`.

**Cost.** None.
