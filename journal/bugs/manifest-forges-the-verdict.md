# A manifest could make `verify` display "identical"

**Found by.** An independent review.

**How it showed.** A program's name with escapes in it cleared the terminal, and wrote a true run's verdict there.

**Cause.** `verify` printed a manifest's text as it was.

**Fix.** Every line of `verify`, of an error and of a run's report goes through `Table.printable`. The verdict's own line quotes
nothing from the manifest, so padding can't forge it either.

**Test.** `TrueRecordsTest.aManifestCanNotWriteTheVerdict`.

**Cost.** None.
