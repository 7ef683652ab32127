# Expired keys still failed a run on MinIO

**Found by.** A tester of the fixes for S3 and keys.

**How it showed.** With keys from a real MinIO that lasted 15 minutes, the run failed with `InvalidAccessKeyId`.

**Cause.** [The first fix](expired-s3-keys-fail-a-run.md) knew only Amazon's codes, and had been tried only on a mock.

**Fix.** That code counts as an expiry too, if the keys have a session token. It was tried on the mock, and not again on MinIO.

**Test.** `BucketTest.keysThatHaveExpiredAreNoFinalRefusal`.
