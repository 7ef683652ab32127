# `verify` rejected a run of 0.2.0 that had ended after the upgrade

**Found by** a tester of the auditor's tools.

**How it showed.** A run was submitted with `--set "rate =3"`, and was running at the upgrade. `verify` said that its `settings.csv` differed from the manifest.

**Cause.** The run kept the file that 0.2.0 had merged, but its manifest names the build on which it ended. [The earlier way of merging](released-runs-fail-verify-after-the-upgrade.md) was tried only for another build's manifest.

**Fix.** It is tried for any manifest, and still counts only if it gives the recorded hash.

**Test.** `EarlierReadingsTest.settingsAreMergedAsTheRunsBuildMergedThem`, which had asserted the rejection.

**Cost.** None.
