package idem.engine.serving;

import idem.engine.calls.Stub;
import idem.engine.frames.Continuation;
import idem.engine.futures.Cell;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An object's state and suspended frames as one graph, since the frames refer into the state. */
final class ObjectHeap {
    private ObjectHeap() {}

    /** Lists the requests that an object is in the middle of, outermost first. */
    static List<Suspended> stack(ActiveObject object) {
        List<Suspended> stack = new ArrayList<>(0);
        for (Suspended request = object.suspended; request != null; request = request.outer()) {
            stack.add(request);
        }
        Collections.reverse(stack);
        return stack;
    }

    /** Returns the state, followed by the frames of each request in {@code stack}. */
    static @Nullable Object[] root(ActiveObject object, List<Suspended> stack) {
        @Nullable Object[] root = new Object[1 + stack.size()];
        root[0] = object.state;
        for (int i = 0; i < stack.size(); i++) {
            root[1 + i] = stack.get(i).frames();
        }
        return root;
    }

    static Continuation frames(Object[] root, int depth) {
        return (Continuation) root[1 + depth];
    }

    /** Says whether instances of a class belong to the engine, and so are not copied with the object. */
    static boolean isExternal(Class<?> type) {
        return Stub.class.isAssignableFrom(type) || type == Cell.class || type == Services.ShardPublisher.class;
    }
}
