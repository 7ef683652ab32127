# A run whose wiring had read over 256 MiB failed in an upgrade

**Found by** the design of [rolling upgrades](../rolling-upgrades.md), which listed it as a limit.

**How it showed.** When the last node of its build had gone, the run failed, since a file was not in the cluster.

**Cause.** To save the upload, a client left out the files that only the wiring had read if they came to over 256 MiB.

**Fix.** It sends them all.

**Test.** `WiringUploadTest.aRunCanBeWiredAgainHoweverMuchItsWiringRead`, which was expected to fail. The case that asserted the limit has gone with it.

**Cost.** Such a submission uploads those files, and the voters need room for them until the run stops. 300 MiB took 7.5 s more on four nodes that shared three cores.

**The other two causes are no bugs,** by reasoning. A program that the new check refuses may not be deterministic, so it must not run on that build. A wiring that fits no node's heap can't be run on one.
Such a run goes on while any node has its build, and then fails, says why, and keeps its results. Waiting instead would be for ever after a change of protocol. Draining the last node shows the refusal while the run can still go on.
