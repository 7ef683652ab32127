package idem.engine.replay;

import java.util.concurrent.CompletableFuture;

/** Has samples replayed by another compiler than the one that made them. */
public interface Replayer {
    /** It does not block. It may fail, or give {@link Verdict#NOTHING}, which only costs a check. */
    CompletableFuture<Verdict> replay(byte[] plan, byte[] sample, long mostNs);
}
