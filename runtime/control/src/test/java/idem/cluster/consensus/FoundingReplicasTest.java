package idem.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FoundingReplicasTest {
    @ParameterizedTest
    @CsvSource({"a:1 a:2 a:3 b:1 c:1, a:1 b:1 c:1", "a:1 a:2 a:3, a:1 a:2 a:3"})
    void noHostHasTwoUnlessItIsTheOnlyOne(String founders, String voters) {
        assertThat(VoterId.founding(new ClusterConfig("id", addresses(founders), null)))
                .extracting(VoterId::address)
                .isEqualTo(addresses(voters));
    }

    private static List<Address> addresses(String list) {
        return Stream.of(list.split(" ")).map(Address::parse).toList();
    }
}
