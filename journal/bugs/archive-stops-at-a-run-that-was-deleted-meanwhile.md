# `archive` stopped at a run that the rule had just deleted

**Found by.** A tester of the fixes for the archive.

**How it showed.** While the command added a large run, the retention rule took a later one, which was archived. The command ended with "there is no run 2", and left run 3 out.

**Cause.** [The comparison of a finished run's bytes](archive-keeps-other-bytes-and-the-rule-deletes-the-run.md) asks the cluster for each run's results, and nothing caught its refusal.

**Fix.** A deleted run has nothing to compare. If the archive lacks it, it is named as not archived, and the command goes on.

**Test.** `DeletedMeanwhileTest.itCountsAsArchivedIfTheArchiveHasIt`.
