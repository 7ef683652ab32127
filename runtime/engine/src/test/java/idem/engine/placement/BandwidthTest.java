package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BandwidthTest {
    @Test
    void aLostShardThatSendsMuchGoesWhereTheLinkIsFreeThoughTheCoreIsBusier() {
        int nodes = 8;
        int quiet = 3;
        var run = new ModelRun(nodes, 4 * nodes, 0.01);
        List<Integer> senders = IntStream.range(0, nodes)
                .filter(shard -> run.owners[shard] != quiet)
                .boxed()
                .toList();
        senders.forEach(shard -> run.sentBytes[shard] = 1_000_000);
        IntStream.range(0, run.owners.length)
                .filter(shard -> run.owners[shard] == quiet)
                .forEach(shard -> run.work[shard] *= 1.15);
        run.run(20);

        run.shrinkTo(run.members.subList(0, nodes - 1));

        assertThat(senders.stream().map(shard -> run.owners[shard]))
                .hasSize(nodes - 1)
                .doesNotHaveDuplicates();
    }
}
