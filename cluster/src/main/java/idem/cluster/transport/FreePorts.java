package idem.cluster.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Finds loopback ports for nodes that are yet to start. */
public final class FreePorts {
    /** Below the range from which outgoing connections draw, so that none takes the port of a node while it is down. */
    private static final int LOWEST = 10_000;

    private static final int HIGHEST = 32_000;

    /** A port looks free until its node starts, and while it is down, so this process never hands one out twice. */
    private static final Set<Address> HANDED_OUT = ConcurrentHashMap.newKeySet();

    private FreePorts() {}

    /** Returns neighbouring ports from a random start, which two clusters that start together are unlikely to share. */
    public static List<Address> onLoopback(int count) throws IOException {
        List<Address> free = new ArrayList<>();
        int start = ThreadLocalRandom.current().nextInt(HIGHEST - LOWEST);
        for (int i = 0; i < HIGHEST - LOWEST && free.size() < count; i++) {
            Address address = Address.loopback(LOWEST + (start + i) % (HIGHEST - LOWEST));
            if (HANDED_OUT.add(address) && isFree(address)) {
                free.add(address);
            }
        }
        if (free.size() < count) {
            throw new IOException("only " + free.size() + " loopback ports are free; ask for fewer nodes");
        }
        return free;
    }

    private static boolean isFree(Address address) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(address.host(), address.port()));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
