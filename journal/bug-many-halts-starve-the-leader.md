# Many halted objects kept each leader out of memory

**Found by** an independent review.

**How it showed.** 100,000 children halted with messages of 1,000 characters. The run neither finished nor failed, and each leader ran out of memory again and again.

**Cause.** The leader built the whole report in memory, asked twice a second for parts that were merely large, and made a new coordinator after each failure, without limit.

**Fix.** In both executors, only the first thousand halts keep their messages, and the rest name their exception's class. Each shard cuts its own part,
which gives the same whole. The leader asks again ever less often. A run whose coordinator runs out of memory three times in one term while it gathers the report fails, and
says why. Left: the report still has a line for each object, so millions of halts fail the run instead of finishing it.

**Test.** `ManyFailuresTest`. The limit of three has no test.

**Cost.** The messages of later halts are not reported. The stored shape is unchanged.
