package idem.cluster.transport;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds loopback ports for nodes that are yet to start.
 *
 * <p>A port looks free until its node starts, and while the node is down. So a process first claims a block of ports, by
 * binding the UDP port with the block's first number, and hands out each of the block's TCP ports once. The claim keeps
 * other processes of Idem off the block, does not hinder a node, and ends with the process however that ends.
 */
public final class FreePorts {
    private static final int LOWEST = 10_000;
    private static final int HIGHEST = 49_000;
    private static final int BLOCK = 8;
    private static final int FEWEST_TO_CHOOSE_FROM = 5_000;
    private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    /** Nothing is read from these. They are kept because a socket that is collected is closed. */
    private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

    private static final Deque<Address> UNUSED = new ArrayDeque<>();

    private FreePorts() {}

    /** Returns ports that are handed out to nobody else for as long as this process lives. */
    public static synchronized List<Address> onLoopback(int count) throws IOException {
        int[] blocks = blocks();
        int start = Math.floorMod(Secrets.drawLong(), blocks.length);
        int tried = 0;
        List<Address> free = new ArrayList<>();
        while (free.size() < count) {
            if (!UNUSED.isEmpty()) {
                Address address = UNUSED.removeFirst();
                if (isFree(address)) {
                    free.add(address);
                }
            } else if (tried < blocks.length) {
                claim(blocks[(start + tried++) % blocks.length]);
            } else {
                throw new IOException("only " + free.size() + " loopback ports are free; ask for fewer nodes");
            }
        }
        return free;
    }

    /** Returns ports for brief use, which the system chooses as it does for outgoing connections. So no node relies on one. */
    public static List<Address> ephemeralOnLoopback(int count) throws IOException {
        if (count == 0) {
            return List.of();
        }
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(Address.loopback(LOWEST).host(), 0));
            List<Address> free = new ArrayList<>(ephemeralOnLoopback(count - 1));
            free.add(Address.loopback(socket.getLocalPort()));
            return List.copyOf(free);
        }
    }

    /** Returns the first port of each block. */
    private static int[] blocks() throws IOException {
        IntPredicate ephemeral = ephemeral();
        int[] all = IntStream.iterate(LOWEST, first -> first + BLOCK <= HIGHEST, first -> first + BLOCK)
                .toArray();
        int[] safe = IntStream.of(all)
                .filter(first -> !ephemeral.test(first) && !ephemeral.test(first + BLOCK - 1))
                .toArray();
        // Some machines give outgoing connections nearly every port, and then the risk must be taken.
        return safe.length * BLOCK >= FEWEST_TO_CHOOSE_FROM ? safe : all;
    }

    /** Adds a block's ports to the unused ones, unless this process or another has claimed it. */
    private static void claim(int first) {
        try {
            CLAIMS.add(new DatagramSocket(
                    new InetSocketAddress(Address.loopback(first).host(), first)));
        } catch (SocketException claimed) {
            return;
        }
        IntStream.range(first, first + BLOCK).mapToObj(Address::loopback).forEach(UNUSED::addLast);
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
