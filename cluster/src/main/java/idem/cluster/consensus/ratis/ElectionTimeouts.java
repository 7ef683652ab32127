package idem.cluster.consensus.ratis;

import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/**
 * Ratis's settings, with election timeouts that grow with the network's delay. A candidate waits no longer than one of them
 * for its votes, nor a leader for its followers, and a leader's next heartbeat leaves only when the last has been answered.
 * So with fixed ones, a slow network could neither elect a leader nor keep one. Safety depends on none of this.
 */
final class ElectionTimeouts extends RaftProperties {
    private final Supplier<Duration> allowance;

    /** Ratis reads the least timeout and then the most, and can't bear the allowance to shrink in between. */
    private final ThreadLocal<Duration> addedToLeast = ThreadLocal.withInitial(() -> Duration.ZERO);

    ElectionTimeouts(RaftProperties usual, Supplier<Duration> allowance) {
        super(usual);
        this.allowance = allowance;
    }

    /** The timeouts of a seat's first election are read anew each time. */
    @Override
    public TimeDuration getTimeDuration(String key, TimeDuration fallback, TimeUnit unit) {
        TimeDuration usual = super.getTimeDuration(key, fallback, unit);
        return switch (key) {
            case RaftServerConfigKeys.Rpc.FIRST_ELECTION_TIMEOUT_MIN_KEY -> least(usual);
            case RaftServerConfigKeys.Rpc.FIRST_ELECTION_TIMEOUT_MAX_KEY -> most(usual);
            default -> usual;
        };
    }

    /** The others are read once, and Ratis offers no way to change them. It must not have started yet. */
    void installIn(RaftServer.Division division) throws IOException {
        try {
            Field properties = division.getClass().getDeclaredField("divisionProperties");
            properties.setAccessible(true);
            properties.set(division, new Stretched(division, division.properties()));
        } catch (ReflectiveOperationException e) {
            throw new IOException("this version of Ratis keeps its timeouts elsewhere", e);
        }
    }

    private TimeDuration least(TimeDuration usual) {
        Duration extra = allowance.get().dividedBy(2);
        addedToLeast.set(extra);
        return usual.add(extra.toMillis(), TimeUnit.MILLISECONDS);
    }

    private TimeDuration most(TimeDuration usual) {
        long extraMs = Math.max(allowance.get().toMillis(), addedToLeast.get().toMillis());
        addedToLeast.remove();
        return usual.add(extraMs, TimeUnit.MILLISECONDS);
    }

    private final class Stretched implements DivisionProperties {
        private final RaftServer.Division division;
        private final DivisionProperties usual;

        Stretched(RaftServer.Division division, DivisionProperties usual) {
            this.division = division;
            this.usual = usual;
        }

        /** A leader paces its heartbeats by this, and one slow follower must not leave the others waiting. */
        @Override
        public TimeDuration minRpcTimeout() {
            return division.getInfo().isLeader() ? usual.minRpcTimeout() : least(usual.minRpcTimeout());
        }

        @Override
        public TimeDuration maxRpcTimeout() {
            return most(usual.maxRpcTimeout());
        }

        @Override
        public TimeDuration rpcSleepTime() {
            return usual.rpcSleepTime();
        }

        @Override
        public TimeDuration rpcSlownessTimeout() {
            return usual.rpcSlownessTimeout();
        }
    }
}
