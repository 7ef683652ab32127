package idem.cluster.transport;

import idem.verifier.stored.Tag;

/** Where a node listens. Every node must spell a given node's address the same way. */
public record Address(@Tag(1) String host, @Tag(2) int port) {
    public Address {
        if (host.isBlank() || port < 1 || port > 65_535) {
            throw new IllegalArgumentException(notAnAddress(host + ":" + port));
        }
    }

    /** Reads {@code host:port}. */
    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        if (colon < 0) {
            throw new IllegalArgumentException(notAnAddress(text));
        }
        try {
            return new Address(text.substring(0, colon).strip(), Integer.parseInt(text.substring(colon + 1)));
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(notAnAddress(text), e);
        }
    }

    public static Address loopback(int port) {
        return new Address("127.0.0.1", port);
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
        return host + ":" + port;
    }
}
