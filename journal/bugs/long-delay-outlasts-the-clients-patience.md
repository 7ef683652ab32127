# Under a long delay, a client said that no leader answered

**Found by** a tester of the fixes for delays.

**How it showed.** With 2.4 s each way between the nodes, `submit` gave up after a minute, though one leader served throughout.

**Cause.** A submission takes the leader several round trips. The client gave each attempt 10 s, and dropped the late answer.

**Fix.** It still asks again after 10 s, but takes the answer to any of its attempts.

`idem status` has only 10 s in all, which with 3 s each way was often too little. So a client whose patience has run out waits one more timeout for a late answer, while the nodes still name a leader.
That wait grows if such answers have been coming late. Without it `cluster up --delay 3000` never saw that its nodes had joined. On real processes with that delay, both commands now answer.

**Test.** `LateAnswerTest`.

**Cost.** A client takes 10 s longer to give up on a leader that is named and never answers, or more if it has been slow before.
