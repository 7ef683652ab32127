# A `SHA256SUMS` that named only an inner list passed without it

**Found by.** A tester of the clients and connectors.

**How it showed.** The top list had one line, for `claims/SHA256SUMS`. That file was lost and a part was cut short, and `rollup` summed the cut part with exit code 0.

**Cause.** `InputSums` took `claims/` for the path that the folder once had, since the rest of the name was then a file: the list itself, whose own line is passed over.

**Fix.** The list is no evidence for such a path.

**Test.** `InputSumsTest.aListedFileMustBeThere`.
