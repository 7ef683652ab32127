package idem.cluster.time;

import java.time.Duration;

/**
 * The times that the cluster's calls share. None decides that a node has failed: a call that runs out is made again, and the
 * transport gives it longer if answers keep coming late.
 */
public final class Timeouts {
    /** For a peer that answers from memory, or after one sync. */
    public static final Duration ANSWER = Duration.ofSeconds(2);

    /** For one that may first have to load code, open files or greet many others. */
    public static final Duration SLOW_ANSWER = Duration.ofSeconds(10);

    /** For a vote, which takes three syncs. A disk counts as hung only when one takes 5 s. */
    public static final Duration VOTE = Duration.ofSeconds(16);

    /** For a note of progress, which takes two such syncs, and may have to wait for the note before it. */
    public static final Duration NOTE = Duration.ofSeconds(21);

    /** The pause before something that failed at once is tried again. */
    public static final Duration RETRY = Duration.ofMillis(100);

    private Timeouts() {}
}
