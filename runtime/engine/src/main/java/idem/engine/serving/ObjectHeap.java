package idem.engine.serving;

import idem.engine.calls.Stub;
import idem.engine.frames.Continuation;
import idem.engine.futures.Cell;
import idem.engine.tasks.OwnTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An object's state, static state and suspended frames as one graph, since each may refer into the others. */
final class ObjectHeap {
    private static final int FIRST_FRAMES = 2;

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

    /** Returns the state and the static state, followed by the frames of each request in {@code stack}. */
    static @Nullable Object[] root(ActiveObject object, List<Suspended> stack) {
        @Nullable Object[] root = new Object[FIRST_FRAMES + stack.size()];
        root[0] = object.state;
        root[1] = object.statics;
        for (int i = 0; i < stack.size(); i++) {
            root[FIRST_FRAMES + i] = stack.get(i).frames();
        }
        return root;
    }

    /** Gives an object the state and the static state that are in a root. */
    static void restore(ActiveObject object, Object[] root) {
        object.state = root[0];
        object.statics = (Object[]) root[1];
    }

    /** Counts the requests whose frames are in a root. */
    static int depth(Object[] root) {
        return root.length - FIRST_FRAMES;
    }

    static Continuation frames(Object[] root, int depth) {
        return (Continuation) root[FIRST_FRAMES + depth];
    }

    /** Says whether instances of a class belong to the engine, and so are not copied with the object. */
    static boolean isExternal(Class<?> type) {
        return Stub.class.isAssignableFrom(type)
                || type == Cell.class
                || type == OwnTask.class
                || type == Services.ShardPublisher.class;
    }
}
