package idem.engine.calls;

import idem.verifier.program.ObjectIds;

/** Counts and hashes the requests that an object sends, which its history leaves out. Their order makes no difference. */
public final class SentDigest {
    private long count;
    private long hash;

    /** Takes a request's arguments, followed by the number of its future if it has one. */
    public void add(long receiver, int method, int[] words, int from, int to) {
        count++;
        hash += ObjectIds.mix(Fold.words(Fold.of(Fold.of(0, receiver), method), words, from, to));
    }

    public long count() {
        return count;
    }

    public long hash() {
        return hash;
    }
}
