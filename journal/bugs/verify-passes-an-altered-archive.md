# `verify --archive` passed another run's record, and a list of results that was cut down

**Found by.** A tester of the fix for [altered records](whole-audit-in-parts-passes-altered-record.md).

**How it showed.** With one run's folder replaced by another's, `verify` said `identical`, and `results` handed out the other's results. With `results.json` cut to 2 of 11 entries, `verify` passed, and `results` fetched 2 and exited with 0.

**Cause.** `verify` read the manifest, `results` read `results.json`, and nothing compared them with each other or with the index.

**Fix.** Both commands first require that the manifest names the run, has the results of `results.json`, and has no fewer than the index counts. A run for which that fails does not count as whole in the archive either.

**Test.** `AlteredArchiveTest`, whose three cases failed without the fix.

**Cost.** `results --archive` refuses a run whose manifest is missing or damaged, and `verify --archive` one whose `results.json` is. The results are still there as plain files.
If archiving a run for a second time is interrupted between those two files, both refuse it until `idem archive` has run again.
