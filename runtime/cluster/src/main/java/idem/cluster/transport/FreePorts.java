package idem.cluster.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Finds loopback ports for nodes that are yet to start. */
public final class FreePorts {
    private static final int LOWEST = 10_000;
    private static final int HIGHEST = 49_000;
    private static final int FEWEST_TO_CHOOSE_FROM = 5_000;
    private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    /** A port looks free until its node starts, and while it is down, so this process never hands one out twice. */
    private static final Set<Address> HANDED_OUT = ConcurrentHashMap.newKeySet();

    private FreePorts() {}

    /** Returns neighbouring ports from a random start, which two clusters that start together are unlikely to share. */
    public static List<Address> onLoopback(int count) throws IOException {
        List<Address> free = new ArrayList<>();
        int[] safe =
                IntStream.range(LOWEST, HIGHEST).filter(ephemeral().negate()).toArray();
        // Some machines give outgoing connections nearly every port, and then the risk must be taken.
        int[] ports = safe.length >= FEWEST_TO_CHOOSE_FROM
                ? safe
                : IntStream.range(LOWEST, HIGHEST).toArray();
        int start = Math.floorMod(Secrets.drawLong(), ports.length);
        for (int i = 0; i < ports.length && free.size() < count; i++) {
            Address address = Address.loopback(ports[(start + i) % ports.length]);
            if (HANDED_OUT.add(address) && isFree(address)) {
                free.add(address);
            }
        }
        if (free.size() < count) {
            throw new IOException("only " + free.size() + " loopback ports are free; ask for fewer nodes");
        }
        return free;
    }

    /** The ports from which outgoing connections draw. One of those could take the port of a node while it is down. */
    private static IntPredicate ephemeral() throws IOException {
        if (!Files.exists(EPHEMERAL_RANGE)) {
            return port -> port >= 32_768;
        }
        String[] ends = Files.readAllLines(EPHEMERAL_RANGE).getFirst().trim().split("\\s+", 2);
        int first = Integer.parseInt(ends[0]);
        int last = Integer.parseInt(ends[1]);
        return port -> first <= port && port <= last;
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
