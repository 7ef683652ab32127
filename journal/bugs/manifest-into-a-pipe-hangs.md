# `--manifest /dev/stdout` into a pipe never returned

**Found by.** An independent review.

**How it showed.** `idem reference hello --out b --manifest /dev/stdout | cat` hung.

**Cause.** The command read the start of an existing file, so as to overwrite only a manifest, and that file was its own pipe.

**Fix.** It looks only inside a regular file, and writes straight through a link, a pipe or a device.

**Test.** `TrueRecordsTest.aManifestCanGoIntoAPipe`.

**Cost.** None.
