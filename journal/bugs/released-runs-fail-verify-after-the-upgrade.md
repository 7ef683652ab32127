# Sound runs of version 0.2.0 no longer verified

**Found by.** A tester of the fixes to tables and settings.

**How it showed.** `verify` exited with 2 for `load;1,125` beside `share;0,5`, and for `--set t=2` beside a row `T`. It advised editing the input, which would have changed its hash.
For `--set "share = 0.5"` it exited with 1, and blamed an object.

**Cause.** The reader of tables and the merge of settings are part of what a run computes, but come from the build that verifies.

**Fix.** For another build's record, the settings are merged as 0.2.0 merged them if that gives the file whose hash the manifest has. An altered `set` line still fails, and new runs never merge so.

Where this build refuses a table, or computes otherwise from the same files, `verify` and `replay` name the run's build and advise verifying with it. They don't exit with 0, since a forged record looks the same.
The old reader was not kept for such runs, because it would confirm numbers that it had misread.

**Test.** `EarlierReadingsTest`, whose four cases failed without the fix.

**Cost.** The run with `load;1,125` verifies only with 0.2.0, so the tester's script still exits with 1 for it.
We tried letting another row's decimal comma decide. That read `limit;250,000` beside `layers;1,2` as 250 again, and a refusal does less harm.
