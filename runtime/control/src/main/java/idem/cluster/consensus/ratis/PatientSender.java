package idem.cluster.consensus.ratis;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/**
 * A leader's sender to one follower, which leaves it to {@code CheckQuorum} to say when the leader has lost its majority. Ratis
 * would step down on waking from a stall of one election timeout, and has no setting that lengthens only that wait. It asks each
 * sender for its follower just before it looks at that one's last answer, so the answer's time is renewed then. Nothing is committed
 * or read on the strength of that time.
 */
final class PatientSender implements InvocationHandler {
    private final LogAppender sender;
    private final BooleanSupplier isPatient;

    private PatientSender(LogAppender sender, BooleanSupplier isPatient) {
        this.sender = sender;
        this.isPatient = isPatient;
    }

    static LogAppender around(LogAppender sender, BooleanSupplier isPatient) {
        return (LogAppender) Proxy.newProxyInstance(
                LogAppender.class.getClassLoader(),
                new Class<?>[] {LogAppender.class},
                new PatientSender(sender, isPatient));
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A sender that has died names itself, and not its proxy, to be replaced.
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        if (method.getName().equals("equals")) {
            return arguments[0] == proxy || arguments[0] == sender;
        }
        if (method.getName().equals("getFollower")) {
            excuse(sender.getFollower());
        }
        try {
            return method.invoke(sender, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    /** The same time spaces the heartbeats, so it is left alone while it is recent. */
    private void excuse(FollowerInfo follower) {
        int timeoutMs = sender.getServer().properties().minRpcTimeoutMs();
        if (follower.getLastRpcResponseTime().elapsedTimeMs() > timeoutMs && isPatient.getAsBoolean()) {
            follower.updateLastRpcResponseTime();
        }
    }
}
