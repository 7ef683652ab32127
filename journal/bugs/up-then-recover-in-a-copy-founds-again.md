# `cluster up` and then `recover` in a copy founded an empty cluster

**Found by** a tester of [the fix for `recover` alone](recover-in-a-copy-with-a-node-folder-founds-again.md).

**How it showed.** In a copy that had a node's folder but no data, `cluster up` started empty founders, failed, and advised a recovery. That founded a cluster without the results at the original's ports, with a warning. No disk was harmed.

**Cause.** Only `recover` asked whether the folder was a copy, and it took any data folder for data, even an empty one. A copy that lacked the file `founded` was even stamped as the cluster's own.

**Fix.** Both commands ask, and only a folder with a log, an index or blobs counts as data. In a copy without any founder's data, `up` starts just the nodes that have data there, such as one that was added from it.
A folder that was restored or moved elsewhere gets its own stamp once a founder has run in it, so it may lose every disk later, as the original may.

**Test.** `LocalFolderTest.norDoesOneInWhichANodeWasStarted`, `aCopyStartsOnlyTheNodesWhoseDataItHas` and `aFolderThatWasRestoredElsewhereIsTheClustersOwnFromThenOn`. Each fails without the fix.

**Cost.** A folder that goes to another path on another file system, and loses every founder's data before it has been up there, looks like a copy. So does one without a stamp, from an earlier build.
If an added node's data survives, move it to `node-0/data`, and both commands work again.
