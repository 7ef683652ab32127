# `status --json` gave a finished run 0 objects and 0 requests

**Found by.** An independent review.

**How it showed.** The text said `objects: 2, requests: 2`, and the run's entry in the JSON said 0 and 0.

**Cause.** The entry always printed the live counts, which a leader keeps only while a run is running.

**Fix.** It has those fields only while they are known. A finished run's counts are under `ending`. Filling them in for every run would have
fetched each run's outcome for one `status`.

**Test.** `ClusterCommandsTest`.
