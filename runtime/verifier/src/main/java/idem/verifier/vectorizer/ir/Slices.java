package idem.verifier.vectorizer.ir;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds inner loops of which only a small part holds up the next iteration, as when a path draws from a generator that all
 * paths share. A copy of that part can run ahead in scalar code, and the whole loop then in vectors.
 */
final class Slices {
    /** A loop is worth copying if it has this many times the nodes of its slice, or more. */
    private static final int LEAST_RATIO = 3;

    private Slices() {}

    /** {@return for each such loop, the nodes of its slice and their results, in order} */
    static Map<Node, List<Node>> of(LoopBody body) {
        Map<Node, List<Node>> serialResults = new HashMap<>();
        for (Node result : body.where(node -> node.is(Operation.RESULT) && node.depth() == 1)) {
            if (LoopBody.of(result.operands()).nodes().contains(result)) {
                serialResults
                        .computeIfAbsent(result.loop(), _ -> new ArrayList<>())
                        .add(result);
            }
        }
        Map<Node, List<Node>> slices = new HashMap<>();
        serialResults.forEach((loop, results) -> {
            List<Node> slice = LoopBody.of(results).where(node -> node.unit().equals(loop));
            if (slice.size() * LEAST_RATIO
                    <= body.where(node -> node.unit().equals(loop)).size()) {
                slices.put(loop, slice);
            }
        });
        return slices;
    }
}
