package idem.engine.futures;

import java.util.List;
import java.util.Optional;

/** The words that a future ends in, and the futures that they name. */
public record KnownReply(int[] words, List<Cell> nested) {
    /** Returns nothing if the value is not in this shard. It never fetches one. */
    public static Optional<KnownReply> of(Cell future) {
        Cell end = future.end();
        return Optional.ofNullable(end.words).map(words -> new KnownReply(words, List.of(end.nested)));
    }
}
