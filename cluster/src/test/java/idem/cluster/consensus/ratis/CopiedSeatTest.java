package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.Fence;
import idem.cluster.consensus.Reopening;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Seat;
import idem.cluster.protocol.SeatReport;
import idem.cluster.protocol.Seating;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed seat of three finds no leader, and the other two, which never stopped, answer its survey. */
class CopiedSeatTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSeatOpensOnlyAtItsOwnAddress(boolean atHome) throws IOException {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(3));
        List<Seat> seats = Seat.founding(config);
        Seat found = atHome ? seats.getFirst() : new Seat(seats.getFirst().id(), Address.loopback(1));
        var report = new SeatReport(1, new LogPosition(1, 0), new Seating(seats, List.of()), true);
        try (Transport second = Transport.listen(config, seats.get(1).address(), 1, false);
                Transport third = Transport.listen(config, seats.get(2).address(), 1, false);
                Transport own = Transport.client(config);
                var voter =
                        new Voter(found, folder, seats, 3, Fence.closed(System::nanoTime), new Calls(own), () -> {})) {
            for (Transport peer : List.of(second, third)) {
                new Calls(peer).serve(_ -> CompletableFuture.completedFuture(new Reply.Surveyed(report)));
            }

            Reopening reopening = new Reopening(voter, new Calls(own), own.loop());
            for (int attempt = 0; attempt < 5; attempt++) {
                reopening.attempt(List.of()).join();
            }

            assertThat(voter.fence().admitsCandidate(2, report.log(), false)).isEqualTo(atHome);
        }
    }
}
