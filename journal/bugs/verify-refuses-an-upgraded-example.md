# `verify` refused a sound run of an example that had gone through an upgrade

**Found by** [a check of the promises](../promises-at-beb47b63.md).

**How it showed.** A run of `tally` began on the release, and started again on a later build. `verify` of that build exited with 1, though every history repeated.

**Cause.** A run keeps the classes that it was submitted with, and its manifest names the last build. A manifest that names this build [had to have its classes](verify-passes-an-edited-example-manifest.md).

**Fix.** The `run` line has the word `started-again` if the ledger lists an earlier build. Such a record is judged as another build's is, so every history must still repeat. No stored record has changed.
Whoever adds the word gains only what an edit of the build's line gave already.

**Test.** `AlteredRecordsTest.anExampleThatStartedAgainInAnUpgradeMayHaveOtherClassesButNotOtherHistories`.
