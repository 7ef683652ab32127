# Sound runs of version 0.2.0 no longer verified

**Found by.** A tester of the fixes to tables and settings.

**How it showed.** `verify` exited with 2 for `load;1,125` beside `share;0,5`, and for `--set t=2` beside a row `T`. It advised editing the input, which would have changed its hash.
For `--set "share = 0.5"` it exited with 1, and blamed an object.

**Cause.** The reader of tables and the merge of settings are part of what a run computes, but come from the build that verifies.

**Fix.** For another build's record, the settings are merged as 0.2.0 merged them if that gives the file whose hash the manifest has. An altered `set` line still fails, and new runs never merge so.
In a table of keys and values that semicolons separate, `1,125` is 1.125 if other rows show a decimal comma and none a point. Both the separator and those rows speak for that reading, while `1.125` stays refused.

Where this build refuses a table, or computes otherwise from the same files, `verify` and `replay` name the run's build and advise verifying with it. They don't exit with 0, since a forged record looks the same.
The old reader was not kept for such runs, because it would confirm numbers that it had misread.

**Test.** `EarlierReadingsTest`, whose four cases failed without the fix, and the cases with `1,125` in `CsvReadingsTest`.

**Cost.** A file of keys and values with semicolons, a list such as `1,2` and thousands such as `250,000` has the latter read as the decimal number 250, as in 0.2.0. As a whole number it is refused.
A `--set` that replaces the only other decimal comma has `1,125` refused, but never gives it another value.
