# A command that could not write its answer exited with 0

**Found by.** An independent review.

**How it showed.** With standard output on a full disk, `submit --detach` lost the number of its run, and said nothing.

**Cause.** `System.out` and the `PrintWriter` around it both swallow errors.

**Fix.** The writer is on the descriptor itself, and is asked at the end. If it failed, the command says so and exits with 1, and
`submit --detach` gives its run's number on standard error.

**Test.** `TrueRecordsTest.anAnswerThatCanNotBeWrittenIsAFailure`.

**Cost.** A command whose reader has gone, as `head` may, now exits with 1.
