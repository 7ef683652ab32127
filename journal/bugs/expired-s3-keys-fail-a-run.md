# Temporary keys that expired failed a run for good

**Found by.** An independent review of 0.3.0.

**How it showed.** Once S3 answered `ExpiredToken`, the run failed, and stayed failed after the nodes had new keys.

**Cause.** `Endpoint.mayPass` took it for a final refusal.

**Fix.** The run waits, as in an outage. `status` now quotes the last failure, which says to restart with new keys. Reading keys again from a file would spare the restart, but is a feature.

**Test.** `BucketTest.keysThatHaveExpiredAreNoFinalRefusal`.

**Cost.** A client with expired keys says so after six tries, in 6 s.
