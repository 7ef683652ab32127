# `verify --archive` ignored `--input`, and called it identical

**Found by.** A tester of the operator's tools.

**How it showed.** An auditor's folder had another deductible than the archived run. `verify 1 --archive A --input in --out out` said `identical`, and named `out` in its verdict.

**Cause.** The archive's copy replaced `--input`, though not `--out` or `--manifest`.

**Fix.** A given input is the one that is judged.

**Test.** `ArchiveTest.verifyJudgesAnInputThatIsGivenBesideTheArchive`.
