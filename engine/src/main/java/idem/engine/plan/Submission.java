package idem.engine.plan;

import idem.engine.calls.Stubs;
import idem.engine.frames.Suspendable;
import idem.engine.placement.Grain;
import idem.engine.placement.Partition;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.WiredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A checked program as the blobs that a run starts from. Its input is not among them: whatever the wiring kept of it is
 * in the objects.
 */
public record Submission(byte[] plan, List<byte[]> packs, int shards) {
    /** Enough for a lost node's work to spread, and for a move to be a small step; each costs a checkpoint an epoch. */
    private static final int SHARDS_PER_CORE = 6;

    /** Whoever takes over one of a lost node's shards then has only a third more to do. */
    private static final int LEAST_SHARDS_PER_NODE = 3;

    private static final int LEAST_PACK_BYTES = 256 << 10;

    /** Prepares a program for a cluster of {@code nodes}, which have {@code cores} in all. */
    public static Submission of(CheckedProgram program, int nodes, int cores) {
        int many = Math.multiplyExact(Math.max(cores, 1), SHARDS_PER_CORE);
        int few = Math.max(cores, Math.max(nodes, 1) * LEAST_SHARDS_PER_NODE);
        return inShards(program, Grain.choose(sendersIn(program), few, many));
    }

    /** Prepares a program with about {@code wantedShards}; busy objects may get a few more of their own. */
    public static Submission inShards(CheckedProgram program, int wantedShards) {
        var runnable = CompletableFuture.supplyAsync(() -> runnableClasses(program));
        Partition partition = Partition.of(sendersIn(program), wantedShards);
        var writer = new InitialImages(program, partition);
        List<byte[]> images = IntStream.range(0, partition.shards())
                .parallel()
                .mapToObj(writer::imageOf)
                .toList();
        int[] packOf = new int[partition.shards()];
        List<byte[]> packs = pack(images, packOf);
        Names names = Names.of(program.objects().stream().map(WiredObject::name).toList());
        var plan = new Plan(program.classes(), runnable.join(), names, partition.shardOf(), wantedShards, packOf);
        return new Submission(Plan.CODEC.encode(plan), packs, partition.shards());
    }

    private static List<int[]> sendersIn(CheckedProgram program) {
        return program.objects().stream().map(WiredObject::senders).toList();
    }

    private static SortedMap<String, byte[]> runnableClasses(CheckedProgram program) {
        SortedMap<String, byte[]> classes = new TreeMap<>(Suspendable.transform(program.classes()));
        classes.putAll(Stubs.generate(program.loader(), program.classes().keySet()));
        return classes;
    }

    /** A large image gets a pack to itself, so that no node fetches it for the sake of a small one. */
    private static List<byte[]> pack(List<byte[]> images, int[] packOf) {
        List<Map<Integer, byte[]>> packs = new ArrayList<>();
        int open = -1;
        long openBytes = 0;
        for (int shard = 0; shard < images.size(); shard++) {
            byte[] image = images.get(shard);
            if (image.length >= LEAST_PACK_BYTES) {
                packOf[shard] = packs.size();
                packs.add(Map.of(shard, image));
                continue;
            }
            if (open < 0 || openBytes >= LEAST_PACK_BYTES) {
                open = packs.size();
                openBytes = 0;
                packs.add(new TreeMap<>());
            }
            packOf[shard] = open;
            packs.get(open).put(shard, image);
            openBytes += image.length;
        }
        return packs.stream().map(pack -> Pack.CODEC.encode(new Pack(pack))).toList();
    }
}
