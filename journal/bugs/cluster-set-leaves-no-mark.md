# A restore silently undid `cluster set --confirm true`

**Found by** a tester of the fixes to [retention](retention-deletes-an-unarchived-run.md).

**How it showed.** If the setting was the only command since a backup, the witness vouched for the restored cluster, which no longer confirmed runs.

**Cause.** `cluster set` must be able to replace an archive that is gone, so it used no witness, and left no mark.

**Fix.** It consults the witness after its change, and before it reports anything.

**Test.** `SafeguardsTest.theWitnessNoticesThatASettingHasBeenUndone`.

**Cost.** While the archive can't be used, `cluster set --confirm` makes its change but fails, and must be repeated.
