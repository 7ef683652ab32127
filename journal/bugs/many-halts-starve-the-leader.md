# Many halted objects kept each leader out of memory

**Found by** an independent review.

**How it showed.** 100,000 children halted with messages of 1,000 characters. The run neither finished nor failed, and each leader ran out of memory again and again.

**Cause.** The leader built the whole report in memory, asked twice a second for parts that were merely large, and made a new coordinator after each failure, without limit.

**Fix.** In both executors, only the first thousand halts keep their messages, and the rest name their exception's class. Each shard cuts its own part,
which gives the same whole. The leader asks again ever less often. A run whose coordinator runs out of memory three times in one term while it gathers the report fails, and
says why.

The report still had a line for each object, so millions of halts failed the run. Now both executors list the first 10,000 halts and the first 10,000 waits, and count the
rest, and a message is cut at 10,000 characters. The leader adds each part to the report as it comes, and keeps none. The gap between two questions is at most 10 s:
it grew without limit, so a host that had been away for an hour was not asked for a quarter of one.

**Test.** `ManyFailuresTest`, and two cases of `OutcomeCollectorTest`. The limit of three has no test.

**Cost.** The messages of later halts are not reported, nor the names of much later ones. The stored shape is unchanged.
