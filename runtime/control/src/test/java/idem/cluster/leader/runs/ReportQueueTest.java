package idem.cluster.leader.runs;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.protocol.ReplayAgreement;
import idem.engine.protocol.Report;
import idem.engine.protocol.WithheldResults;
import idem.engine.protocol.WorkAtRisk;
import idem.engine.run.Progress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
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
        var published = new Report.Published(0, 2, 2, 0, List.of(), List.of(), Map.of(), WithheldResults.NONE);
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

    @Test
    void aLeaderThatHearsAQuarterAsFastAsTheHostsReportFallsNoFurtherBehind() {
        Queue<Runnable> loop = new ArrayDeque<>();
        var sent = new AtomicInteger();
        List<Integer> lags = new ArrayList<>();
        Set<Integer> heard = new HashSet<>();
        var queue = new ReportQueue(loop::add, packet -> {
            lags.add(sent.get() / HOSTS - ((Report.Status) Report.CODEC.decode(packet.bytes())).epoch());
            heard.add(packet.fromNode());
        });

        while (sent.get() < 40 * HOSTS) {
            queue.add(new ReportQueue.Packet(1, sent.get() % HOSTS, statusIn(sent.get() / HOSTS)));
            if (sent.incrementAndGet() % (4 * ReportQueue.MOST_IN_A_TURN) == 0) {
                loop.remove().run();
            }
        }

        assertThat(heard).hasSize(HOSTS);
        assertThat(Collections.max(lags)).isLessThanOrEqualTo(1);
    }

    @Test
    void onlyAShardsLatestOfferWaitsAndItKeepsItsPlace() {
        Queue<Runnable> loop = new ArrayDeque<>();
        List<Report> heard = new ArrayList<>();
        var queue = new ReportQueue(loop::add, packet -> heard.add(Report.CODEC.decode(packet.bytes())));
        var chunks = new Report.ChunksStored(0, 1, List.of());

        for (int repeat = 1; repeat <= 50; repeat++) {
            queue.add(new ReportQueue.Packet(1, 0, offer(200, repeat).toPacket()));
            queue.add(new ReportQueue.Packet(1, 0, chunks.toPacket()));
            queue.add(new ReportQueue.Packet(1, 0, offer(3, repeat).toPacket()));
        }
        queue.add(new ReportQueue.Packet(1, 0, offer(200, 51).toPacket()));
        while (!loop.isEmpty()) {
            loop.remove().run();
        }

        assertThat(heard).containsExactly(offer(200, 51), chunks, offer(3, 50));
    }

    private static Report.Published offer(int shard, int incarnation) {
        return new Report.Published(
                shard, incarnation, incarnation, 0, List.of(), List.of(), Map.of(), WithheldResults.NONE);
    }

    private static byte[] statusIn(int epoch) {
        return new Report.Status(
                        epoch,
                        false,
                        false,
                        false,
                        false,
                        true,
                        0,
                        List.of(),
                        Progress.NONE,
                        WorkAtRisk.NONE,
                        List.of(),
                        false,
                        0,
                        ReplayAgreement.NONE,
                        List.of())
                .toPacket();
    }
}
