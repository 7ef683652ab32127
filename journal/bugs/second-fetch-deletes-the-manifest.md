# Repeating a finished download deleted its manifest

**Found by.** A tester of the clients.

**How it showed.** `submit --key --out` ended with 0. Its repeat was killed, and left the results with no manifest. A repeat that was refused or timed out did the same.
One that succeeded after the disks with the receipt were lost replaced the whole manifest with one that had no receipt.

**Cause.** `ManifestOption.prepare` deleted any manifest beside `--out` before anything was fetched, and `save` replaced whatever was there.

**Fix.** All commands share `ManifestOption`, which now leaves a manifest of the same run alone until it replaces it in one step. Another run's goes just before the first
result is placed, also beside an `s3://` prefix, where it used to stay. A manifest is kept, with a warning, if the new one is only a part of it (`Manifest.outweighs`).

**Test.** `KeptManifestTest`. Four of its five cases failed without the fix. The fifth shows that an altered manifest is still replaced.

**Cost.** The earlier manifest is read up to three times.
