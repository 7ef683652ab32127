# `cluster recover` still founded an empty cluster in a copy that had a node's folder

**Found by** a tester of [the first fix](bug-recover-in-a-clients-folder-founds-again.md).

**How it showed.** The copy had left out only the nodes' data, or had a node of its own from `cluster add`. `recover` started empty founders at the original's ports.

**Cause.** Any node's folder made it start every node.

**Fix.** If no founder has its data, `recover` starts only the nodes that have theirs.

**Test.** The end of `LocalFolderTest.norDoesOneThatWasMadeAfterTheFounding`.

**Cost.** If all the founders' data is truly lost, their empty nodes are started by `cluster up`, after the recovery.
