package idem.engine.shard;

import idem.engine.protocol.Ordinal;
import idem.engine.trace.ResultTrace;

/** A result that has been published, and is not known to be saved. */
final class UnsavedResult {
    final String name;
    final Ordinal ordinal;
    final ResultTrace trace;

    /** The shard's {@link idem.engine.run.Taint} when it published this. */
    final int taint;

    /** It changes only when the result goes into a pack. */
    ResultContent content;

    UnsavedResult(String name, ResultContent content, Ordinal ordinal, ResultTrace trace, int taint) {
        this.name = name;
        this.content = content;
        this.ordinal = ordinal;
        this.trace = trace;
        this.taint = taint;
    }
}
