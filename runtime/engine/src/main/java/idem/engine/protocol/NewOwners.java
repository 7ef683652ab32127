package idem.engine.protocol;

import idem.engine.run.Owner;
import idem.engine.wire.Deflation;
import idem.engine.wire.RecordCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * The shards that have had a new owner since some epoch. A run's first view names every shard to every node, so they
 * are packed once, and tightly.
 *
 * <pre>
 * nothing, if there are none; or else, deflated: all the shards | all their nodes | all their incarnations | the same for {@link Owner#since}
 * </pre>
 *
 * Each number is written as its difference from the one before it. Shards are dealt out in order, so most are alike.
 */
public record NewOwners(byte[] packed) {
    private static final RecordCodec<Steps> STEPS = RecordCodec.of(Steps.class);

    record Steps(int[] shards, int[] nodes, int[] incarnations, int[] sinces) {}

    public static NewOwners since(int epoch, List<Owner> byShard) {
        int[] shards = IntStream.range(0, byShard.size())
                .filter(shard -> byShard.get(shard).incarnation() > epoch)
                .toArray();
        if (shards.length == 0) {
            return new NewOwners(new byte[0]);
        }
        List<Owner> owners = IntStream.of(shards).mapToObj(byShard::get).toList();
        return new NewOwners(Deflation.deflate(STEPS.encode(new Steps(
                differences(shards),
                differences(owners.stream().mapToInt(Owner::node).toArray()),
                differences(owners.stream().mapToInt(Owner::incarnation).toArray()),
                differences(owners.stream().mapToInt(Owner::since).toArray())))));
    }

    /** Lists, by shard, those that are newer than epoch {@code known}. */
    public SequencedMap<Integer, Owner> after(int known) {
        SequencedMap<Integer, Owner> newer = new LinkedHashMap<>();
        if (packed.length == 0) {
            return newer;
        }
        Steps steps = STEPS.decode(Deflation.inflate(packed));
        int shard = 0;
        Owner owner = new Owner(0, 0);
        for (int i = 0; i < steps.shards.length; i++) {
            shard += steps.shards[i];
            owner = new Owner(
                    owner.node() + steps.nodes[i],
                    owner.incarnation() + steps.incarnations[i],
                    owner.since() + steps.sinces[i]);
            if (owner.incarnation() > known) {
                newer.put(shard, owner);
            }
        }
        return newer;
    }

    private static int[] differences(int[] numbers) {
        return IntStream.range(0, numbers.length)
                .map(i -> numbers[i] - (i == 0 ? 0 : numbers[i - 1]))
                .toArray();
    }
}
