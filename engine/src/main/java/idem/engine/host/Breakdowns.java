package idem.engine.host;

import idem.engine.futures.ValueDivergence;
import idem.verifier.runtime.Exceptions;
import java.lang.System.Logger.Level;

/** Words the failures that are the machine's or the engine's, and that a program therefore never sees. */
final class Breakdowns {
    private static final System.Logger LOG = System.getLogger(Breakdowns.class.getName());

    private Breakdowns() {}

    static boolean isLackOfMemory(Throwable thrown) {
        Throwable cause = thrown.getCause();
        return thrown instanceof OutOfMemoryError || (cause != null && isLackOfMemory(cause));
    }

    /** Describes a failure for the user. {@code object} names the one that ran last, if any did. */
    static String describe(Throwable thrown, String object) {
        String location = Exceptions.location(thrown);
        String where =
                (object.isEmpty() ? "" : " while running " + object) + (location.isEmpty() ? "" : " at " + location);
        if (isLackOfMemory(thrown)) {
            return "a node ran out of memory" + where + "; give nodes a larger heap, or keep less in each object";
        }
        if (thrown instanceof StackOverflowError) {
            return "a node ran out of stack" + where + "; recurse less deeply, or hand the work to children";
        }
        if (thrown instanceof ValueDivergence) {
            return thrown.getMessage()
                    + "; the program or a machine is not deterministic, and nothing more will be published";
        }
        LOG.log(Level.ERROR, "a shard broke down", thrown);
        return "a shard broke down" + where + ": " + thrown + "; the node's log has the details";
    }
}
