# `run --keep` and then `recover` in a copy founded an empty cluster

**Found by** a tester of [the same fix for `cluster up`](up-then-recover-in-a-copy-founds-again.md).

**How it showed.** In a copy of a local cluster's folder without the nodes' data, `idem run --keep` started empty founders, failed, and advised a recovery. That made a cluster without the results at the original's ports.

**Cause.** That way to start a cluster did not ask whether the folder was only a copy.

**Fix.** It asks, and starts nothing from one.

**Test.** `LocalFolderTest.norDoesARunThatIsToBeKeptInOne`.

**Cost.** None.
