# `cluster recover` still founded an empty cluster in a copy that had a node's folder

**Found by** a tester of [the first fix](recover-in-a-clients-folder-founds-again.md).

**How it showed.** The copy had left out only the nodes' data, or had a node of its own from `cluster add`. `recover` started empty founders at the original's ports.

**Cause.** Any node's folder made it start every node.

**Fix.** The file `founded` is now stamped for its own folder. In another that has no founder's data, `recover` starts no node. [Nor does `cluster up`](up-then-recover-in-a-copy-founds-again.md) start an empty one.

**Test.** The end of `LocalFolderTest.norDoesOneThatWasMadeAfterTheFounding`.

**Cost.** A folder of an earlier build that has lost all its founders' data is taken for a copy.
