# Asking for loans starved a shard's last task

**Symptom.** One of 1,080 fresh simulated schedules, and one of the fuzzer's, never ended. Several shards of one slow node each had one task, which never ran.

**Cause.** Together those tasks were worth lending, so at every tick the node asked each shard for a loan. Each kept its only task, and lent nothing. But the question is mail, which gets a worker before any background task does.
On a node whose workers take longer than a tick to come, some shard always had mail. Each was asked about 17,000 times.

**Fix.** A shard that has lent nothing offers no work until a task has come or finished (`TaskQueue.offeredNs`).

**Test.** `TaskQueueTest`. Both schedules also end now.

**Cost.** Until then, its node seems to have that much less work, so it may borrow a little too much.
