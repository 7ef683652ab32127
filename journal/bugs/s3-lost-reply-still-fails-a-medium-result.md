# One lost reply from S3 still failed the upload of a result of a few MB

**Found by** a tester of the clients, in [an earlier fix](s3-lost-reply-fails-a-finished-upload.md).

**How it showed.** Over a link of 5 MB/s, the reply to the one PUT of a result of 7.7 MB was lost. `--out s3://` exited with 1 and wrote no manifest, four times in four, though the object was whole.

**Cause.** MinIO refuses the repeat, and hangs up, before it has read the body. The client failed in its write, and so never saw the refusal after which it compares the object.

**Fix.** `S3Store` also looks at the object when the last try broke off. It does not after a timeout, which would double the wait for a silent server.

**Test.** `S3StoreTest.aWriteWhoseAnswersAreAllLostIsJudgedByWhatTheServerHas` fails without the fix.

**Cost.** A write to a server that is down is given up about six seconds later.
