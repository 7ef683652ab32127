# A run counted as archived, though the archive had other bytes

**Found by.** A tester of the operator's tools.

**How it showed.** A backup from before a run's first result was restored after an upgrade. The run started again on the new build, which drew other random numbers. `wait` and `archive` exited with 0, and the retention rule then deleted the only copy of the new bytes.

**Cause.** `Archiver` compared no hashes for a finished run, since two records of one were thought to be the same. That holds only on one build.

**Fix.** It compares them for every run. Both commands now exit with 1 and name the result, the archive keeps the first bytes, and the rule spares the run.

**What stays.** The restored cluster has lost the first results, as any cluster does whose every disk goes back, so it can't hold the second execution to them. Only a command that consults the archive can tell.

**Cost.** `idem archive` asks the leader for the listing of each run that is already archived.

**Test.** `ArchiveTest.aFinishedRunThatTheArchiveHasWithOtherBytesIsNotTakenForArchived`.
