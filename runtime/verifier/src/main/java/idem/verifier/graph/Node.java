package idem.verifier.graph;

import idem.verifier.program.WiredPublisher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An object of the graph that the wiring built.
 *
 * @param statics as in {@link idem.verifier.program.WiredObject}
 * @param location the line of the wiring that defined it
 * @param callees the ids of the objects whose references its state holds, each once
 * @param publishers those that its state holds, each once
 */
public record Node(
        String name,
        Class<?> type,
        Object state,
        @Nullable Object @Nullable [] statics,
        String location,
        int[] callees,
        List<WiredPublisher> publishers) {
    /** Stands for an object that was declared and never defined, so that the others keep their ids. */
    public static Node undefined(String name, Class<?> type, String location) {
        return new Node(name, type, new Object(), null, location, new int[0], List.of());
    }

    boolean isDefined() {
        return state.getClass() != Object.class;
    }
}
