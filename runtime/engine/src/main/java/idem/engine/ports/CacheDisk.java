package idem.engine.ports;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One run's view of the remembered tasks on its node's disk: it adds files of its own, and reads those of its bases. Any file may
 * be lost, cut short or damaged at any time. No method blocks.
 */
public interface CacheDisk {
    /** Ends the name of a file of replies. Losing one costs only the tasks in it. */
    String REPLIES = ".replies";

    /** Ends the name of a file of tapes' pieces. Losing one may cost a whole run, so replies make room for those. */
    String TAPES = ".tapes";

    /** Stores a file of this run's, unless the disk lacks room or is too far behind. */
    void add(String name, byte[] content);

    /** Runs a job on a thread that may wait for the disk. */
    <T> CompletableFuture<T> read(Function<Bases, T> job);

    /** The files that the run may reuse. */
    interface Bases {
        /** Includes those whose {@link #add} has returned. Each ends with the name that it was given. */
        List<String> files();

        /** Returns fewer bytes, or none, if the file is short or gone. */
        byte[] read(String file, long position, int length);
    }
}
