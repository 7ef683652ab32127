# A `submit` that exited with 1, and named no run, was run all the same

**Found by.** An independent review.

**How it showed.** The voters were out of touch for a minute in the middle of a submission, and ran it when they were back.

**Cause.** The identity was drawn inside the call, and was lost with its exception.

**Fix.** The command draws it. Once the request may have been sent, giving up throws `UnconfirmedSubmissionException`, which says
that the run may yet start and gives the identity, also in `--json`. So does Ctrl-C. An accepted run is noted and printed without
any further request. `submit` still can't be given an identity, so look with `status` before a second try.

**Test.** `GivingUpTest.aSubmissionThatGetsNoAnswerIsNamedSinceItMayYetRun`.

**Cost.** None.
