package idem.engine.channels;

import org.jspecify.annotations.Nullable;

/** The other shards that this thread holds just now, and that requests may therefore reach without a batch. */
public interface FusedShards {
    /** Returns where a shard takes its words in, and sees that it gets a turn; or null if the thread does not hold it. */
    @Nullable
    BatchReceiver visit(int shard);
}
