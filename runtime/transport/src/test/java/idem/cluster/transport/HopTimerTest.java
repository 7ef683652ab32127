package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Transit;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HopTimerTest {
    private static final Duration DELAY = Duration.ofMillis(300);
    private static final int LEAST_US = 299_000;

    @Test
    void aDelayAtTheSenderIsReportedThere() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            mesh.setFaults(3, Faults.NONE.withDelay(DELAY, Duration.ZERO));
            assertThat(transit(mesh, 3, 6).queuedUs()).isGreaterThan(LEAST_US);
        }
    }

    @Test
    void aDelayAtACornerIsReportedThereAndNeighboursHaveNone() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            int corner = mesh.cornerOf(3, 6);
            mesh.setFaults(corner, Faults.NONE.withDelay(DELAY, Duration.ZERO));
            assertThat(transit(mesh, 3, 6).forwardingUs()).isGreaterThan(LEAST_US);

            Transit direct = transit(mesh, corner, 6);
            assertThat(direct).isEqualTo(new Transit(direct.queuedUs(), 0, 0));
        }
    }

    @Test
    void stagesAddUpAlongAPathWhateverTheClocksSay() {
        long senderNs = -5_000_000_000L;
        long cornerNs = 1_000L * Integer.MAX_VALUE;
        HopTimer atCorner = carry(HopTimer.start(senderNs), senderNs + 640_000);
        HopTimer atDetour = carry(atCorner.forward(1_280, cornerNs), cornerNs + 6_400_000);
        HopTimer atEnd = carry(atDetour.forward(64, 0), 128_000);

        assertThat(atEnd.transit()).isEqualTo(new Transit(640, 1_344, 6_528));
    }

    private static HopTimer carry(HopTimer timer, long writtenNs) {
        ByteBuf wire = Unpooled.buffer();
        timer.write(wire, writtenNs);
        return HopTimer.read(wire.nioBuffer());
    }

    private static Transit transit(Mesh mesh, int from, int to) throws Exception {
        var heard = new CompletableFuture<Transit>();
        mesh.node(to).transport().onTimedMessage(Service.HOST, (_, _, _, transit) -> heard.complete(transit));
        mesh.node(from).send(mesh.node(to), 1, new byte[1]);
        return heard.get(1, TimeUnit.MINUTES);
    }
}
