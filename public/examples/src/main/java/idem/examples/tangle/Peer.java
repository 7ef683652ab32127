package idem.examples.tangle;

import idem.api.Future;
import idem.api.Merged;
import java.util.List;

/** Any object of a tangle. */
public interface Peer {
    void tell(int round, Note note);

    Future<Note> ask(int round, Note note);

    /** One that serves its senders by round. */
    interface Merging extends Peer, Merged {}

    /** One that names its senders, and sends of its own accord. */
    interface Playing extends Peer {
        void play(int round);
    }

    /**
     * A request's argument, or its answer.
     *
     * @param rank the answer may be forwarded to any future of a lower rank, which rules out cycles
     */
    record Note(int from, long rank, long value, int[] padding, List<Claim> claims) {}

    /** A future, with the round and rank of its request. */
    record Claim(int round, long rank, Future<Note> future) {}
}
