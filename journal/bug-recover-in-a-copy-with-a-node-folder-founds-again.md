# `cluster recover` still founded an empty cluster in a copy that had a node's folder

**Found by** a tester of [the first fix](bug-recover-in-a-clients-folder-founds-again.md).

**How it showed.** The copy had left out only the nodes' data, or had a node of its own from `cluster add`. `recover` started empty founders at the original's ports.

**Cause.** Any node's folder made it start every node.

**Fix.** The file `founded` is now stamped for its own folder. In another that has no founder's data, `recover` starts no node. `cluster up` there still starts empty ones, which found nothing.

**Test.** The end of `LocalFolderTest.norDoesOneThatWasMadeAfterTheFounding`.

**Cost.** If a folder of an earlier build has lost all its founders' data, its nodes must be started with `cluster up` before a recovery.
