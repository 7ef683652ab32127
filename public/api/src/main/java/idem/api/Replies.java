package idem.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Futures in a fixed order, such as those of a {@link Group}'s call or of some tasks. It is a value, so it can be sent on
 * before any of them is filled. Its methods wait, and so may be called wherever {@link Future#get} may.
 *
 * @param futures in the order in which they are read
 */
public record Replies<R>(List<Future<R>> futures) {
    /**
     * Combines the results one after another, in order, whichever comes first. So a sum of doubles is that of a plain loop.
     *
     * @throws RequestFailedException for the first in that order that has failed
     */
    public <A> A reduce(A initial, BiFunction<A, ? super R, A> combine) {
        A combined = initial;
        for (Future<R> future : futures) {
            combined = combine.apply(combined, future.get());
        }
        return combined;
    }

    /**
     * {@return a new list of all the results, in order}
     *
     * @throws RequestFailedException for the first in that order that has failed
     */
    public List<R> toList() {
        List<R> results = new ArrayList<>(futures.size());
        for (Future<R> future : futures) {
            results.add(future.get());
        }
        return results;
    }
}
