package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.time.Timeouts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectivityCheckTest {
    @Test
    void oneAddressThatHasPassedToAnotherClusterProvesNothing() throws Exception {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(2));
        Address taken = config.founders().getLast();
        try (var _ = Transport.listen(ClusterConfig.onLoopback(List.of(taken)), taken, 1, false)) {
            assertThatThrownBy(() -> ConnectivityCheck.find(config, config.founders()))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("another cluster");
            assertThatThrownBy(() -> ConnectivityCheck.find(config, List.of(taken)))
                    .isInstanceOf(TurnedAwayException.class);
        }
    }

    @Test
    void manySilentNodesAreNotWaitedForInTurn() throws Exception {
        List<ServerSocket> silent = new ArrayList<>();
        List<Address> nodes = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            silent.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
            nodes.add(Address.loopback(silent.getLast().getLocalPort()));
        }
        nodes.addAll(FreePorts.onLoopback(1));
        ClusterConfig config = ClusterConfig.onLoopback(nodes);
        try (var _ = Transport.listen(config, nodes.getLast(), 1, false)) {
            long startNs = System.nanoTime();
            assertThat(ConnectivityCheck.find(config, nodes)).isEqualTo(nodes.getLast());
            assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Timeouts.SLOW_ANSWER.multipliedBy(2));
        } finally {
            for (ServerSocket socket : silent) {
                socket.close();
            }
        }
    }
}
