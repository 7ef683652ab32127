package idem.cluster.transport;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sets another process's {@link Faults}. Only a node that was started to allow it obeys.
 *
 * <pre>
 * UTF-8 lines: "reset"
 *          or: delay | jitter | resets a second | addresses cut to | addresses cut from   (addresses: comma-separated)
 * </pre>
 */
public final class FaultInjection {
    private static final String RESET = "reset";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final long RESET_DRAW_MS = 50;

    private FaultInjection() {}

    /** Replaces all of a node's faults. They last until it restarts. */
    public static CompletableFuture<?> set(Transport transport, Address node, Faults faults) {
        return ask(
                transport,
                node,
                faults.delayMicros() + "\n" + faults.jitterMicros() + "\n" + faults.resetsPerSecond() + "\n"
                        + join(faults.cutTo()) + "\n" + join(faults.cutFrom()));
    }

    /** Breaks every connection that a node has with other nodes, once. */
    public static CompletableFuture<?> resetConnections(Transport transport, Address node) {
        return ask(transport, node, RESET);
    }

    static void serve(Transport transport, TcpLinks links) {
        transport.onRequest(Service.FAULTS, (_, body) -> {
            String text = new String(body, StandardCharsets.UTF_8);
            if (text.equals(RESET)) {
                links.resetIf(_ -> true);
            } else {
                links.inject(parse(text.split("\n", -1)));
            }
            return CompletableFuture.completedFuture(new byte[0]);
        });
        links.loop().every(() -> Duration.ofMillis(RESET_DRAW_MS), () -> resetAtRandom(links));
    }

    private static void resetAtRandom(TcpLinks links) {
        double chance = links.faults().resetsPerSecond() * RESET_DRAW_MS / 1_000;
        if (chance > 0) {
            links.resetIf(_ -> links.loop().random().nextDouble() < chance);
        }
    }

    private static CompletableFuture<?> ask(Transport transport, Address node, String text) {
        return transport.request(node, Service.FAULTS, text.getBytes(StandardCharsets.UTF_8), TIMEOUT);
    }

    private static Faults parse(String[] lines) {
        return new Faults(
                Long.parseLong(lines[0]),
                Long.parseLong(lines[1]),
                Double.parseDouble(lines[2]),
                split(lines[3]),
                split(lines[4]));
    }

    private static String join(Set<Address> addresses) {
        return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
    }

    private static Set<Address> split(String line) {
        return line.isEmpty()
                ? Set.of()
                : Stream.of(line.split(",")).map(Address::parse).collect(Collectors.toSet());
    }
}
