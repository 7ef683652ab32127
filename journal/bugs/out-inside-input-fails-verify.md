# With `--out` inside `--input`, `verify` called a sound run different

**Found by.** An independent review.

**How it showed.** After `reference --input . --out inside`, `verify` found the results and the manifest among the input.

**Cause.** Nothing kept them out of the input folder.

**Fix.** `reference`, `run` and `submit` refuse an `--out`, a manifest, a `--keep` or a `--cluster` in any folder that the input's
listing reached, through links too.

**Test.** `TrueRecordsTest.nothingThatARunWritesMayBecomeItsInput`.

**Cost.** Such command lines exit with 2.
