# With its holders down, `results --out` waited a minute for every four results

**Found by** a tester of the store and the operator's tools.

**How it showed.** It had said nothing after 200 s, for a run of 60 results whose three holders were dead.

**Cause.** Each fetch had a patience of its own, and the first failure was reported only after the last.

**Fix.** Once one such fetch has run out of patience, the others whose holders are all down fail with it. Results on live nodes are still fetched.

**Test.** `DownloadsTest`.

**Cost.** None.
