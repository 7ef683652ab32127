# A checkpoint copies a shared list for each holder

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** With no fault, a run whose objects held one long list of records ran out of memory at its first checkpoint.

**Cause.** An image knows only large arrays of primitives to be shared. Each holder pages the list as its own, and keeps tables for every record.

**A way to fix it.** Let an image name any part of a shared value.

**Test.** A case of `OpenMemoryBugsTest`, which is expected to fail.
