package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.engine.snapshot.Externals;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.heap.StaticObjects;
import java.util.ArrayList;
import java.util.List;

/** Replaces an object with a restored snapshot of itself, to show that a program can't tell. */
final class RoundTrip implements Externals {
    private final StaticObjects statics;
    private final List<Object> externals = new ArrayList<>();

    RoundTrip(StaticObjects statics) {
        this.statics = statics;
    }

    void replace(ActiveObject object) {
        List<Suspended> stack = ObjectHeap.stack(object);
        var out = new ImageWriter(statics);
        out.writeGraph(ObjectHeap.root(object, stack), this);
        var in = new ImageReader(statics, List.of(out.finishAsOneBlob()));
        Object[] root = (Object[]) requireNonNull(in.readGraph(this));
        externals.clear();
        ObjectHeap.restore(object, root);
        object.suspended = null;
        for (int depth = 0; depth < stack.size(); depth++) {
            object.suspended = stack.get(depth).with(ObjectHeap.frames(root, depth), object.suspended);
        }
    }

    @Override
    public boolean isExternal(Class<?> type) {
        return ObjectHeap.isExternal(type);
    }

    @Override
    public void write(Object external, ImageWriter out) {
        out.writeInt(externals.size());
        externals.add(external);
    }

    @Override
    public Object read(ImageReader in) {
        return externals.get(in.readInt());
    }
}
