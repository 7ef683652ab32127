# A slow submission was accepted after its first blobs had been collected

**Found by.** An independent review.

**How it showed.** With the wait for orphans cut to 10 s, a client was paused in mid-upload. Its blobs were collected, the run was
accepted, and it failed.

**Cause.** Nothing tied the collection of old orphans to the entry that was about to name them.

**Fix.** A client holds the blobs that it has stored every five seconds, which makes them young again. The leader holds them once
more before it accepts the submission, as for [the result whose copies were gone](saved-after-its-copies-are-gone.md), and the
client stores again any that have gone, as after a pause. A disk deletes no copy that has been held since the survey that
condemned it.

**Test.** The case `plan` of `CustodyTest.whatIsGoneBeforeItIsNamedIsStoredAgain`, which fails without the fix.

**Cost.** One small request to each holder every five seconds of an upload.
