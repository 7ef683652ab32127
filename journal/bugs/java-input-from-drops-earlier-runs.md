# The Java client's `inputFrom` dropped the runs of its earlier calls

**Found by** a tester of the clients.

**How it showed.** A loop added three runs, one call each. Only the last was in the input, so a total of 600 came out as 300.

**Cause.** `Submission` keeps its options in a map, where each call replaced the last.

**Fix.** The calls add up. Python's `sweep` had a like fault: an iterator of runs was spent on the first variant, and the others had no such input. It now makes a list of it. It also refuses a `reuse` that is a number or an identity, which it passed over in silence.

**Tests.** `JavaClientTest.aRunReadsTheResultsOfSeveralAndItsManifestNamesThem`, and Python's test of a sweep on an earlier run's results.

**Cost.** None.
