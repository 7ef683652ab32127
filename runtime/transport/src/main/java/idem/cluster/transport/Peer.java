package idem.cluster.transport;

import org.jspecify.annotations.Nullable;

/**
 * The process at the other end of a connection.
 *
 * @param address where it listens, or null if it is a client
 * @param life drawn at random when it started, so that a restart at the same address shows
 * @param principal whom its certificate names, or {@link Principal#ROUTED}
 */
public record Peer(@Nullable Address address, long life, Principal principal) {
    public Peer(@Nullable Address address, long life) {
        this(address, life, Principal.OWNER);
    }
}
