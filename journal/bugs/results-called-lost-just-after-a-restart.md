# Results were said to have no intact copy, just after a restart

**Found by** a tester of the promises, in the scenario `new_and_wiped` at `58bfc9d9`.

**How it showed.** All three nodes were killed. One came back at once with an empty disk, and the others 2 s later. About 7 s after that, two downloads of finished runs exited with 1,
saying that 20 results had no intact copy on a live node. Both runs were fetched whole 24 s later.

**Cause.** Both commands were listings, and were answered about when the nodes joined the new leader. A node opens its store only once it has joined. The leader asked the holders, which its roster still had as live, and took their silence for the lack of a copy.

**Fix.** The leader says that it is not sure until it has led for 3 s, and has surveyed the disk of every live server. The client asks again until then, for 20 s at most.

**Test.** `TrueListingsTest.aHolderThatHasYetToOpenItsStoreIsNotTakenToLackAResult` fails without the fix.

**Cost.** A field in a reply. Just after an election, `results` takes a few seconds longer to report a true loss.

**The other audits.** Of 28 more at that commit, with seed 1, 27 were clean. The upgrade from format 7 was flagged because `check_keeping.judge_upgrade` still expects a running run to fail, where it now starts again.
That run's results were not compared with the reference's. In all there were 224 runs, 10,926 results and 227 faults, on saturated cores, so no time limit was confirmed.
