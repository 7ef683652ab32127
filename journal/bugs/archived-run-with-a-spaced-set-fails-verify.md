# An archived run failed `verify` if a key of `--set` had a space around it

**Found by.** A tester of the clients and data formats.

**How it showed.** A sound run with `--set " seed=7"` was called different when it was verified from its archive.

**Cause.** An archive holds the merged `settings.csv`, and `verify` applies the settings to it again. The merge dropped the spaces around the file's keys, but not around those of `--set`, so each merge added a row.

**Fix.** Spaces count on neither side, so a second merge changes nothing. Two keys for one row are refused.

**Test.** `SettingsOverlayTest.mergingTwiceChangesNothing` and `twoKeysForOneRowAreRefused`.

**Cost.** Such a key now replaces the file's row, where it used to add a second.
