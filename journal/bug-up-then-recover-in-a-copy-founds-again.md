# `cluster up` and then `recover` in a copy found an empty cluster

**This bug is open.** No disk is harmed.

**Found by** a tester of [the fix for `recover` alone](bug-recover-in-a-copy-with-a-node-folder-founds-again.md).

**How it shows.** In a copy that has a node's folder but no data, `cluster up` starts empty founders, fails, and advises a recovery. That founds a cluster without the results at the original's ports, with a warning.

**Cause.** Only `recover` asks whether the folder is a copy, and the empty nodes have made data folders by then.

**A way to fix it.** Have `up` refuse such a copy too. That has not been tried.

**Test.** `LocalFolderTest.norDoesOneInWhichANodeWasStarted`, which is expected to fail.
