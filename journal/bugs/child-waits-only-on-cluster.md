# A child was left waiting only on a cluster

**Found by** an independent review.

**How it showed.** A selective child that called itself in `nextSender`, and named its parent, failed the run on a cluster, while the reference called it done.

**Cause.** The reference kept a child for its report only if that named somebody other than its parent.

**Fix.** It also keeps one that has a call to itself queued, and lets go of it when it next serves a request.

**Test.** `SameReportTest.aChildThatCallsItselfWhileItWaitsForItsParentIsReported`.

**Cost.** Such a program now fails on the reference too.
