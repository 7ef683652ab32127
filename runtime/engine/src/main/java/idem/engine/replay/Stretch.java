package idem.engine.replay;

import idem.engine.calls.Fold;
import idem.engine.calls.Values;
import idem.engine.futures.FutureName;
import java.util.List;

/** Some of a run's computing, with all that it takes to repeat it, and hashes of what came of it. */
public sealed interface Stretch {
    /** Neither its state, its requests, its futures nor its input may take more. */
    int MOST_WORDS = 1 << 19;

    /** Returns the id of the object, or of the task's caller. */
    long object();

    List<Read> reads();

    /** Returns about how many words it takes, without its reads. */
    long words();

    record OfTask(long object, String function, int[] argument, List<Read> reads, long replyHash) implements Stretch {
        /** A failure's words include where it was thrown, which is in no history. */
        public static long hashOf(int[] reply) {
            return Fold.words(0, reply, 0, reply[0] == Values.FAILURE ? 1 : reply.length);
        }

        @Override
        public long words() {
            return argument.length;
        }
    }

    /**
     * Steps of one object. It may begin and end in the middle of requests.
     *
     * @param requests a {@link RequestTape}
     * @param futures the values of those that it may have read. A replay that wants another shows nothing.
     */
    record OfObject(long object, Start start, int[] requests, List<Value> futures, List<Read> reads, End end)
            implements Stretch {
        @Override
        public long words() {
            return start.heap().length / Integer.BYTES
                    + requests.length
                    + futures.stream().mapToLong(value -> value.reply().length).sum();
        }
    }

    /**
     * An object as a stretch found it.
     *
     * @param type its interface
     * @param heap an image of an array: its state, its static state, and the frames of each of the {@code unfinished}
     * @param unfinished the requests that it was in the middle of, outermost first
     */
    record Start(
            String name,
            String type,
            byte[] heap,
            List<Unfinished> unfinished,
            List<String> published,
            long served,
            long history,
            long futures,
            long children,
            int identities) {}

    /**
     * A request that has begun.
     *
     * @param hasServed whether it is in an {@code Idem.serve} that has had its request
     */
    record Unfinished(boolean hasFuture, boolean hasServed) {}

    /**
     * What a stretch came to.
     *
     * @param state a {@link StateDigest}, or 0 if the object is too large, or was in the middle of a request and not in {@code Idem.serve}
     */
    record End(long served, long history, long sent, long sentHash, long state) {}

    record Value(FutureName name, int[] reply) {}

    record Read(String file, long position, byte[] bytes) {}
}
