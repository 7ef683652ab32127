# An upload to S3 had no timeout while it sent

**Found by** a tester of the clients and connectors.

**How it showed.** A gateway was paused during the upload of a large result. The command had neither failed nor tried again 475 s later.

**Cause.** The JDK's connection times only connecting and reading, and a part of 8 MiB is more than a socket's buffers hold.

**Fix.** `TimedUploads` sends a large body in slices of 32 KiB, and gives each 30 s. A deadline for the whole request would have failed on a slow link that works.
The tester also read that S3 asks for a retry after `ConditionalRequestConflict`, which now gets one.

**Test.** Both cases of `S3EndpointTest` fail without the fix.

**Cost.** A virtual thread for each slice.
