# `cluster recover` in a client's copy of a local cluster's folder founded an empty cluster

**Found by** a tester of the clients and the operator's tools.

**How it showed.** With the cluster down, it started empty nodes at the original's ports. Those denied the saved runs, and the true nodes could not start.

**Cause.** The copy had the file `founded`, which was all that `recover` and `up` looked for before they started nodes.

**Fix.** A folder counts as having been up only if it also has some node's folder. In a copy, `recover` asks the nodes that are running, and `up` refuses.

**Test.** `LocalFolderTest.norDoesOneThatWasMadeAfterTheFounding`.

**Cost.** A local cluster all of whose nodes' folders were deleted must be made again.
