package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.engine.channels.Channel;
import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import idem.engine.skipping.Role;
import idem.engine.skipping.Skips;
import idem.engine.snapshot.ImageReader;
import idem.verifier.program.ObjectIds;
import java.util.Arrays;
import java.util.List;

/** Reads a shard as the wiring left it, in the layout that {@code idem.engine.plan.InitialImages} gives. */
public final class InitialState {
    private InitialState() {}

    /** Reads into an empty population. {@code wiringsHome} says whether replies to the wiring come to this shard. */
    public static void read(Population population, Services services, boolean wiringsHome, ImageReader in) {
        var externals = new ShardExternals(population, services, CellWriter.forMessage());
        var inert = new InertExternals(population.program());
        Skips skips = population.program().skips();
        for (int left = in.readInt(); left > 0; left--) {
            int id = in.readInt();
            String type = in.readString();
            long[] senders = Arrays.stream(in.readInts()).asLongStream().toArray();
            if (skips != null && skips.isSkipped(id)) {
                var _ = in.readGraph(inert);
                if (skips.roleOf(id) != Role.ABSENT) {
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
        population.sends().wired(population.program()::isSkipped);
        FutureTable futures = population.futures();
        for (int left = in.readInt(); left > 0; left--) {
            int id = in.readInt();
            int method = in.readInt();
            long future = in.readLong();
            int[] arguments = in.readInts();
            long[] numbers = in.readLongs();
            if (population.program().isSkipped(id)) {
                continue;
            }
            ActiveObject receiver = requireNonNull(population.find(id));
            List<Cell> mentioned = Arrays.stream(numbers)
                    .mapToObj(number -> futures.named(new FutureName(ObjectIds.WIRING, number)))
                    .toList();
            receiver.fromWiring = population.channelTable().inbox(Channel.requests(ObjectIds.WIRING, receiver.id));
            receiver.fromWiring.preload(method, arguments, future, mentioned);
        }
        for (int left = in.readInt(); left > 0; left--) {
            var name = new FutureName(ObjectIds.WIRING, in.readLong());
            String callee = population.program().nameOf(in.readInt());
            String method = in.readString();
            futures.escape(wiringsHome ? futures.call(name, callee, method) : futures.mention(name, callee, method));
        }
    }
}
