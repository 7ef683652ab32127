package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import idem.cluster.transport.Ends.End;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedPortTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerIsReachedAtItsServersPortAndThenWithoutIt(boolean tls) throws Exception {
        assumeTrue(SharedPort.isAvailable());
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.create(folder, List.of(address), tls);
        byte[] body = new byte[3 << 20];
        new Random(1).nextBytes(body);
        try (var ends = new Ends()) {
            End server = ends.node(config, address, false);
            Transport client = ends.client(config);
            assertThatThrownBy(() -> Ends.echo(client, address.attachedWorker(), body))
                    .hasMessageContaining("refused");

            End worker = ends.node(config, address.attachedWorker(), false);
            assertThat(Ends.echo(client, worker.address(), body)).isEqualTo(body);
            assertThat(Ends.echo(client, address, body)).isEqualTo(body);
            server.send(worker, 1, new byte[1]);
            assertThat(worker.next().from().address()).isEqualTo(address);

            server.transport().close();
            assertThat(Ends.echo(client, worker.address(), body)).isEqualTo(body);
        }
    }

    @Test
    void aWorkersAddressIsReadAsItIsWritten() {
        Address worker = Address.parse("a:7700").attachedWorker();

        assertThat(worker).hasToString("a:7700+worker").isEqualTo(Address.parse("a:7700+worker"));
        assertThat(worker.node()).isEqualTo(Address.parse("a:7700"));
        assertThatThrownBy(() -> Address.parse("a:" + worker.port())).hasMessageContaining("1 to 65535");
    }
}
