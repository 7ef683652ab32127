# With `--out` full, `idem run` deleted the only copies of the other results

**Found by.** An independent review.

**How it showed.** Six results were saved, three fitted into `--out`, and the cluster was then deleted.

**Cause.** `run` closed its cluster however the following ended, and closing deleted the folder.

**Fix.** From the submission until every result and the manifest are synced on the client's side, `run` keeps the folder whatever
ends it, Ctrl-C included, and prints the commands that read it. A download that fails is reported at once with its file's name,
and tried again when the run ends.

A tester followed those commands at once after Ctrl-C. The run had resumed, so they fetched 15 of 22 results with exit 0, and the
next step was to delete the folder. The advice now has its user wait until `idem status` shows that the run has ended.

**Test.** `RunsInTroubleTest.runKeepsItsClusterWhileThatHasTheOnlyCopyOfAResult`, which checks the order of the advice too.

**Cost.** An interrupted `run` leaves a temporary folder for its user to delete.
