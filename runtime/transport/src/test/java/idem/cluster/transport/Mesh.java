package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.overlay.Grid;
import idem.cluster.transport.Ends.End;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Transports in a grid, on real sockets. No leader tells them who has failed, so they must find out for themselves. */
final class Mesh implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final ClusterConfig config;
    final Grid grid;

    private final Ends ends = new Ends();
    private final Transport client;
    private final List<End> nodes = new ArrayList<>();
    private final Map<Integer, Set<Address>> cutTo = new ConcurrentHashMap<>();
    private final long heapBytes;
    private int round;

    Mesh(int size, boolean large) throws IOException {
        this(size, large, Runtime.getRuntime().maxMemory());
    }

    Mesh(int size, boolean large, long heapBytes) throws IOException {
        this.heapBytes = heapBytes;
        // Tests run side by side, and a port looks free to the others until its node starts.
        synchronized (Mesh.class) {
            config = ClusterConfig.onLoopback(FreePorts.onLoopback(size));
            grid = new Grid(config.founders(), config.founders(), List.of(), large);
            for (Address address : config.founders()) {
                nodes.add(start(address));
            }
        }
        client = ends.client(config);
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNs - System.nanoTime())
                    .as("what is left of " + PATIENCE)
                    .isPositive();
            Thread.sleep(50);
        }
    }

    End node(int place) {
        return nodes.get(place);
    }

    List<Integer> all() {
        return IntStream.range(0, nodes.size()).boxed().toList();
    }

    int cornerOf(int from, int to) {
        return config.founders().indexOf(grid.firstHop(node(from).address(), node(to).address()));
    }

    void restart(int place) throws IOException {
        node(place).transport().close();
        nodes.set(place, start(node(place).address()));
    }

    /** Silently loses what one node sends to some others, besides whatever it loses already. */
    void cut(int from, Collection<Integer> to) {
        Set<Address> lost = cutTo.computeIfAbsent(from, _ -> new HashSet<>());
        to.forEach(place -> lost.add(node(place).address()));
        setFaults(from, Faults.NONE.withCuts(lost, Set.of()));
    }

    void cutOff(int place) {
        Set<Address> all = Set.copyOf(config.founders());
        setFaults(place, Faults.NONE.withCuts(all, all));
    }

    void setFaults(int place, Faults faults) {
        FaultInjection.set(client, node(place).address(), faults).join();
    }

    long total(String counter) {
        return nodes.stream()
                .mapToLong(node -> node.transport().counters().get(counter))
                .sum();
    }

    /** Sends one message within each pair, and sends it again only when the sender hears of a reset, until all came. */
    void exchange(List<Integer> places) throws InterruptedException {
        round++;
        Map<Integer, Set<Address>> heard =
                places.stream().collect(Collectors.toMap(place -> place, _ -> new HashSet<>()));
        places.forEach(from -> places.forEach(to -> node(from).send(node(to), round, new byte[100])));
        await(() -> {
            for (int place : places) {
                End node = node(place);
                for (Address peer; (peer = node.resets().poll()) != null; ) {
                    node.send(node(config.founders().indexOf(peer)), round, new byte[100]);
                }
                for (Ends.Heard message; (message = node.heard().poll()) != null; ) {
                    if (message.label().fromNode() == round) {
                        heard.get(place).add(message.from().address());
                    }
                }
            }
            return heard.values().stream().allMatch(senders -> senders.size() == places.size());
        });
    }

    @Override
    public void close() {
        ends.close();
    }

    private End start(Address address) throws IOException {
        End end = ends.adopt(Transport.listen(config, address, 1, true, heapBytes), address);
        end.transport().follow(grid);
        end.transport().onRequest(Service.BLOBS, (_, body) -> CompletableFuture.completedFuture(body));
        return end;
    }
}
