# `--manifest /dev/stdout > file` left a damaged manifest

**Found by.** A tester of the commands and the check.

**How it showed.** The command exited with 0, and its summary had overwritten the manifest's first lines.

**Cause.** `ManifestOption.save` opened `/dev/stdout` anew, with an offset of its own, and the summary then went to offset 0.

**Fix.** A link or device that leads to standard output is written through the command's own writer, so the file gets what a pipe
would: the manifest, and then the summary. Standard error had the same fault, and has the same fix.

**Test.** `aManifestThatIsRedirectedWithTheSummaryStaysWhole` and `aManifestThatIsRedirectedWithTheErrorsStaysWhole` in `TrueRecordsTest`.

**Cost.** None.
