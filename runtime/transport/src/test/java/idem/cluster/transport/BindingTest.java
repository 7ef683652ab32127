package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

class BindingTest {
    private static final Address OWN = new Address("a", 7700);
    private static final List<Address> TWO = List.of(OWN, new Address("b", 7700));

    @Test
    void aNameThatDebianPutsOnLoopbackListensEverywhereIfTheClusterHasOtherMachines() {
        InetAddress debian = InetAddress.ofLiteral("127.0.1.1");

        assertThat(Binding.choose(OWN, debian, TWO).local()).isEqualTo(new Address("0.0.0.0", 7700));
        assertThat(Binding.choose(OWN, debian, List.of(OWN)).local()).isEqualTo(OWN);
    }

    @Test
    void anyOtherNameOnLoopbackIsOnlyRemarkedOn() {
        Binding binding = Binding.choose(OWN, InetAddress.ofLiteral("127.0.0.1"), TWO);

        assertThat(binding.local()).isEqualTo(OWN);
        assertThat(binding.remark().orElseThrow()).contains("loopback", "--bind");
        assertThat(Binding.choose(OWN, InetAddress.ofLiteral("10.0.0.1"), TWO).remark())
                .isEmpty();
        assertThat(Binding.of(Address.loopback(1), null, TWO).remark()).isEmpty();
    }

    @Test
    void thePortIsTheAddressesUnlessAnotherIsGiven() {
        assertThat(Binding.of(OWN, "[::]", TWO).local()).isEqualTo(new Address("[::]", 7700));
        assertThat(Binding.of(OWN, "10.0.0.1:80", TWO).local()).isEqualTo(new Address("10.0.0.1", 80));
    }

    @Test
    void aNodeListensApartFromItsAddressButWithoutCredentialsOnlyOnLoopback() throws IOException {
        List<Address> ports = FreePorts.onLoopback(2);
        Address own = ports.getFirst();
        Address local = ports.getLast();
        ClusterConfig config = ClusterConfig.onLoopback(List.of(own));

        try (Transport node = Transport.listen(config, own, local, 1, false, () -> true);
                var socket = new Socket(local.host(), local.port())) {
            assertThat(socket.isConnected()).isTrue();
            assertThat(node.self().address()).isEqualTo(own);
        }
        assertThatThrownBy(
                        () -> Transport.listen(config, own, new Address("0.0.0.0", own.port()), 1, false, () -> true))
                .hasMessageContaining("no credentials");
    }
}
