# One deep queue loosens every other for good

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** A run whose first phase needed one queue of 24 MB ran out of memory in its second, which alone had finished.

**Cause.** Each stall doubles one slack for the whole run, which every channel adds to its credit, and which never falls.

**A way to fix it.** Give more credit only to the senders that are held back at the stall.

**Test.** A case of `OpenMemoryBugsTest`, which is expected to fail.
