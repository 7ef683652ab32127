# After a deletion, a key answered for another input

**Found by.** A tester of the fixes for clients.

**How it showed.** Once a run of `--input-from` was deleted, a retry that swapped two folders, left out a run or lacked a file got the first run's results, with exit code 0.

**Cause.** [The fix that lets such a retry through](key-retry-fails-once-its-input-run-is-deleted.md) filled in every missing file from the keyed run's record, and guessed which run a deleted number meant. So it compared the record with itself.

**Fix.** A keyed run records each source's folder, identity and number, and a hash of the names of its other files. A retry that passes over a deleted run must match both. The contents are compared as before.

**Test.** `DeletedMeanwhileTest.aRetryThatLacksAFileIsRefusedThoughTheRunThatItReadIsGone`.

**Cost.** Two fields in format 14. A run that 0.3.0 submitted lacks them, so its retry is still refused after such a deletion.
