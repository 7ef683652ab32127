package idem.cluster.transport;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Learns from answers, the late ones too, how much longer than usual this process must wait for a peer. That is nothing on
 * a fast network. It is thread-safe.
 *
 * <p>One slow answer may tell of a pause, and so may all the calls that waited with it. A delay counts only once a call that
 * was made after that answer has been slow too, and one quick answer ends it.
 */
public final class RoundTrips {
    /** Every timeout has room for a round trip of this length. */
    private static final long USUAL_NS = Duration.ofMillis(250).toNanos();

    /** A call may need a new connection, and its server may have calls of its own to make. */
    private static final int TRIPS_ALLOWED = 4;

    /** A delay is forgotten when no answer has shown it for this long, on top of its allowance. */
    private static final long LAPSE_NS = Duration.ofSeconds(30).toNanos();

    /** The kind of all those calls whose quickest takes no more than the network does. */
    private static final Object NETWORK = new Object();

    /** The kind of a whole vote, with its syncs at both ends. The quick calls between two votes say nothing of those. */
    private static final Object VOTE = new Object();

    private record Key(Address peer, Object kind) {}

    /** @param steadyNs the shorter of the last two round trips, or 0 after the first */
    private record Delay(long lastNs, long steadyNs, long answeredNs) {
        long askedNs() {
            return answeredNs - lastNs;
        }

        long allowanceNs() {
            return TRIPS_ALLOWED * Math.max(0, steadyNs - USUAL_NS);
        }
    }

    private final Map<Key, Delay> delays = new ConcurrentHashMap<>();
    private final StarvationDetector stalls = new StarvationDetector();
    private final @Nullable Address self;
    private final LongSupplier nanoClock;

    /** When the last call of the control group was made that another process answered quickly. */
    private volatile long quickNs;

    RoundTrips(@Nullable Address self, LongSupplier nanoClock) {
        this.self = self;
        quickNs = nanoClock.getAsLong();
        this.nanoClock = nanoClock;
    }

    /** Returns the time to add to any wait that depends on the control group's calls, whomever they go to. This process's own {@link StarvationDetector} count too. */
    public Duration allowance() {
        stalls.forgetOld(nanoClock.getAsLong());
        return Duration.ofNanos(delays.keySet().stream()
                .mapToLong(this::groupsAllowanceNs)
                .reduce(TRIPS_ALLOWED * stalls.usualNs(), Math::max));
    }

    /** Returns the same for a replica's new server, which keeps its timeouts for as long as it runs. */
    public Duration lastingAllowance() {
        return Duration.ofNanos(Math.max(allowance().toNanos(), TRIPS_ALLOWED * stalls.expectedNs()));
    }

    /** Takes note that a node, which may be this one, has voted. A candidate counts the sync of its own vote too. */
    public void voted(Address voter, long begunNs) {
        observe(new Key(voter, VOTE), begunNs);
        if (self != null && !voter.equals(self)) {
            // Otherwise a node that stands in one term and votes in the next would learn later than the rest.
            observe(new Key(self, VOTE), begunNs);
        }
    }

    /** Returns how long the slowest voter's last two votes each took at least, or zero if no votes are slow. */
    public Duration voteTime() {
        long nowNs = nanoClock.getAsLong();
        return Duration.ofNanos(delays.entrySet().stream()
                .filter(slow -> slow.getKey().kind().equals(VOTE) && !hasLapsed(slow.getValue(), nowNs))
                .mapToLong(slow -> slow.getValue().steadyNs())
                .max()
                .orElse(0));
    }

    /** Takes note that a timer of this process has fired so late. */
    public void woke(Duration late) {
        stalls.observe(late.toNanos(), nanoClock.getAsLong());
    }

    /**
     * Returns the time to add to a wait for one node, which may never have been called. Another's delay counts for it only
     * if nobody has been quick since, as the delay may then be the whole network's.
     */
    public Duration allowance(Address node) {
        return Duration.ofNanos(delays.entrySet().stream()
                .filter(slow -> slow.getKey().kind().equals(NETWORK))
                .filter(slow ->
                        slow.getKey().peer().equals(node) || slow.getValue().askedNs() - quickNs >= 0)
                .mapToLong(slow -> allowanceNs(slow.getKey()))
                .max()
                .orElse(0));
    }

    /** Returns the time to add to the timeout of one kind of call. */
    public Duration allowance(Address peer, Object kind) {
        return Duration.ofNanos(Math.max(allowanceNs(new Key(peer, kind)), allowanceNs(new Key(peer, NETWORK))));
    }

    void answered(Address peer, Service service, Object kind, long askedNs) {
        observe(new Key(peer, kind), askedNs);
        if (service == Service.RAFT || service == Service.MEMBERSHIP) {
            observe(new Key(peer, NETWORK), askedNs);
        }
    }

    private void observe(Key key, long askedNs) {
        long nowNs = nanoClock.getAsLong();
        long tookNs = nowNs - askedNs;
        if (tookNs <= USUAL_NS) {
            delays.remove(key);
            if (key.kind().equals(NETWORK) && !key.peer().equals(self)) {
                quickNs = askedNs;
            }
        } else {
            delays.merge(
                    key,
                    new Delay(tookNs, 0, nowNs),
                    (old, first) -> hasLapsed(old, askedNs)
                            ? first
                            : askedNs - old.answeredNs() < 0
                                    ? old
                                    : new Delay(tookNs, Math.min(old.lastNs(), tookNs), nowNs));
        }
    }

    /** A slow vote counts in full, since a replica's first election has no room even for a usual round trip. */
    private long groupsAllowanceNs(Key key) {
        long allowanceNs = allowanceNs(key);
        if (key.kind().equals(VOTE) && allowanceNs > 0) {
            return allowanceNs + TRIPS_ALLOWED * USUAL_NS;
        }
        return key.kind().equals(NETWORK) ? allowanceNs : 0;
    }

    private long allowanceNs(Key key) {
        Delay delay = delays.get(key);
        return delay == null || hasLapsed(delay, nanoClock.getAsLong()) ? 0 : delay.allowanceNs();
    }

    private static boolean hasLapsed(Delay delay, long atNs) {
        return atNs - delay.answeredNs() > LAPSE_NS + delay.allowanceNs();
    }
}
