package idem.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The node answers as one does that stores a blob just after it has listed its files. */
class LateCopyTest {
    @Test
    void aResultThatIsSavedWhileTheDisksAreReadIsNotCalledLost() throws IOException {
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.onLoopback(List.of(address));
        try (Transport node = Transport.listen(config, address, 1, false);
                Transport client = Transport.client(config)) {
            new Calls(node).serve(request -> CompletableFuture.completedFuture(answer(request)));

            Survivors found = Survivors.find(
                    new Calls(client), List.of(address), _ -> Timeouts.SLOW_ANSWER, _ -> true, HoldsAndCancels.NONE);

            assertThat(found.runs().getFirst().missing())
                    .extracting(SavedResult::name)
                    .containsExactly("lost");
        }
    }

    private static Reply answer(Request request) {
        var run = new RunListing(1, "run", null, null, List.of(result("late"), result("lost")), List.of());
        return switch (request) {
            case Request.Inventory _ ->
                new Reply.Inventory(
                        new Reply.Whereabouts(ClusterGeneration.FIRST, 0),
                        new DiskContents(List.of(run), Set.of(), List.of()),
                        1);
            case Request.ReadBack(List<String> hashes) ->
                new Reply.Intact(hashes.stream().filter(hashOf("late")::equals).toList());
            default -> new Reply.Done();
        };
    }

    private static SavedResult result(String name) {
        return new SavedResult(name, new BlobRef(hashOf(name), 1, List.of()));
    }

    private static String hashOf(String name) {
        return "%064x".formatted(name.hashCode());
    }
}
