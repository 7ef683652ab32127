package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.overlay.Grid;
import idem.cluster.transport.Ends.End;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A grid of nine with real certificates. Each node answers whether a request counted as a server's. */
class ViaWorkerTest {
    private static final byte[] SERVERS = {1};
    private static final byte[] WORKERS = {0};

    private final Ends ends = new Ends();
    private final List<End> nodes = new ArrayList<>();

    @TempDir
    Path root;

    private End from;
    private End to;
    private End corner;

    @AfterEach
    void close() {
        ends.close();
    }

    @Test
    void amongServersARoutedRequestIsAServersAndNeedsNoConnectionOfItsOwn() throws Exception {
        start(Role.NODE);

        assertThat(askAsServer(from, to)).isEqualTo(SERVERS);
        assertThat(from.transport().counters().get("net.connections")).isEqualTo(1);
    }

    @Test
    void whatAWorkerHasSentOrPassedOnIsNoServers() throws Exception {
        start(Role.WORKER);

        for (End sender : List.of(from, corner)) {
            assertThat(sender.transport()
                            .request(to.address(), Service.BLOBS, new byte[0], Ends.PATIENCE)
                            .get())
                    .isEqualTo(WORKERS);
        }
    }

    @Test
    void aRequestThatNeedsAServerGoesPastAWorkerAndIsThenSentOnlyOnce() throws Exception {
        start(Role.WORKER);

        assertThat(askAsServer(from, to)).isEqualTo(SERVERS);

        corner.transport().close();
        assertThat(askAsServer(from, to)).isEqualTo(SERVERS);
    }

    @Test
    void aWorkerCannotAnswerOneButMayAskOne() throws Exception {
        start(Role.WORKER);

        assertThatThrownBy(() -> askAsServer(from, corner)).hasCauseInstanceOf(NoServerException.class);
        assertThat(askAsServer(corner, to)).isEqualTo(WORKERS);
    }

    private static byte[] askAsServer(End asker, End asked) throws Exception {
        return asker.transport()
                .requestOfServer(asked.address(), Service.BLOBS, Service.BLOBS, new byte[0], Ends.PATIENCE)
                .get();
    }

    private void start(Role ofCorner) throws IOException {
        synchronized (Mesh.class) {
            List<Address> places = FreePorts.onLoopback(9);
            var _ = ClusterConfig.create(root.resolve("owner"), places, true);
            var grid = new Grid(places, places, List.of(), true);
            Address far = places.stream()
                    .skip(1)
                    .filter(place -> !grid.areNeighbours(places.getFirst(), place))
                    .findFirst()
                    .orElseThrow();
            Address between = grid.firstHop(places.getFirst(), far);
            for (Address place : places) {
                Path folder = root.resolve("node" + nodes.size());
                var _ = Authority.in(root.resolve("owner"))
                        .issue(
                                "n" + nodes.size(),
                                place.equals(between) ? ofCorner : Role.NODE,
                                Duration.ofDays(1),
                                folder);
                End node = ends.node(ClusterConfig.load(folder), place, false);
                node.transport().follow(grid);
                node.transport()
                        .onRequest(
                                Service.BLOBS,
                                (caller, _) -> CompletableFuture.completedFuture(
                                        caller.principal().mayLead() ? SERVERS : WORKERS));
                nodes.add(node);
            }
            from = nodes.getFirst();
            to = nodes.get(places.indexOf(far));
            corner = nodes.get(places.indexOf(between));
        }
    }
}
