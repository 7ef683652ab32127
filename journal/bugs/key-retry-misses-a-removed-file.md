# A retry with a key does not notice a removed file

**Found by.** The author of [the fix](key-retry-fails-once-its-input-run-is-deleted.md) that brought it.

**How it shows.** A submission has `--key`, `--input` and `--input-from`. The run that it read is deleted, and a file is removed from the input. The retry is taken for the same submission, and follows the first run, which had that file.

**Cause.** The run's record lists its files by name, and not by where they came from. A deleted run's listing is gone, so any recorded file in its folder may have been its result. With no folder, that is every file.

**Why the fix stays.** Before it, every retry failed once the retention rule had taken an earlier run, which needs no mistake. A changed or added file is still noticed.

**Open.** The cure is to record each file's source, which changes the stored format. `DeletedMeanwhileTest` has a case that is expected to fail.
