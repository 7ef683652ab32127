# A replaced object failed a run, though the bucket had kept it

**Found by.** An independent review of 0.3.0.

**How it showed.** An object from before versioning was turned on was replaced during a run, which failed.

**Cause.** Such an object has the version `null`, which `Bucket` never asked for.

**Fix.** `readPinned` asks for it when the object has another ETag and no version was noted. Any final refusal of that means that the bytes are gone. The ETag and the chunk's hash still guard against other bytes.

**Test.** `BucketTest.anObjectFromBeforeTheBucketKeptVersionsIsReadAfterItWasReplaced`.
