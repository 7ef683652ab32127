package idem.engine.serving;

import idem.engine.plan.External;
import idem.engine.plan.LoadedProgram;
import idem.engine.snapshot.Externals;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.WiredPublisher;
import idem.verifier.program.WiredReference;
import idem.verifier.program.WiringFuture;

/** Reads past the first state of a skipped object, without opening its channels or asking for its futures. */
record InertExternals(LoadedProgram program) implements Externals {
    @Override
    public boolean isExternal(Class<?> type) {
        return ObjectHeap.isExternal(type);
    }

    @Override
    public void write(Object object, ImageWriter out) {
        throw new UnsupportedOperationException("a skipped object has no state");
    }

    @Override
    public Object read(ImageReader in) {
        return switch (External.read(in)) {
            case External.Reference reference ->
                new WiredReference(reference.receiver(), "", ObjectIds.WIRING).as(program.classNamed(reference.type()));
            case External.Future future -> new WiringFuture<>(future.number());
            case External.Publisher publisher -> new WiredPublisher(publisher.patterns());
            case External.Shared _ -> throw new IllegalStateException("a first state shares nothing");
        };
    }
}
