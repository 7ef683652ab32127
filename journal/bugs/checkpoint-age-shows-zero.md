# A checkpoint's age showed as 0 while no node with shards answered

**Found by.** A review of the journal.

**How it showed.** `idem status`, the dashboard and the metrics called the checkpoint new just when the run had stopped making any.

**Cause.** Only the nodes with shards know the age, and `RunInspection` took the largest of no answers for 0.

**Fix.** The age is then unknown: the report and the dashboard say so, the JSON has null, and the metric has no value.

**Test.** `RunReportTest.aCheckpointsAgeIsUnknownWhileNoNodeWithShardsAnswers`.

**Cost.** A script must expect null in `checkpoint_age_seconds`.
