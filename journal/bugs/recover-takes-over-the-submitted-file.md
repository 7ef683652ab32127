# After root had recovered a cluster, its owner's runs were no longer noted

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** `submitted` belonged to root after the recovery, so the user's later runs were passed over, and a second restore forgot them without a warning.

**Cause.** It came with the first form of [another fix](recover-hides-its-report-on-a-read-only-folder.md), which replaced the file by a new one.

**Fix.** The draft is a copy of the file, with its owner and its mode.

**Test.** `SubmissionLogTest` checks the mode, since a test can't count on being root.

**Cost.** None.
