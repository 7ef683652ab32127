package idem.cluster.consensus;

import idem.cluster.protocol.Leader;
import idem.cluster.transport.Address;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Raft's own timeout from unseating a leader that is only behind with its heartbeats, since the next would be colder still. A voter
 * trusts a leader that has just been elected, or has just answered it. That ends when its failure detector misses the leader, whose patience grows with the delays that it sees, as Raft's can't. It only puts elections off. It is thread-safe.
 */
final class LeaderTrust {
    private final LongSupplier nanoClock;
    private @Nullable Address trusted;
    private long endsNs;
    private long latestTerm = -1;

    LeaderTrust(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Hears whom a replica follows. A new leader answers nobody until it has loaded its code. */
    synchronized void follows(Leader leader) {
        if (leader.term() > latestTerm) {
            latestTerm = leader.term();
            renew(leader.address());
        }
    }

    synchronized void renew(Address leader) {
        trusted = leader;
        endsNs = nanoClock.getAsLong() + StallGrace.LENGTH.toNanos();
    }

    /** Hears that a node has failed, has fallen silent, or says that it does not lead. */
    synchronized void end(Address node) {
        if (node.equals(trusted)) {
            trusted = null;
        }
    }

    synchronized boolean lasts() {
        return trusted != null && nanoClock.getAsLong() - endsNs < 0;
    }
}
