package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.engine.channels.Spool;
import idem.engine.futures.CellWriter;
import idem.engine.snapshot.Externals;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.snapshot.Section;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Traces;
import idem.verifier.program.ObjectIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A shard's objects in its checkpoint.
 *
 * <pre>
 * totals | count | count x group
 * group = whether it is a section | count | count x (id, senders, counters, spool, heap)
 * </pre>
 */
public final class PopulationImage {
    private static final Suspended.Reason[] REASONS = Suspended.Reason.values();
    private static final RecordCodec<Thrown> THROWN = RecordCodec.of(Thrown.class);
    private static final RecordCodec<Traces> TRACES = RecordCodec.of(Traces.class);

    /** The most that an idle group may keep for later images, which is about what the engine's own records of it take. */
    private static final int MOST_KEPT_BYTES = 256 << 10;

    private PopulationImage() {}

    public static void write(Population population, Services services, CellWriter held, ImageWriter out) {
        out.writeLong(population.retired.count());
        out.writeLong(population.retired.served());
        out.writeLong(population.retired.digest());
        out.writeBytes(THROWN.encode(population.thrown));
        out.writeBytes(TRACES.encode(population.traces));
        population.steps.write(out);
        Map<String, Long> counts = population.requestsByMethod();
        out.writeInt(counts.size());
        counts.forEach((method, count) -> {
            out.writeString(method);
            out.writeLong(count);
        });
        var externals = new ShardExternals(population, services, held);
        List<ObjectGroup> groups = population.groups();
        out.writeInt(groups.size());
        for (ObjectGroup group : groups) {
            writeGroup(group, externals, out);
        }
    }

    /** Throws unless each group that the next image would repeat is still just as it was written. */
    public static void auditIdleGroups(Population population, Services services) {
        var externals = new ShardExternals(population, services, CellWriter.forMessage());
        for (ObjectGroup group : population.groups()) {
            if (group.written != null) {
                ObjectGroup.Written now = writeSection(
                        group, externals, new ImageWriter(population.program().statics()));
                if (!now.section().hasBytesOf(group.written.section())) {
                    throw new InternalError("an object in the group of "
                            + group.members.getFirst().name() + " has changed unnoticed");
                }
            }
        }
    }

    /** Reads into an empty population, whose channel table is already restored. */
    public static void read(Population population, Services services, ImageReader in) {
        population.retired = new Children(in.readLong(), in.readLong(), in.readLong());
        population.thrown = THROWN.decode(in.readBytes());
        population.traces = TRACES.decode(in.readBytes());
        population.steps.read(in);
        for (int left = in.readInt(); left > 0; left--) {
            population.servedEarlier.put(in.readString(), in.readLong());
        }
        var externals = new ShardExternals(population, services, CellWriter.forMessage());
        for (int left = in.readInt(); left > 0; left--) {
            if (in.readBoolean()) {
                in.readSection(() -> readMembers(population, services, externals, in));
            } else {
                readMembers(population, services, externals, in);
            }
        }
    }

    private static void writeGroup(ObjectGroup group, ShardExternals externals, ImageWriter out) {
        out.writeBoolean(!group.changed);
        if (group.changed) {
            writeMembers(group, externals, externals.held(), out);
            group.changed = false;
        } else if (group.written != null) {
            out.repeat(group.written.section());
            group.written.externals().forEach(externals::hold);
        } else {
            ObjectGroup.Written written = writeSection(group, externals, out);
            written.externals().forEach(externals::hold);
            if (written.section().keptBytes() <= MOST_KEPT_BYTES && mayRepeat(group, written.externals())) {
                group.written = written;
            }
        }
    }

    /** Leaves it to the caller to hold the externals. */
    private static ObjectGroup.Written writeSection(ObjectGroup group, ShardExternals externals, ImageWriter out) {
        var noted = new NotedExternals(externals, new ArrayList<>());
        Section section = out.writeSection(() -> writeMembers(group, noted, externals.held(), out));
        return new ObjectGroup.Written(section, List.copyOf(noted.toHold));
    }

    /** How a shared part is written depends on the rest of the image. Pages and spools keep their own account of what is stored. */
    private static boolean mayRepeat(ObjectGroup group, List<Object> externals) {
        return externals.stream().allMatch(external -> ObjectHeap.isExternal(external.getClass()))
                && group.members.stream().noneMatch(object -> object.spool != null || object.tracker.isPaged());
    }

