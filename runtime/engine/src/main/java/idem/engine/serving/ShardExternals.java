package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.api.spi.NamedFuture;
import idem.engine.calls.SharedParts.Part;
import idem.engine.calls.Stub;
import idem.engine.channels.Outbox;
import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.futures.PartImages;
import idem.engine.plan.External;
import idem.engine.plan.LoadedProgram;
import idem.engine.snapshot.Externals;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.tasks.OwnTask;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.WiredPublisher;

/** Names the references, futures, publishers and shared parts of the object that {@code services} has entered, and finds them again. */
record ShardExternals(Population population, Services services, CellWriter held, PartImages parts)
        implements Externals {
    /** Serves for one image. */
    ShardExternals(Population population, Services services, CellWriter held) {
        this(population, services, held, new PartImages(population.futures()));
    }

    @Override
    public boolean isExternal(Class<?> type) {
        return ObjectHeap.isExternal(type);
    }

    @Override
    public void write(Object external, ImageWriter out) {
        hold(external);
        writeName(external, out);
    }

    void writeName(Object external, ImageWriter out) {
        switch (external) {
            case Stub stub -> {
                var outbox = (Outbox) stub.outlet();
                String childName = ObjectIds.isChild(outbox.receiver()) ? outbox.receiverName() : "";
                new External.Reference(
                                outbox.receiver(), outbox.protocol().type().getName(), childName)
                        .write(out);
            }
            case NamedFuture<?> future -> new External.Future(future.caller(), future.number()).write(out);
            case Services.ShardPublisher publisher ->
                new External.Publisher(publisher.wired().patterns()).write(out);
            default -> {
                Part part = requireNonNull(parts.partOf(external));
                new External.Shared(part.source()).write(out);
                parts.write(part, external, held, out);
            }
        }
    }

    /** Tells the rest of the image that an object holds this. The commit collects the children and futures that none does. */
    void hold(Object external) {
        switch (external) {
            case Stub stub -> ((Outbox) stub.outlet()).markReferenced();
            case Cell cell -> held.addHeld(cell);
            case OwnTask task when task.hasCell() -> held.addHeld(task.cell());
            case OwnTask task -> held.addHeld(task);
            default -> {}
        }
    }

    /** Says whether {@link #hold} matters for an external. A wired object is never collected. */
    static boolean needsHolding(Object external) {
        return !(external instanceof Stub stub)
                || ObjectIds.isChild(stub.outlet().receiver());
    }

    @Override
    public Object read(ImageReader in) {
        LoadedProgram program = population.program();
        return switch (External.read(in)) {
            case External.Reference(long receiver, String type, String childName) ->
                services.reference(services.running(), receiver, program.protocol(program.classNamed(type)), childName);
            case External.Future(long caller, long number) ->
                population.futures().named(new FutureName(caller, number));
            case External.Publisher publisher ->
                new Services.ShardPublisher(new WiredPublisher(publisher.patterns()), services);
            case External.Shared shared -> parts.read(services.running().id, shared.source(), in);
        };
    }

    @Override
    public boolean isShared(Object object) {
        return parts.partOf(object) != null;
    }

    @Override
    public long heldBytes(Object object) {
        return switch (object) {
            case Cell cell -> cell.valueBytes();
            case OwnTask task -> task.valueBytes();
            default -> parts.sizeBytes(object);
        };
    }
}
