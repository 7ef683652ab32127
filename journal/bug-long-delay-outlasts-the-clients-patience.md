# Under a long delay, a client said that no leader answered

**Found by** a tester of the fixes for delays.

**How it showed.** With 2.4 s each way between the nodes, `submit` gave up after a minute, though one leader served throughout.

**Cause.** A submission takes the leader several round trips. The client gave each attempt 10 s, and dropped the late answer.

**Fix.** It still asks again after 10 s, but takes the answer to any of its attempts.

Left: `idem status` is meant to be quick, and has 10 s in all. With 3 s each way that is often too little.

**Test.** `LateAnswerTest`.

**Cost.** None.
