package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.NodeRecord;
import idem.engine.run.RunCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RestartTest {
    @Test
    void afterAPowerCutEachShardStartsOnceAndWhereItWas() {
        var scene = new Scene(Periods.on(12, 400), 12, 1);
        World world = scene.world;
        world.servers.forEach(server -> world.kill(server, false));
        List<Integer> before = disksByShard(world);
        List<RunCommand.Move> moves = new ArrayList<>();
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Advance(long _, RunCommand.Reassign reassign)) {
                moves.addAll(reassign.moves());
            }
        });

        scene.voters().forEach(world::boot);
        scene.await("a leader", 10, () -> !moves.isEmpty());
        scene.spares().forEach(spare -> world.timeline.after(world.dice.upTo(seconds(0.5)), () -> world.boot(spare)));
        scene.await("the last shard", 10, () -> moves.size() >= before.size());

        assertThat(moves).extracting(RunCommand.Move::shard).doesNotHaveDuplicates();
        assertThat(disksByShard(world)).isEqualTo(before);
        scene.finish();
    }

    private static List<Integer> disksByShard(World world) {
        Map<Integer, Integer> disksByNode = world.history.ledger().roster().disks().stream()
                .collect(Collectors.toMap(NodeRecord::node, NodeRecord::disk));
        return world.history.run().orElseThrow().execution().shards().stream()
                .map(shard -> disksByNode.getOrDefault(shard.owner().node(), -1))
                .toList();
    }
}
