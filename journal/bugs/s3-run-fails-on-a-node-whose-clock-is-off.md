# One node with a wrong clock failed a run that read S3

**Found by.** An independent review of 0.3.0.

**How it showed.** A node that was 20 minutes ahead got `RequestTimeTooSkewed`, and the run failed.

**Cause.** The SDK corrects its offset from that answer, but `Endpoint` had its own list of what is tried again, which lacked it.

**Fix.** `Endpoint.mayPass` asks the SDK about skew, throttling and what else it would try again.

**Test.** `BucketTest.aRequestThatIsRefusedForThisMachinesClockIsSignedAgain`.
