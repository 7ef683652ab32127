# `--out s3://` overwrote another run's results

**Found by.** A tester of the clients.

**How it showed.** Two runs that overlapped had one prefix. The slower wrote over the other's results and manifest, and exited with 0.

**Cause.** The prefix was listed only before the run, and every write was unconditional.

**Fix.** Results are written with `If-None-Match: *`, and the prefix is listed before and after the upload. The manifest comes only after that.

**Test.** `BucketOutTest.aSlowRunLeavesAloneWhatAnotherHasDeliveredMeanwhile`, and `S3StoreTest.aStoreThatOverwritesNothingTakesOnlyTheSameBytesAgain`.

**Cost.** Two more listings. The server must support conditional writes; only MinIO was tried.
