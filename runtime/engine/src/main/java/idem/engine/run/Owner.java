package idem.engine.run;

import idem.verifier.stored.Tag;
import java.util.List;

/**
 * Where a shard runs.
 *
 * @param incarnation the epoch in which it started there. Packets name it, which fences off every earlier copy.
 */
public record Owner(@Tag(1) int node, @Tag(2) int incarnation) {
    public static final Owner NOBODY = new Owner(-1, 0);

    /** Returns the epoch of the latest change among these. */
    public static int latestIncarnation(List<Owner> owners) {
        return owners.stream().mapToInt(Owner::incarnation).max().orElse(0);
    }
}