    private static void writeMembers(ObjectGroup group, Externals externals, CellWriter held, ImageWriter out) {
        out.writeInt(group.members.size());
        for (ActiveObject object : group.members) {
            out.writeLong(object.id);
            out.writeLongs(senders(object));
            writeCounters(object, out);
            TapeRoles.write(object, out);
            Spool.write(object.spool, held, out);
            writeHeap(object, externals, out);
        }
    }

    private static void readMembers(Population population, Services services, Externals externals, ImageReader in) {
        for (int left = in.readInt(); left > 0; left--) {
            ActiveObject object = population.add(in.readLong(), in.readLongs());
            services.enter(object);
            readCounters(population, object, in);
            TapeRoles.read(object, in);
            object.spool = Spool.read(population.sends(), object.id, in);
            readHeap(object, externals, in);
        }
    }

    private static long[] senders(ActiveObject object) {
        long[] senders = new long[object.inboxes.length];
        for (int i = 0; i < senders.length; i++) {
            senders[i] = object.inboxes[i].sender();
        }
        return senders;
    }

    private static void writeCounters(ActiveObject object, ImageWriter out) {
        if (ObjectIds.isChild(object.id)) {
            out.writeString(object.name());
        }
        out.writeSymbol(object.protocol == null ? "" : object.protocol.type().getName());
        out.writeLong(object.chosen);
        out.writeBoolean(object.released);
        out.writeLong(object.served);
        out.writeLong(object.history);
        out.writeBytes(object.milestones);
        out.writeLong(object.futures);
        out.writeLong(object.children);
        out.writeInt(object.identities);
        out.writeLong(object.logged);
        Set<String> published = object.published == null ? Set.of() : object.published;
        out.writeInt(published.size());
        published.forEach(out::writeString);
        out.writeBoolean(object.failure != null);
        if (object.failure != null) {
            out.writeString(object.failure.during());
            out.writeString(object.failure.exception());
            out.writeString(object.failure.location());
        }
    }

    private static void readCounters(Population population, ActiveObject object, ImageReader in) {
        if (ObjectIds.isChild(object.id)) {
            object.asChild().name = in.readString();
        }
        String type = in.readSymbol();
        if (!type.isEmpty()) {
            population.giveType(object, type);
        }
        object.chosen = in.readLong();
        object.released = in.readBoolean();
        object.served = in.readLong();
        object.history = in.readLong();
        object.milestones = in.readBytes();
        object.futures = in.readLong();
        object.children = in.readLong();
        object.identities = in.readInt();
        object.logged = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            object.publishes(in.readString());
        }
        if (in.readBoolean()) {
            object.failure = new Failure(object.id, object.name(), in.readString(), in.readString(), in.readString());
            Server.discardRequests(object);
        }
    }

    @SuppressWarnings("EnumOrdinal") // An image is only read by the build that wrote it.
    private static void writeHeap(ActiveObject object, Externals externals, ImageWriter out) {
        List<Suspended> stack = ObjectHeap.stack(object);
        out.writeGraph(ObjectHeap.root(object, stack), externals, object.tracker);
        for (Suspended request : stack) {
            out.writeLong(request.number());
            out.writeInt(request.method());
            out.writeLong(request.sender());
            out.writeLong(request.future());
            out.writeInt(request.reason().ordinal());
            out.writeLong(request.awaitedSender());
        }
    }

    private static void readHeap(ActiveObject object, Externals externals, ImageReader in) {
        Object[] root = (Object[]) requireNonNull(in.readGraph(externals, object.tracker));
        ObjectHeap.restore(object, root);
        for (int depth = 0; depth < ObjectHeap.depth(root); depth++) {
            object.suspended = new Suspended(
                    ObjectHeap.frames(root, depth),
                    in.readLong(),
                    in.readInt(),
                    in.readLong(),
                    in.readLong(),
                    REASONS[in.readInt()],
                    in.readLong(),
                    object.suspended);
        }
    }

    /** Lists the externals that must be held, instead of holding them. */
    private record NotedExternals(ShardExternals externals, List<Object> toHold) implements Externals {
        @Override
        public boolean isExternal(Class<?> type) {
            return externals.isExternal(type);
        }

        @Override
        public void write(Object external, ImageWriter out) {
            if (ShardExternals.needsHolding(external)) {
                toHold.add(external);
            }
            externals.writeName(external, out);
        }

        @Override
        public Object read(ImageReader in) {
            return externals.read(in);
        }

        @Override
        public boolean isShared(Object object) {
            return externals.isShared(object);
        }

        @Override
        public long heldBytes(Object object) {
            return externals.heldBytes(object);
        }
    }
}
