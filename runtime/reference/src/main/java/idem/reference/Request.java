package idem.reference;

import org.jspecify.annotations.Nullable;

/**
 * A request on its way. Its arguments are words, so it shares nothing with its sender.
 *
 * @param key orders it in a merge, and is 0 elsewhere
 * @param promise null if it is one-way
 */
record Request(
        long sender,
        String senderName,
        RequestType type,
        long key,
        Words arguments,
        @Nullable Promise<?> promise) {
    private static final int OVERHEAD_WORDS = 8;

    /** What it counts for against a lane's limit. */
    long weightWords() {
        return OVERHEAD_WORDS + (long) arguments.words().length;
    }
}
