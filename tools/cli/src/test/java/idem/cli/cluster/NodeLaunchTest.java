package idem.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ratis.VoterFolders;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeLaunchTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"100, true, false", "100, false, true", "99, true, true"})
    void onlyALargeClustersVoterStartsWithoutTouchingItsHeap(int founders, boolean votes, boolean touches)
            throws IOException {
        Path cluster = root.resolve("cluster");
        Path data = root.resolve("data");
        List<Address> addresses = IntStream.range(0, founders)
                .mapToObj(node -> Address.loopback(1000 + node))
                .toList();
        ClusterConfig config = ClusterConfig.create(cluster, addresses, false);
        if (votes) {
            VoterFolders.format(DataFolder.controlIn(data), config, addresses.getFirst());
        }
        String own = "--address=" + addresses.getFirst();

        for (List<String> arguments : List.of(
                List.of(own, "--cluster", cluster.toString(), "--data", data.toString()),
                List.of(own, "--data=" + data, "--cluster=" + cluster))) {
            assertThat(NodeLaunch.options(2800, 1, List.of(), arguments).contains("-XX:+AlwaysPreTouch"))
                    .isEqualTo(touches);
        }
    }
}
