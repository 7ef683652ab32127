# Results were said to have no intact copy, just after a restart

This is a lead. It was seen in one audit, and has not been repeated.

**Found by** a tester of the promises, in the scenario `new_and_wiped` at `58bfc9d9`.

**How it showed.** All three nodes were killed. One came back at once with an empty disk, and the others 2 s later. About 7 s after that, two downloads of finished runs exited with 1,
saying that 20 results had no intact copy on a live node. Both runs were fetched whole 24 s later.

**Cause.** Unknown. The new leader may have answered before the holders had joined again.

**The other audits.** Of 28 more at that commit, with seed 1, 27 were clean. The upgrade from format 7 was flagged because `check_keeping.judge_upgrade` still expects a running run to fail, where it now starts again.
That run's results were not compared with the reference's. In all there were 224 runs, 10,926 results and 227 faults, on saturated cores, so no time limit was confirmed.
