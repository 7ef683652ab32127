# One throttled read failed a run

**Found by.** An independent review of 0.3.0.

**How it showed.** A single `400 ThrottlingException` ended the run, with no second try.

**Cause.** `Endpoint` knew only a few statuses and two codes.

**Fix.** That of [the wrong clock](s3-run-fails-on-a-node-whose-clock-is-off.md).

**Test.** `BucketTest.soIsAReadThatIsThrottledWhateverItsStatus`.
