package idem.engine.host;

/**
 * Where a host stands in its life. It may skip a state, but never goes back to an earlier one.
 *
 * <p>These are constants, and the reasons are kept in {@link Lifecycle}, because a host must be able to change its state when
 * the heap has no room for another object.
 */
enum HostState {
    /** It adopts views, and runs the shards that they give it. */
    RUNNING,

    /** It has stopped its shards, and starts no more. It reports so until they are placed anew, and is then replaced. */
    OUT_OF_MEMORY,

    /** The same after an error of Idem's own, which may have left anything half done. */
    BROKEN,

    /** It has stopped its shards, takes no directions, and reports that the run must fail. */
    FAILED,

    /** It takes no directions, and reports nothing. */
    CLOSED
}
