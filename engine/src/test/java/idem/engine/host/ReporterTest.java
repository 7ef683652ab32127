package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Network;
import idem.engine.run.Direction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReporterTest {
    private static final long MS = 1_000_000;

    private long nowNs;

    @Test
    void aSmallClusterSendsItsFindingsAtOnce() {
        assertThat(endedHosts(8, 20 * MS)).allMatch(Reporter::takeTurnForFindings);
    }

    @Test
    void aLargeClusterSendsItsFindingsInTurnsAndEachOnceInTenSeconds() {
        List<Reporter> hosts = endedHosts(600, 600 * MS);
        long sent = 0;
        for (; nowNs < 10_000 * MS; nowNs += 600 * MS) {
            long now = hosts.stream().filter(Reporter::takeTurnForFindings).count();
            assertThat(now).isLessThan(100);
            sent += now;
        }
        assertThat(sent).isEqualTo(600);
        nowNs += 10_000 * MS;
        assertThat(hosts).allMatch(Reporter::takeTurnForFindings);
    }

    private List<Reporter> endedHosts(int count, long reportGapNs) {
        List<Reporter> hosts = IntStream.range(0, count)
                .mapToObj(node -> new Reporter(node, new Unused(), () -> nowNs))
                .toList();
        hosts.forEach(host -> host.see(new Direction.Standing(9, 8, false, 0, true, reportGapNs)));
        return hosts;
    }

    private static final class Unused implements Network {
        @Override
        public void toHost(int node, byte[] packet) {}

        @Override
        public void toCoordinator(byte[] packet) {}
    }
}
