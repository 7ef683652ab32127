# The rule deleted a run that `idem archive` had found damaged

**Found by** a tester of the fixes to [retention](retention-deletes-an-unarchived-run.md).

**How it showed.** `idem archive --archive PLACE`, given the cluster's own place, warned that a run's input was gone, and the rule deleted the run.
With `results.json` cut short, a plain `idem archive` said "there already", and the rule deleted that run too.

**Cause.** Any named place counted as another archive, of which the cluster is told nothing. Of `results.json`, only its presence was checked.

**Fix.** A named place that has the cluster's label takes reports back. It gives none, since it may be a copy. The list is now [read and compared](verify-passes-an-altered-archive.md) with the manifest.

**Test.** `SafeguardsTest.namingTheClustersOwnArchiveTakesAReportBackToo`, which failed without the fix, and `aRunIsKeptIfItsListOfResultsIsCutShort`.

**Cost.** One more look at the named place. A damaged copy of the archive holds the rule up until the next plain `idem archive`.
