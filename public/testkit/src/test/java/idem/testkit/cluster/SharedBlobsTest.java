package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.RunOptions;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Equal runs store the same blobs on different disks, and the oldest copies are then dropped as surplus. */
class SharedBlobsTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aClientIsToldWhereAnOldRunsBlobsAreOnceLaterRunsCopiesHaveReplacedItsOwn(long seed) {
        var scene = new Scene(Periods.on(2, 4), 5, seed);
        scene.finish();

        for (int run = 2; run <= 11; run++) {
            scene.world.pause(scene.world.leader(), seconds(5));
            scene.pass(15);
            scene.simulation.client.submit("again-" + run, "", RunOptions.NONE, _ -> {});
            scene.pass(75);
        }

        assertThat(scene.simulation.client.cluster().orElseThrow().runs())
                .hasSize(11)
                .allMatch(run -> run.phase() == Phase.FINISHED);
        assertThat(scene.world.coverage.of("trims")).isPositive();
        assertThat(blobsOfTheFirstRun(scene))
                .allSatisfy(blob -> assertThat(blob.holders())
                        .hasSizeGreaterThanOrEqualTo(4)
                        .hasSize((int) scene.world.copiesOf(blob.sha256())));
    }

    private static List<BlobRef> blobsOfTheFirstRun(Scene scene) {
        var asked = scene.simulation.client.ask(new Request.Watch(1, 0, 0), Reply.Watched.class);
        scene.await("the listing", 10, asked::isDone);
        Reply.Watched listing = asked.join();
        return Stream.concat(
                        Stream.of(listing.status().outcome()),
                        listing.results().stream().flatMap(result -> result.chunks().stream()))
                .toList();
    }
}
