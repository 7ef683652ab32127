package idem.engine.reuse;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The search for some tasks' replies. Its {@link Seeker} fills it in, and then hands it to the shard that asked. */
public final class Lookup {
    /** What a node has offered for the query in some place. It has yet to be checked. */
    public record Offer(int place, SealedReply reply) {}

    final List<Query> queries;
    final CompletableFuture<Lookup> done = new CompletableFuture<>();
    final List<Offer> offers = new ArrayList<>();
    final BitSet unexamined = new BitSet();
    int openQuestions;

    Lookup(List<Query> queries) {
        this.queries = queries;
    }

    public List<Offer> offers() {
        return offers;
    }

    /** Says whether a node's answer was full before it came to a query, which should therefore be put again. */
    public boolean isUnexamined(int place) {
        return unexamined.get(place);
    }
}
