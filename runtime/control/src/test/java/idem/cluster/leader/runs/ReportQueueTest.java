package idem.cluster.leader.runs;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.protocol.Report;
import idem.engine.protocol.WithheldResults;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportQueueTest {
    private static final int HOSTS = 1000;
    private static final int PUBLISHER = -1;
    private static final int LOSS = -2;

    @Test
    void aResultAndALossGoAheadOfAThousandReportsWhichKeepTheirOrder() {
        Queue<Runnable> loop = new ArrayDeque<>();
        List<Integer> heard = new ArrayList<>();
        var queue = new ReportQueue(loop::add, packet -> heard.add(packet.fromNode()));

        for (int node = 0; node < HOSTS; node++) {
            queue.add(new ReportQueue.Packet(1, node, new Report.CheckpointDeclined(3).toPacket()));
        }
        var published = new Report.Published(0, 2, List.of(), List.of(), Map.of(), WithheldResults.NONE);
        queue.add(new ReportQueue.Packet(1, PUBLISHER, published.toPacket()));
        loop.add(() -> heard.add(LOSS));
        while (!loop.isEmpty()) {
            loop.remove().run();
        }

        assertThat(heard.indexOf(PUBLISHER)).isZero();
        assertThat(heard.indexOf(LOSS)).isEqualTo(ReportQueue.MOST_IN_A_TURN);
        assertThat(heard.stream().filter(node -> node >= 0))
                .containsExactlyElementsOf(IntStream.range(0, HOSTS).boxed().toList());
    }
}
