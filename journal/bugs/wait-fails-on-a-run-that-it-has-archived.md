# `wait` exited with 1 on a run that it had just fetched and archived

**Found by** an independent check of the promises.

**How it showed.** A retention rule took the run as soon as `wait` had reported it archived. The files and the archive were whole.

**Cause.** It then asked for the run's trace, only to print its time.

**Fix.** As for [`status`](status-fails-when-a-run-is-deleted-meanwhile.md): the trace is empty, and so the time is left out.

**Test.** `DeletedMeanwhileTest.itsTraceIsEmpty`.

**Cost.** None that was measured.
