package idem.cluster.transport;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * How a {@link Label} names a run. A cluster that has forgotten a run gives its number again, and a node may still be
 * hosting the first, so the number alone is not enough. Nor may the packets of a run that went back to the queue reach
 * its next attempt.
 *
 * <pre>
 * a hash of the run's identity, plus its attempt:32 | its number:32
 * </pre>
 */
public final class RunTag {
    private RunTag() {}

    public static long of(long run, String identity, int attempt) {
        long hash = UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits();
        return (hash + attempt) << Integer.SIZE | run;
    }

    public static long numberIn(long tag) {
        return Integer.toUnsignedLong((int) tag);
    }
}
