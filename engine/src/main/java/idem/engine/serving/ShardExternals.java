package idem.engine.serving;

import idem.engine.calls.Stub;
import idem.engine.channels.Outbox;
import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.plan.External;
import idem.engine.plan.LoadedProgram;
import idem.engine.snapshot.Externals;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.WiredPublisher;

/** Names the references, futures and publishers of the object that {@code services} has entered, and finds them again. */
record ShardExternals(Population population, Services services, CellWriter held) implements Externals {
    @Override
    public boolean isExternal(Class<?> type) {
        return ObjectHeap.isExternal(type);
    }

    @Override
    public void write(Object external, ImageWriter out) {
        if (external instanceof Stub stub) {
            var outbox = (Outbox) stub.outlet();
            outbox.markReferenced();
            String childName = ObjectIds.isChild(outbox.receiver()) ? outbox.receiverName() : "";
            new External.Reference(outbox.receiver(), outbox.protocol().type().getName(), childName).write(out);
        } else if (external instanceof Cell cell) {
            held.addHeld(cell);
            new External.Future(cell.caller(), cell.number()).write(out);
        } else {
            new External.Publisher(((Services.ShardPublisher) external).wired().patterns()).write(out);
        }
    }

    @Override
    public Object read(ImageReader in) {
        LoadedProgram program = population.program();
        return switch (External.read(in)) {
            case External.Reference(long receiver, String type, String childName) ->
                services.reference(
                        services.running(),
                        receiver,
                        program.protocol(program.classNamed(type)),
                        program.isWired(receiver) ? program.nameOf(receiver) : childName);
            case External.Future(long caller, long number) ->
                population.futures().named(new FutureName(caller, number));
            case External.Publisher publisher ->
                new Services.ShardPublisher(new WiredPublisher(publisher.patterns()), services);
        };
    }

    @Override
    public boolean isBorrowed(Object array) {
        return population.futures().borrowed().contains(array);
    }

    @Override
    public void writeBorrowed(Object array, ImageWriter out) {
        population.futures().borrowed().write(array, held, out);
    }

    @Override
    public Object readBorrowed(Class<?> elementType, int length, ImageReader in) {
        return population.futures().borrowed().read(services.running().id, elementType, length, in);
    }
}
