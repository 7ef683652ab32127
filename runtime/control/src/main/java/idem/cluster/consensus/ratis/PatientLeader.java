package idem.cluster.consensus.ratis;

import java.lang.reflect.Field;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Keeps Ratis from deposing a working leader that has stood still for a few seconds, and so leaves that to {@code CheckQuorum} and
 * the other voters. Ratis has two settings that would, but it takes its followers' election timeouts from the same two. So the
 * leader's values are put into its fields, which {@code StalledLeaderTest} holds to the version in use.
 */
final class PatientLeader implements DivisionProperties {
    /** A process that has stood still for this long closes its replicas anyway. */
    static final TimeDuration PATIENCE = TimeDuration.ONE_SECOND.multiply(15);

    private final DivisionProperties usual;
    private final BooleanSupplier isWorking;

    private PatientLeader(DivisionProperties usual, BooleanSupplier isWorking) {
        this.usual = usual;
        this.isWorking = isWorking;
    }

    /**
     * Takes a server that has yet to start, and whose setting for stepping down is {@link #PATIENCE}.
     *
     * @param isWorking says whether the replica leads, has committed, and is not waiting for a new replica
     * @param restAfterLeading how long a leader that has lost its majority waits before it stands again
     */
    static void install(RaftServer.Division division, BooleanSupplier isWorking, TimeDuration restAfterLeading) {
        set(division, "divisionProperties", new PatientLeader(division.properties(), isWorking));
        set(division, "leaderStepDownWaitTime", restAfterLeading);
    }

    @Override
    public TimeDuration minRpcTimeout() {
        return usual.minRpcTimeout();
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        return isWorking.getAsBoolean() ? usual.maxRpcTimeout().add(PATIENCE) : usual.maxRpcTimeout();
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return usual.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return usual.rpcSlownessTimeout();
    }

    private static void set(RaftServer.Division division, String name, Object value) {
        try {
            Field field = division.getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(division, value);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has no field " + name, e);
        }
    }
}
