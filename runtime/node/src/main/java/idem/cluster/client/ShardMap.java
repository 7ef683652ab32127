package idem.cluster.client;

import idem.engine.plan.Plan;
import java.util.List;
import java.util.stream.IntStream;

/** Which shard each wired object of a run is in. That never changes, though the node that runs the shard may. */
record ShardMap(List<String> names, int[] shardOf) {
    static ShardMap inPlan(byte[] encoded) {
        Plan plan = Plan.decode(encoded);
        return new ShardMap(
                IntStream.range(0, plan.names().size())
                        .mapToObj(plan.names()::get)
                        .toList(),
                plan.shardOf());
    }

    int shardOf(String object) {
        int id = names.indexOf(object);
        if (id < 0) {
            throw new NoSuchObjectException("the run has no object named " + object + "; its wiring made "
                    + names.size() + ", such as " + String.join(", ", names.subList(0, Math.min(3, names.size()))));
        }
        return shardOf[id];
    }
}
