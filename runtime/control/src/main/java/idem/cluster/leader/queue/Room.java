package idem.cluster.leader.queue;

import idem.cluster.protocol.Load;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster has, and how much of it is taken.
 *
 * @param load null unless every live node has answered lately, and since a run last started in its turn or was suspended
 * @param roughLoad the same, if most nodes have
 * @param isRecovering whether lost shards have yet to get back to work
 */
record Room(
        int nodes, int cores, @Nullable Load load, @Nullable Load roughLoad, boolean isRecovering) {}
