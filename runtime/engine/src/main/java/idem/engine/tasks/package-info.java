/**
 * The pure functions that objects start with {@link idem.api.Idem#task}.
 *
 * <p>A task lives in its caller's shard, which may {@link idem.engine.tasks.TaskLoan lend} it to another node. It sees nothing but its argument, so when it runs can't
 * show in a result. It is in the <em>background</em> until an object waits for its future or puts that in a message, and
 * is <em>awaited</em> from then on. {@link idem.engine.scheduling.ShardScheduler} decides when either kind gets a core.
 *
 * <p>Until its future is put in a message, no other shard knows of a task. Its result then goes with the last reference
 * to that future, and needs no commit.
 */
package idem.engine.tasks;
