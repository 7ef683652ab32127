# A run that `verify` had found wrong could still be reused

**Found by.** A reading of the manual, which said so.

**Cause.** `verify` works from a manifest, and knows no cluster.

**Fix, in part.** It now notes the run and its base in the user's folder for state (`RefutedRuns`), if the build, the program and the input were the run's. `--reuse` then declines those, and any run that could take from them.
Only its submitter may reuse a run, so that covers whoever submits and verifies from one account.

**What is left.** A client with another folder for state knows nothing of it. Nor does a dispute reach a manifest that has been written, or outlast both a recovery and the deletion of the run that caused it.
To tell the cluster, `verify` would need its folder and a role. An auditor may have neither, and the leader could not tell a true verdict from one on a forged manifest, short of running the reference itself. That was reasoned, and not built.

**Test.** `RefutedBaseTest`. Its case for another client is expected to fail.

**Cost.** A look for one file for each of a base's sources.
