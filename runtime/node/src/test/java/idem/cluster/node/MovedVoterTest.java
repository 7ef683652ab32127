package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class MovedVoterTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void oneOfTwoVotersMoves(boolean itLed, boolean otherRestarts) throws IOException {
        try (var cluster = new InProcessCluster(root, 2)) {
            cluster.record("saved");
            Address leader = cluster.client.status().leader().address();
            List<Address> pair = cluster.addresses();
            pair = pair.getFirst().equals(leader) == itLed ? pair : pair.reversed();
            cluster.kill(otherRestarts ? pair : pair.subList(0, 1));
            Address taken = cluster.newAddress();
            Files.move(cluster.data(pair.getFirst()), cluster.data(taken));

            cluster.start(otherRestarts ? List.of(taken, pair.getLast()) : List.of(taken));

            assertThat(cluster.recorded()).containsExactly("saved");
            assertThat(cluster.awaitSettled(2).voters()).containsExactlyInAnyOrder(taken, pair.getLast());
        }
    }

    /** If the copy were stopped first, the pair would have lost a replica for good. */
    @Test
    void anOriginalIsToldHowToTakeItsPlaceBackFromACopy() throws IOException {
        try (var cluster = new InProcessCluster(root, 2)) {
            cluster.record("saved");
            Address original = cluster.addresses().getLast();
            cluster.kill(List.of(original));
            Address copy = cluster.newAddress();
            Folders.copy(cluster.data(original), cluster.data(copy));
            cluster.start(List.of(copy));
            cluster.awaitStatus(status -> status.voters().contains(copy) && status.settled());

            cluster.start(List.of(original));
            assertThat(cluster.node(original).refusal())
                    .succeedsWithin(Duration.ofSeconds(60))
                    .asString()
                    .contains("keep it running, and delete only `identity`, `identity.mirror` and `control`");
            cluster.kill(List.of(original));
            for (String name : List.of("identity", "identity.mirror", "control")) {
                Folders.delete(cluster.data(original).resolve(name));
            }
            cluster.start(List.of(original));
            assertThat(cluster.awaitSettled(3).voters()).contains(original);
            cluster.kill(List.of(copy));

            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void theFoldersThatAPairHasLeftBehindServeNobody() throws IOException {
        try (var cluster = new InProcessCluster(root, 2)) {
            List<Address> old = List.copyOf(cluster.addresses());
            List<Address> copies = new ArrayList<>();
            for (Address original : old) {
                cluster.kill(List.of(original));
                Address copy = cluster.newAddress();
                Folders.copy(cluster.data(original), cluster.data(copy));
                copies.add(copy);
                cluster.start(List.of(copy));
                cluster.awaitStatus(
                        status -> status.voters().contains(copy) && (status.settled() || copies.size() == 2));
            }
            cluster.record("saved");
            cluster.kill(copies);

            cluster.start(old);

            assertThat(cluster.answersWithin(Duration.ofSeconds(15))).isFalse();
        }
    }
}
