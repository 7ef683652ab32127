package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.engine.channels.Channel;
import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import idem.engine.plan.LoadedProgram;
import idem.engine.skipping.Role;
import idem.engine.skipping.Skips;
import idem.engine.snapshot.ImageReader;
import idem.engine.wire.RecordCodec;
import idem.verifier.program.ObjectIds;
import java.util.Arrays;
import java.util.List;

/** Reads a shard as the wiring left it, in the layout that {@code idem.engine.plan.InitialImages} gives. */
public final class InitialState {
    private static final RecordCodec<Gathered> GATHERED = RecordCodec.of(Gathered.class);

    record Gathered(List<byte[]> images) {}

    private InitialState() {}

    /** Joins the images from which a smaller plan's shard takes its objects, in the order of {@link LoadedProgram#imagesFor}. */
    public static byte[] gather(List<byte[]> images) {
        return GATHERED.encode(new Gathered(images));
    }

    /** Reads a whole plan's shard into an empty population. */
    public static void read(Population population, Services services, int shard, ImageReader in) {
        read(population, services, shard, List.of(in));
    }

    /** Does the same with what was {@linkplain #gather gathered}, and guesses the memory of that. */
    public static long readGathered(Population population, Services services, int shard, byte[] gathered) {
        List<ImageReader> images = GATHERED.decode(gathered).images.stream()
                .map(image -> ImageReader.fromClient(population.program().statics(), image))
                .toList();
        read(population, services, shard, images);
        return images.stream().mapToLong(ImageReader::sizeBytes).sum();
    }

    /** Replies to the wiring come to the first shard, whose own image lists them all. */
    private static void read(Population population, Services services, int shard, List<ImageReader> images) {
        images.forEach(in -> readObjects(population, services, shard, in));
        population.sends().wired(population.program()::isSkipped);
        images.forEach(in -> readRequests(population, shard, in));
        images.stream().limit(shard == 0 ? 1 : images.size()).forEach(in -> readFutures(population, shard == 0, in));
    }

    private static void readObjects(Population population, Services services, int shard, ImageReader in) {
        var externals = new ShardExternals(population, services, CellWriter.forMessage());
        var inert = new InertExternals(population.program());
        Skips skips = population.program().skips();
        for (int left = in.readInt(); left > 0; left--) {
            int id = in.readInt();
            String type = in.readString();
            long[] senders = Arrays.stream(in.readInts()).asLongStream().toArray();
            boolean isElsewhere = skips != null && population.program().shardOf(id) != shard;
            if (skips != null && (skips.isSkipped(id) || isElsewhere)) {
                var _ = in.readGraph(inert);
                if (skips.roleOf(id) != Role.ABSENT && !isElsewhere) {
                    population.giveType(population.add(id, skips.isMuted(id) ? new long[0] : senders), type);
                }
                continue;
            }
            ActiveObject object = population.add(id, senders);
            population.giveType(object, type);
            services.enter(object);
            ObjectHeap.restore(object, (Object[]) requireNonNull(in.readGraph(externals)));
            population
                    .program()
                    .rules()
                    .admit(
                            object::name,
                            requireNonNull(object.protocol).type(),
                            requireNonNull(object.state),
                            object.inboxes.length);
        }
    }

    private static void readRequests(Population population, int shard, ImageReader in) {
        FutureTable futures = population.futures();
        for (int left = in.readInt(); left > 0; left--) {
            int id = in.readInt();
            int method = in.readInt();
            long future = in.readLong();
            int[] arguments = in.readInts();
            long[] numbers = in.readLongs();
            if (population.program().skips() != null
                    && (population.program().isSkipped(id)
                            || population.program().shardOf(id) != shard)) {
                continue;
            }
            ActiveObject receiver = requireNonNull(population.find(id));
            List<Cell> mentioned = Arrays.stream(numbers)
                    .mapToObj(number -> futures.named(new FutureName(ObjectIds.WIRING, number)))
                    .toList();
            receiver.fromWiring = population.channelTable().inbox(Channel.requests(ObjectIds.WIRING, receiver.id));
            receiver.fromWiring.preload(method, arguments, future, mentioned);
        }
    }

    private static void readFutures(Population population, boolean wiringsHome, ImageReader in) {
        FutureTable futures = population.futures();
        for (int left = in.readInt(); left > 0; left--) {
            var name = new FutureName(ObjectIds.WIRING, in.readLong());
            String callee = population.program().nameOf(in.readInt());
            String method = in.readString();
            futures.escape(wiringsHome ? futures.call(name, callee, method) : futures.mention(name, callee, method));
        }
    }
}
