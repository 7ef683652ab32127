# `cluster recover` from a read-only folder never showed its report

**Found by** a tester of the store and the operator's tools.

**How it showed.** With no founder left, it recovered the cluster, failed to write `cluster.properties`, and exited with 1. The report, which alone names lost results, was not printed.

**Cause.** Three writes to the folder could throw between the recovery and the report.

**Fix.** None ends the command now. The report gives the line that must be added by hand. `submitted` is replaced by a synced draft, where a full disk could have emptied it.

**Test.** `UnwritableFolderTest` covers the line of founders. The tester's script, which mounts the folder read-only, was rerun.

**Cost.** None.
