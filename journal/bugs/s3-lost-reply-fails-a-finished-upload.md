# One lost reply from S3 failed an upload that had succeeded

**Found by.** A tester of the clients.

**How it showed.** `submit --out s3://` exited with 1 and "NoSuchUpload", though the object was whole.

**Cause.** The request that ends an upload was repeated, and the refusal of the repeat was taken for final.

**Fix.** After such a refusal, `S3Store` reads the object, and is content if it has the right bytes.

**Test.** `S3StoreTest.aLargeObjectGoesBothWaysThoughMostRequestsFail`, whose proxy now also loses that reply.

**Cost.** The object is read once in that case.
