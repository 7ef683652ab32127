package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.Seats;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Mark;
import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.Seat;
import idem.cluster.protocol.SeatReport;
import idem.cluster.protocol.Seating;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Era;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed seat of three finds no leader, and the other two, which never stopped, answer its survey. */
class CopiedSeatTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSeatOpensOnlyAtItsOwnAddress(boolean atHome) throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(3));
        List<Seat> seats = Seat.founding(config);
        Path control = Files.createDirectory(folder.resolve("control"));
        Address home = seats.getFirst().address();
        SeatFolders.format(control, config, home);
        Address address = atHome ? home : Address.loopback(1);
        var report = new SeatReport(1, new LogPosition(1, 0), new Seating(seats, List.of()), true);
        var surveys = new Semaphore(0);
        List<Transport> peers = new ArrayList<>();
        try (Transport own = Transport.client(config)) {
            for (Seat seat : seats.stream()
                    .filter(seat -> !seat.address().equals(address))
                    .toList()) {
                var held = new NodeReport.Held(seat.id(), report, false, false);
                peers.add(Transport.listen(config, seat.address(), 1, false));
                new Calls(peers.getLast()).serve(_ -> {
                    surveys.release();
                    return CompletableFuture.completedFuture(
                            new Reply.NodeSurveyed(new NodeReport(List.of(held), Mark.NONE, LogPosition.EMPTY)));
                });
            }
            var calls = new Calls(own);
            var disk = new SeatFolders(
                    control,
                    folder.resolve("mark"),
                    config,
                    calls,
                    new PartnerFile(folder, address, Era.FIRST),
                    new GrowthFile(folder, address, Era.FIRST),
                    new MemoFile(null, config, address, Era.FIRST));
            try (var node = new Seats(disk, config, address, calls, own.loop(), () -> {})) {
                node.start();
                var _ = node.survey(new Request.Survey("0-0", seats.getLast()));
                surveys.acquire(5 * peers.size());

                assertThat(node.serving(2).contains("0-0")).isEqualTo(atHome);
            }
        } finally {
            peers.forEach(Transport::close);
        }
    }
}
