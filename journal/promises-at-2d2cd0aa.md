# The promises at `2d2cd0aa`

A tester of the promises ran the audits with `--minutes 1` and seed 31, on 5 to 12 saturated cores. [The manual](../docs/promises.md#verdicts) has the counts. Fixes to recovery, memory and slow links came after this commit.

- `deleted_runs` could not tell, since a minute had too few deletions. Nor could `dealt_outages`, in which a run ended some seconds late. Neither raised a flag.
- The data folders, archive and manifests of version 0.2.0 worked, and so did a program that was compiled against it. An old trace's table by node prints differently.
- The scripts of five known issues showed them again.

## Leads
- **A run of `swelling_tasks` failed for memory,** in one of two that ended, though its tasks fit one at a time. The cause was not traced. The message is that of [a bug that was fixed afterwards](bugs/tripwire-fails-a-run-that-fits.md). The audit then passed with the seeds 1 to 3 at `bd3aa9c0`, and with seed 4 once [half-done tasks](bugs/half-done-tasks-fail-a-run.md) and [stopped ones](bugs/retry-meets-the-stopped-tasks.md) had been mended, either of which may also have been the cause.
- **A cluster was not whole 90 s after a pause through a restart,** in a first try of `dealt_outages`, while five clusters shared five cores. Its logs fit [starved voters](bugs/starved-voters-hold-elections.md). With more cores it was whole within 28 s, four times of four.
