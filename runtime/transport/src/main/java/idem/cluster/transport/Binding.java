package idem.cluster.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's socket listens, which need not be the address by which the others know it.
 *
 * @param remark what its operator should know about that
 */
public record Binding(Address local, Optional<String> remark) {
    /** The installers of Debian and Ubuntu give a machine's own name this address in its hosts file. */
    private static final String OWN_NAME_ON_DEBIAN = "127.0.1.1";

    private static final String EVERY_INTERFACE = "0.0.0.0";

    /** Takes {@code wanted}, which is {@code HOST} or {@code HOST:PORT}, or else chooses. It may ask a name server. */
    public static Binding of(Address own, @Nullable String wanted, List<Address> founders) {
        if (wanted != null) {
            boolean hasPort = wanted.lastIndexOf(':') > wanted.lastIndexOf(']');
            return new Binding(hasPort ? Address.parse(wanted) : new Address(wanted, own.port()), Optional.empty());
        }
        try {
            return choose(own, InetAddress.getByName(own.host()), founders);
        } catch (UnknownHostException _) {
            // The attempt to listen reports it.
            return new Binding(own, Optional.empty());
        }
    }

    static Binding choose(Address own, InetAddress resolved, List<Address> founders) {
        boolean spansMachines =
                founders.stream().anyMatch(other -> !other.host().equals(own.host()));
        if (own.isLoopback() || !resolved.isLoopbackAddress()) {
            return new Binding(own, Optional.empty());
        }
        String fact = own.host() + " is the loopback address " + resolved.getHostAddress() + " on this machine";
        return spansMachines && resolved.getHostAddress().equals(OWN_NAME_ON_DEBIAN)
                ? new Binding(
                        new Address(EVERY_INTERFACE, own.port()),
                        Optional.of(fact + ", so the node listens on every interface; --bind chooses one"))
                : new Binding(
                        own,
                        Optional.of(fact + ", so no other machine can reach the node; if one must, give --bind "
                                + EVERY_INTERFACE));
    }
}
