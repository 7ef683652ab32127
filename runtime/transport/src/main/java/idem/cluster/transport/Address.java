package idem.cluster.transport;

import idem.verifier.stored.Tag;

/**
 * Where a node listens. Every node must spell a given node's address the same way.
 *
 * @param port for an {@linkplain #attachedWorker attached worker}, that of its server plus 65,536
 */
public record Address(@Tag(1) String host, @Tag(2) int port) {
    private static final int PORTS = 1 << 16;
    private static final String ATTACHED = "+worker";

    public Address {
        if (host.isBlank() || port % PORTS < 1 || port >= 2 * PORTS) {
            throw new IllegalArgumentException(notAnAddress(host + ":" + port));
        }
    }

    /** Reads {@code host:port}. */
    public static Address parse(String text) {
        if (text.endsWith(ATTACHED)) {
            return parse(text.substring(0, text.length() - ATTACHED.length())).attachedWorker();
        }
        int colon = text.lastIndexOf(':');
        if (colon < 0) {
            throw new IllegalArgumentException(notAnAddress(text));
        }
        try {
            int port = Integer.parseInt(text.substring(colon + 1));
            if (port >= PORTS) {
                throw new IllegalArgumentException(notAnAddress(text));
            }
            return new Address(text.substring(0, colon).strip(), port);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(notAnAddress(text), e);
        }
    }

    public static Address loopback(int port) {
        return new Address("127.0.0.1", port);
    }

    /** Names the process in which the server at this address may have its programs run. The two have a {@link SharedPort}. */
    public Address attachedWorker() {
        return new Address(host, port | PORTS);
    }

    public boolean isAttached() {
        return port >= PORTS;
    }

    /** Returns the address with which the node was started, whichever of its processes this names. */
    public Address node() {
        return isAttached() ? new Address(host, port - PORTS) : this;
    }

    /** Judges by spelling alone, so that no name server decides whether a connection needs TLS. */
    public boolean isLoopback() {
        return host.equals("localhost") || host.equals("[::1]") || host.matches("127(\\.\\d{1,3}){3}");
    }

    /** Names this address in eight bytes, by FNV-1a. */
    public long key() {
        long hash = 0xcbf29ce484222325L;
        for (int i = 0; i <= host.length(); i++) {
            hash = (hash ^ (i < host.length() ? host.charAt(i) : port)) * 0x100000001b3L;
        }
        return hash;
    }

    private static String notAnAddress(String text) {
        return "'" + text + "' is not an address; write host:port, with a port from 1 to 65535";
    }

    @Override
    public String toString() {
        return host + ":" + port % PORTS + (isAttached() ? ATTACHED : "");
    }
}
