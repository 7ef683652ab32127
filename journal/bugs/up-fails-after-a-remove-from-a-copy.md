# `cluster up` failed for good after a `remove` that was made with a copy of the folder

**Found by** reading, and then staged.

**How it showed.** A local cluster's node was removed by a client with a copy of the folder. Every later `cluster up` in the original started that node, saw it turned away, and exited with 1, though the cluster was well.

**Cause.** `remove` strikes a node off the list of the folder that it is given, and nothing told the original.

**Fix.** When a node stops after it has opened its port, `up` asks the leader. If that says that the node was removed, and no other disk has joined at its address, `up` strikes it off and carries on. Its data is left as it is.

**Test.** `LocalFolderTest.soDoesOneThatWasRemovedWithACopyOfTheFolder`, which fails without the fix.

**Cost.** An `up` that fails in that way, and finds no leader, takes ten seconds longer.
